// Says when a router that has started may take itself for a packet's egress (rule T9). Until it knows the
// network, its default route or aggregate would get the packets of other routers' longer prefixes.
// It also says when others may (rule T10), who still hold the prefixes of its last life.
#pragma once

#include <optional>

#include "core/forward/forwarding_table.hpp"
#include "core/linkstate/link_state.hpp"

namespace plantain {

class StartWatch {
 public:
  // `has_table`: it has read, and uses, the prefixes of all routers that it reaches.
  bool may_serve_itself(const LinkState::Ports& ports, const RouteTable& routes, bool has_table, Instant now);
  // `has_own`: all of its own prefixes are in its table.
  void note_own_prefixes(bool has_own, Instant now);
  bool may_serve_others() const { return may_serve_others_; }

 private:
  Instant started_ = kNever;
  std::optional<Instant> loaded_;  // When it first had its table.
  Instant awaits_own_until_ = kNever;
  bool may_serve_others_ = true;
  bool was_alone_ = false;
  bool is_over_ = false;
};

}  // namespace plantain
