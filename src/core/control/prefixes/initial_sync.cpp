#include "core/control/prefixes/initial_sync.hpp"

#include <algorithm>
#include <utility>

namespace plantain {
namespace {

// The parts of a router that keeps changing them may never add up behind a slow link.
constexpr Duration kLongestWaitForChanges = 1s;

}  // namespace

void InitialSync::hear_of(RouterId router) {
  if (raw(router) >= stages_.size()) {
    stages_.resize(raw(router) + 1);
    turns_.resize(raw(router) + 1);
    is_incomplete_.resize(raw(router) + 1);
  }
  if (stages_[raw(router)] != Stage::kUnheardOf) return;
  stages_[raw(router)] = Stage::kKnown;
  turns_[raw(router)] = turn_;
  never_reached_.push_back(router);
  is_incomplete_[raw(router)] = true;
  incomplete_.emplace(turn_, router);
}

void InitialSync::set_turn(RouterId router, std::uint16_t turn) {
  const std::uint16_t before = std::exchange(turns_[raw(router)], turn);
  if (before != turn && incomplete_.erase({before, router}) != 0) incomplete_.emplace(turn, router);
}

void InitialSync::share_turn(RouterId router, RouterId voucher) {
  hear_of(router);
  set_turn(router, turns_[raw(voucher)]);
}

void InitialSync::end_turn() {
  if (std::exchange(is_turn_used_, false) && turn_ < UINT16_MAX) ++turn_;
}

std::vector<RouterId> InitialSync::take_reached(absl::FunctionRef<bool(RouterId)> can_reach,
                                                absl::FunctionRef<bool(RouterId)> have_one) {
  const auto first = std::partition(never_reached_.begin(), never_reached_.end(),
                                    [&](RouterId router) { return !can_reach(router); });
  std::vector<RouterId> reached(first, never_reached_.end());
  never_reached_.erase(first, never_reached_.end());
  for (const RouterId router : reached) {
    if (!have_one(router)) set_turn(router, turn_);
    is_turn_used_ = true;
    stages_[raw(router)] = Stage::kReached;
  }
  return reached;
}

void InitialSync::note(RouterId router, Progress progress, Instant now) {
  if (progress == Progress::kHasEachPart &&
      now < deadlines_.try_emplace(router, now + kLongestWaitForChanges).first->second)
    return;
  deadlines_.erase(router);
  if (progress == Progress::kLacksParts) return;
  is_incomplete_[raw(router)] = false;
  incomplete_.erase({turns_[raw(router)], router});
}

}  // namespace plantain
