// The only way in which load reaches the links' costs: it costs out those that have shrunk, and lets back
// those that the network cannot do without (rules B6 and B7).
#pragma once

#include "core/balance/shrink_watch.hpp"
#include "core/linkstate/link_state.hpp"

namespace plantain {

class LinkAdvisor {
 public:
  explicit LinkAdvisor(const WaysRound& ways) : ways_(ways) {}

  // Call it at least every 100 ms.
  void advance(LinkState& link_state, LinkStateShell& shell, const Graph& graph, Instant now);
  bool has_shrunk(PortNumber port) const;

 private:
  struct Port {
    RouterId neighbor{};
    ShrinkWatch watch;
    Absence absence;
  };

  const WaysRound& ways_;
  absl::btree_map<PortNumber, Port> ports_;
  Instant next_reading_{};
};

}  // namespace plantain
