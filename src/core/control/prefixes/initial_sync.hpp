// The routers whose prefixes this one has yet to hold whole for the first time, and the turn in which it came
// to know each router (rule T8). Without them, one with a short prefix would take the packets of another,
// whose longer ones are still on their way.
#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>
#include <absl/functional/function_ref.h>

#include <vector>

#include "common/base/ids.hpp"
#include "common/base/time.hpp"

namespace plantain {

class InitialSync {
 public:
  enum class Progress : std::uint8_t { kLacksParts, kHasEachPart, kWhole };

  // A router's part 0 has been stored.
  void hear_of(RouterId router);
  // `voucher` lists a link that leads to a router which has never been reached.
  void share_turn(RouterId router, RouterId voucher);
  void end_turn();
  // Gives the present turn to those that are now reached for the first time, unless they `have_one`, and
  // returns them.
  std::vector<RouterId> take_reached(absl::FunctionRef<bool(RouterId)> can_reach,
                                     absl::FunctionRef<bool(RouterId)> have_one);
  const std::vector<RouterId>& never_reached() const { return never_reached_; }
  bool was_reached(RouterId router) const {
    return raw(router) < stages_.size() && stages_[raw(router)] == Stage::kReached;
  }

  using InTurn = absl::btree_set<std::pair<std::uint16_t, RouterId>>;
  const InTurn& incomplete() const { return incomplete_; }
  bool is_incomplete(RouterId router) const {
    return raw(router) < stages_.size() && is_incomplete_[raw(router)];
  }
  void note(RouterId router, Progress progress, Instant now);
  // More may be on their way.
  void note_new_part(RouterId router) { deadlines_.erase(router); }
  // When some will count as whole, if nothing else happens.
  const absl::btree_map<RouterId, Instant>& deadlines() const { return deadlines_; }
  const std::vector<std::uint16_t>& turns() const { return turns_; }

 private:
  enum class Stage : std::uint8_t { kUnheardOf, kKnown, kReached };

  void set_turn(RouterId router, std::uint16_t turn);

  std::vector<Stage> stages_;         // By router id,
  std::vector<bool> is_incomplete_;   // like this
  std::vector<std::uint16_t> turns_;  // and this.
  std::uint16_t turn_ = 0;
  bool is_turn_used_ = false;
  std::vector<RouterId> never_reached_;
  InTurn incomplete_;
  absl::btree_map<RouterId, Instant> deadlines_;
};

}  // namespace plantain
