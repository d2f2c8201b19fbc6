// Says how long a router that has started, or woken from a long stall, waits for its neighbours (rule T9).
// Until it knows them, its default route or aggregate would get the packets of their longer prefixes.
#pragma once

#include <optional>

#include "core/forward/forwarding_table.hpp"
#include "core/forward/prefix_owners.hpp"
#include "core/linkstate/link_state.hpp"

namespace plantain {

class StartupMonitor {
 public:
  PrefixOwners::Start look(const LinkState::Ports& ports, const RouteTable& routes, const Timers& timers,
                           Instant now);

 private:
  PrefixOwners::Start wait_for_neighbors(const LinkState::Ports& ports, const RouteTable& routes,
                                         Instant now);
  bool is_rejoining(const LinkState::Ports& ports, const RouteTable& routes, Instant now) const;

  Instant started_ = kNever;
  std::optional<Instant> joined_;  // When its first link came up.
  Instant last_look_ = kNever;
  std::optional<Instant> woke_;  // From a stall for which neighbours may have ended their sessions.
  Instant stalled_;              // When that began.
  bool was_alone_ = false;
  bool is_over_ = false;
};

}  // namespace plantain
