#include "core/balance/link_ledger.hpp"

#include <absl/algorithm/container.h>

#include <cmath>

namespace plantain {
namespace {

bool is_busy(const LoadReport& report) {
  return std::ranges::any_of(
      report, [](const LinkPrice& link) { return link.steps != 0 || link.load() > link.sure_room(); });
}

}  // namespace

void LinkLedger::hear(RouterId origin, const LoadReport& report) {
  busy_routers_ += int{is_busy(report)} - int{is_busy(std::exchange(reports_[origin], report))};
  if (report.empty()) reports_.erase(origin);
}

bool LinkLedger::hear(RouterId origin, const MoveNotice& notice, Instant now) {
  if (notice.changes.empty() || std::exchange(notices_[origin], notice) == notice) return false;
  forget_reported_moves(now);
  for (const auto& [link, percent] : notice.changes) {
    const double change = told(link).rate * (percent / 100.0);
    double& rest = note_change(link, change, now + kTimeToReport).rest;
    rest = std::max(rest + change, 0.0);
  }
  return true;
}

LinkLedger::Unreported& LinkLedger::note_change(Address link, double change, Instant reported_by) {
  const double rest = account_of(link).rest;
  Unreported& moves = unreported_[link];
  moves.rest = rest;
  (change > 0 ? moves.gained : moves.shed) += std::abs(change);
  moves.until = reported_by;
  return moves;
}

LinkPrice LinkLedger::told(Address link) const {
  const auto report = reports_.find(link.router);
  if (report == reports_.end()) return {};
  const auto found = std::ranges::find(report->second, link.port, &LinkPrice::port);
  return found != report->second.end() ? *found : LinkPrice{};
}

LinkLedger::Account LinkLedger::account_of(Address link) const {
  const auto own = own_.find(link);
  Account account = own != own_.end() ? own->second : Account{};
  account.told = told(link);
  // What has been shifted is not in the report.
  double rest = account.told.load() - (account.own - account.added);
  if (const auto found = unreported_.find(link); found != unreported_.end()) {
    // The report shows none, some or all of the moves. Prices go on moving small flows meanwhile.
    const Unreported& moves = found->second;
    rest = std::clamp(moves.rest, rest - moves.shed, rest + moves.gained);
    account.added = moves.added;
    account.told.is_full = false;
  }
  account.rest = std::max(rest, 0.0);
  return account;
}

void LinkLedger::forget_reported_moves(Instant now) {
  absl::erase_if(unreported_, [&](const auto& link) { return now >= link.second.until; });
}

void LinkLedger::open(std::shared_ptr<const GraphShape> shape, std::span<const OwnFlow> flows, Instant now) {
  shape_ = std::move(shape);
  forget_reported_moves(now);
  moved_.clear();
  own_.clear();
  for (const OwnFlow& flow : flows) shift({}, flow.path, flow.size);
  for (auto& [link, account] : own_) account.added = 0;
}

void LinkLedger::shift(EdgeSpan from, EdgeSpan to, double size) {
  for (const auto& [path, sign] : {std::pair(from, -1), {to, 1}}) {
    for (const EdgeIndex edge : path) {
      Account& account = own_[shape_->near_end(edge)];
      account.own += sign * size;
      account.added += sign * size;
      account.own_flows += sign;
    }
  }
}

void LinkLedger::move(EdgeSpan from, EdgeSpan to, double size, Instant now) {
  Instant reported_by = now + kTimeToReport;
  for (const EdgeIndex edge : from) reported_by += told(shape_->near_end(edge)).round_trip_ms * 1ms;
  for (const auto& [path, other, added] : {std::tuple(from, to, -size), {to, from, size}}) {
    for (const EdgeIndex edge : path) {
      if (absl::c_linear_search(other, edge)) continue;
      const Address link = shape_->near_end(edge);
      note_change(link, added, reported_by).added += added;
      moved_[link] += added;
    }
  }
  shift(from, to, size);
}

std::vector<MoveNotice::Change> LinkLedger::changes() const {
  std::vector<MoveNotice::Change> changes;
  for (const auto& [link, added] : moved_) {
    const double rate = told(link).rate;
    const double percent = rate > 0 ? std::clamp<double>(100 * added / rate, -INT8_MAX, INT8_MAX) : 0;
    if (std::abs(percent) >= 1) changes.push_back({link, static_cast<std::int8_t>(std::lround(percent))});
  }
  std::ranges::stable_sort(changes, std::greater(),
                           [](const auto& change) { return std::abs(change.percent); });
  changes.resize(std::min(changes.size(), MoveNotice::kMostChanges));
  return changes;
}

}  // namespace plantain
