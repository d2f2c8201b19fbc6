// Says when a router that has started may take itself for a packet's egress (rule T9). Until it knows the
// network, its default route or aggregate would get the packets of other routers' longer prefixes.
#pragma once

#include <optional>

#include "core/forward/forwarding_table.hpp"
#include "core/linkstate/link_state.hpp"

namespace plantain {

class StartWatch {
 public:
  // `has_table`: it has read, and uses, the prefixes of all routers that it reaches.
  bool may_serve_itself(const LinkState::Ports& ports, const RouteTable& routes, bool has_table, Instant now);

 private:
  Instant started_ = kNever;
  std::optional<Instant> loaded_;  // When it first had its table.
  bool was_alone_ = false;
  bool is_over_ = false;
};

}  // namespace plantain
