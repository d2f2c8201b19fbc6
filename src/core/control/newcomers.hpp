// Routers that are first reached together get their prefixes together (rule T8). Otherwise one with a short
// prefix would take the packets of another, whose longer ones are still on their way.
#pragma once

#include <absl/functional/function_ref.h>

#include <memory>
#include <vector>

#include "common/base/time.hpp"
#include "core/forward/forwarding_table.hpp"

namespace plantain {

class Newcomers {
 public:
  // Another router's part 0 has been stored.
  void hear_of(RouterId router);
  // Returns the routers that have begun or ceased to wait.
  std::vector<RouterId> follow(const std::shared_ptr<const RouteTable>& routes,
                               absl::FunctionRef<bool(RouterId)> lacks_prefixes, Instant now);
  bool is_waiting(RouterId router) const {
    return raw(router) < stages_.size() && stages_[raw(router)] == Stage::kWaiting;
  }
  bool are_any_waiting() const { return !groups_.empty(); }
  Instant next_wake() const { return groups_.empty() ? kNever : groups_.front().until; }

 private:
  enum class Stage : std::uint8_t { kUnheardOf, kKnown, kWaiting };
  struct Group {
    std::vector<RouterId> members;
    std::vector<RouterId> awaited;  // Those whose prefixes have not all been read.
    Instant until;
  };

  std::vector<RouterId> take_newly_reached();
  bool is_reachable(RouterId router) const { return reaches(*routes_, router); }

  std::shared_ptr<const RouteTable> routes_;
  std::vector<Stage> stages_;  // By router id.
  std::vector<RouterId> never_reached_;
  std::vector<Group> groups_;  // Oldest first.
};

}  // namespace plantain
