#include "core/control/topology/unconfirmed_failures.hpp"

#include <utility>

#include "core/linkstate/link_advice.hpp"
#include "core/linkstate/settings.hpp"

namespace plantain {
namespace {

// Spreading is owed 5 s after a change. A false alarm and the return of its paths take 0.7 s, and the
// change's news may have been as late again.
constexpr Duration kNothingOwed = 3500ms;
// After a failure, whatever excuses its silence (rule L3).
constexpr Duration kLatestAlarm = 1600ms;

// A link went or came, or an operator changed its cost, and just now. What routers make of loss and load is
// no such change. A link that was costed out may have failed seconds ago, and one that comes as drained may
// have taken as long to sync (rule S8).
bool is_certain_change(Cost before, Cost after) {
  if (before == after) return false;
  if (after == kUnusable) return is_clean(before);
  if (before == kUnusable) return is_clean(after) || after >= kLossyPenalty;
  return std::max(before, after) < kDearerCost;
}

}  // namespace

void UnconfirmedFailures::learn(GraphPtr latest, std::span<const EdgeIndex> repriced, Instant now) {
  const GraphPtr before = std::exchange(latest_, std::move(latest));
  if (!before || before->shape != latest_->shape) {
    ends_.clear();
    return publish(now);
  }
  bool changed = false;
  for (const EdgeIndex edge : repriced) {
    const Cost cost = latest_->costs[edge];
    if (is_certain_change(before->costs[edge], cost)) {
      last_change_ = now;
      changed |= table_ && binds_pairs_;
    }
    if (cost < kSuspectPenalty || cost == kUnusable) {
      changed |= ends_.erase(edge) != 0;
    } else if (is_clean(before->costs[edge])) {
      ends_[edge] = now + kLongestFalseAlarm;
      changed = true;
    }
  }
  if (changed) publish(now);
}

// No stall lasts until its links are withdrawn, so a router that stays lost for so long has failed.
void UnconfirmedFailures::note_lost(const absl::btree_set<RouterId>& routers, Instant now) {
  absl::erase_if(lost_since_, [&](const auto& entry) { return !routers.contains(entry.first); });
  for (const RouterId router : routers) {
    const Instant since = lost_since_.try_emplace(router, now).first->second;
    if (now >= since + Timers{}.dead) last_change_ = std::max(last_change_, since - kLatestAlarm);
  }
}

void UnconfirmedFailures::advance(Instant now) {
  if (now < next_end_) return;
  absl::erase_if(ends_, [now](const auto& doubt) { return now >= doubt.second; });
  publish(now);
}

void UnconfirmedFailures::publish(Instant now) {
  binds_pairs_ = ends_.empty() || now >= last_change_ + kNothingOwed;
  std::vector<Address> links;
  next_end_ = kNever;
  for (const auto& [edge, end] : ends_) {
    links.push_back(latest_->shape->near_end(edge));
    next_end_ = std::min(next_end_, end);
  }
  table_ = links.empty() ? nullptr : std::make_shared<FailedLinks>(std::move(links));
}

}  // namespace plantain
