// Says when a router that has started may take itself for a packet's egress (rule T9). Until it knows the
// network, its default route or aggregate would get the packets of other routers' longer prefixes.
#pragma once

#include "core/forward/forwarding_table.hpp"
#include "core/linkstate/link_state.hpp"

namespace plantain {

class StartWatch {
 public:
  // `has_table`: it has read, and uses, the prefixes of all routers that it reaches.
  bool may_serve_itself(const LinkState::Ports& ports, const RouteTable& routes, bool has_table, Instant now);

 private:
  Instant awaits_neighbors_until_ = kNever;
  bool had_table_ = false;
  bool was_alone_ = false;
  bool is_over_ = false;
};

}  // namespace plantain
