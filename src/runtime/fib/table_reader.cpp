#include "runtime/fib/table_reader.hpp"

#include <algorithm>
#include <utility>

#include "common/base/thread_priority.hpp"

namespace plantain {
namespace {

// Two or three passes nearly always leave no gap. If more do, or one fails, the kernel gets a rest between
// them.
constexpr unsigned kPassesWithoutRest = 4;
constexpr Duration kRest = 1s;
// Below the rank of any prefix.
constexpr int kRankBySource = -512;

// A prime step, so that no two passes in a row break off at the same places.
std::size_t batch_bytes(unsigned pass) { return RouteDump::kLongestBatch - pass * 1237 % 8000; }

IpAddress last_address_of(const IpPrefix& prefix) {
  IpAddress last = prefix.address;
  for (unsigned byte = prefix.length / 8; byte < last.bits() / 8; ++byte)
    last.bytes[byte] |= byte == prefix.length / 8 ? 0xff >> prefix.length % 8 : 0xff;
  return last;
}

}  // namespace

// At one address the longer prefix comes first.
DumpPosition DumpPosition::of(const IpPrefix& prefix) {
  return {prefix.address.family == IpFamily::kV4 ? prefix.address : last_address_of(prefix),
          std::int16_t(-prefix.length)};
}

DumpPosition DumpPosition::by_source(const IpPrefix& prefix) {
  return {prefix.address, std::int16_t(kRankBySource + prefix.length)};
}

DumpPosition DumpPosition::of(const RouteMessage& message) {
  return message.is_by_source ? by_source(message.prefix) : of(message.prefix);
}

DumpPosition DumpPosition::start_of(IpFamily family) { return {{family}, INT16_MIN}; }
DumpPosition DumpPosition::end_of(IpFamily family) { return {last_address_of({{family}}), INT16_MAX}; }
bool DumpPosition::is_by_source() const { return rank < -int(address.bits()); }

IpPrefix DumpPosition::prefix() const {
  const std::uint8_t length = is_by_source() ? rank - kRankBySource : -rank;
  return {address.masked(length), length};
}

void DumpGaps::close(const DumpStretch& stretch) {
  if (stretch.until <= stretch.from) return;
  std::vector<DumpStretch> rest;
  for (const DumpStretch& gap : gaps_) {
    if (gap.from < stretch.from) rest.push_back({gap.from, std::min(gap.until, stretch.from)});
    if (gap.until > stretch.until) rest.push_back({std::max(gap.from, stretch.until), gap.until});
  }
  gaps_ = std::move(rest);
}

bool DumpGaps::has_any(const DumpPosition& first, const DumpPosition& last) const {
  const auto gap = std::ranges::upper_bound(gaps_, first, {}, &DumpStretch::until);
  return gap != gaps_.end() && gap->from <= last;
}

void TableReader::doubt() {
  gaps_ = DumpGaps(family_);
  is_doubt_new_ = true;
  is_suspected_ = false;
  passes_for_doubt_ = 0;
  effort_ = {};
}

void TableReader::note(const RouteMessage& notice) {
  if (!pass_) return;
  pass_->is_disturbed = true;
  pass_->notices.back().push_back(notice);
}

void TableReader::note_change_of(int interface) {
  if (!is_in_doubt()) return;
  changed_interfaces_.insert(interface);
  if (pass_) pass_->is_disturbed = true;
}

TableReader::Findings TableReader::read() {
  const Instant began = Instant::clock::now();
  const Duration cpu_before = cpu_time(CLOCK_THREAD_CPUTIME_ID);
  Findings findings;
  try {
    if (is_doubt_new_ || !changed_interfaces_.empty()) await_kernel_changes();
    if (pass_) {
      findings = take_batch(*pass_);
    } else {
      begin_pass();
    }
  } catch (const std::runtime_error&) {
    pass_.reset();
    rest_until_ = began + kRest;
    throw;
  }
  is_doubt_new_ = false;
  changed_interfaces_.clear();
  last_read_ = Instant::clock::now();
  effort_ += cpu_time(CLOCK_THREAD_CPUTIME_ID) - cpu_before;
  if (!pass_ && is_in_doubt() && passes_for_doubt_ >= kPassesWithoutRest) rest_until_ = last_read_ + kRest;
  return findings;
}

void TableReader::begin_pass() {
  ++passes_for_doubt_;
  pass_ = Pass{RouteDump(table_, family_, batch_bytes(passes_++)), DumpPosition::start_of(family_)};
}

// The kernel makes each batch as the one before it is taken.
TableReader::Findings TableReader::take_batch(Pass& pass) {
  const RouteDump::Batch batch = pass.dump.next();
  const bool only_ends = batch.is_last && batch.entries.empty() && !pass.was_full;
  pass.was_full = batch.is_full;
  if (is_outdated(batch, pass)) {
    pass = {.dump = std::move(pass.dump), .is_disturbed = true};
    if (batch.is_last) pass_.reset();
    return {};
  }
  Findings findings{.found = std::exchange(pass.held, {})};
  const bool is_first = pass.reached == DumpPosition::start_of(family_);
  if (pass.is_disturbed && !is_first && !only_ends) {
    findings.unsure = std::exchange(findings.found, {});
    pass.reached.reset();
  }
  for (const RouteMessage& entry : batch.entries) apply_entry(entry, findings.found[DumpPosition::of(entry)]);
  if (!pass.reached && !findings.found.empty()) {
    pass.reached = findings.found.begin()->first.next();
    findings.unsure.insert(findings.found.extract(findings.found.begin()));
  }
  if (pass.reached) {
    findings.stretch = {*pass.reached, *pass.reached};
    if (batch.is_last) {
      findings.stretch.until = DumpPosition::end_of(family_);
    } else if (!findings.found.empty()) {
      findings.stretch.until = findings.found.rbegin()->first;
      pass.held.insert(findings.found.extract(findings.stretch.until));
    }
    pass.reached = findings.stretch.until;
  }
  catch_up(pass, findings);
  std::rotate(pass.notices.begin(), pass.notices.begin() + 1, pass.notices.end());
  pass.notices.back().clear();

  DumpStretch sure = findings.stretch;
  for (const auto& [position, routes] : findings.unsure) {
    if (sure.contains(position)) gaps_.close({std::exchange(sure.from, position.next()), position});
  }
  gaps_.close(sure);
  if (batch.is_last || gaps_.empty() ||
      (pass.reached && !gaps_.has_any(*pass.reached, DumpPosition::end_of(family_))))
    pass_.reset();
  return findings;
}

bool TableReader::is_outdated(const RouteDump::Batch& batch, const Pass& pass) const {
  const auto has_changed = [this](const KernelRoute& route) {
    return std::ranges::any_of(
        route.next_hops, [this](const auto& hop) { return changed_interfaces_.contains(hop.interface); });
  };
  const auto any_has_changed = [&](const KernelRoutes& routes) {
    return std::ranges::any_of(routes, has_changed);
  };
  return is_doubt_new_ || std::ranges::any_of(batch.entries, any_has_changed, &RouteMessage::routes) ||
         (!pass.held.empty() && any_has_changed(pass.held.begin()->second));
}

// It is not known which of the notices the batch already shows. That matters only where replacements mix with
// other changes, since what a replacement removes depends on what is there.
void TableReader::catch_up(const Pass& pass, Findings& findings) const {
  std::map<DumpPosition, bool> is_replaced;
  for (const auto& notices : pass.notices) {
    for (const RouteMessage& notice : notices) {
      const DumpPosition position = DumpPosition::of(notice);
      if (const auto unsure = findings.unsure.find(position); unsure != findings.unsure.end()) {
        unsure->second.clear();
      } else if (findings.stretch.contains(position) && !notice.routes.empty()) {
        const bool replaces = notice.change == RouteMessage::Change::kReplaced;
        if (is_replaced.emplace(position, replaces).first->second == replaces) {
          apply_notice(notice, findings.found[position]);
        } else {
          findings.found.erase(position);
          findings.unsure[position] = {};
        }
      }
    }
  }
}

}  // namespace plantain
