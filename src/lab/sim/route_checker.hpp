// A legacy router, and any router with a downgraded packet, may send only along a default route, present or
// just past. Traces cannot show that, since they do not say what a router had heard.
#pragma once

#include <deque>
#include <map>
#include <memory>
#include <set>

#include "core/forward/forwarder.hpp"
#include "core/routing/graph.hpp"

namespace plantain::sim {

// For one life of one router. It keeps its own history of costs, and shares no logic with the router's
// search.
class RouteChecker {
 public:
  // `troubled` are the ports, of any router, whose link has lately been costed out or lost. A router may
  // count on such a link's alarm without having seen it (rule R10).
  explicit RouteChecker(const std::set<Address>& troubled) : troubled_(&troubled) {}

  void note_installed(std::shared_ptr<const ForwardingTable> table, Instant now);
  bool allows(const PacketEvent& event) const;

 private:
  struct PastCost {
    EdgeIndex edge;
    Cost cost;
    Instant replaced;
  };

  bool leaves_by(const std::shared_ptr<const RouteTable>& routes, RouterId router, PortNumber port) const;
  void note_own_costs(const Graph& graph, Instant until);
  bool could_be_shortest(RouterId router, PortNumber port) const;

  const std::set<Address>* troubled_;
  std::shared_ptr<const ForwardingTable> table_;
  GraphPtr latest_;
  std::deque<PastCost> past_;  // Of the latest's shape.
  // Until when each of its ports has led to that neighbour at that cost, in any shape.
  std::map<std::tuple<PortNumber, RouterId, Cost>, Instant> own_costs_;
};

}  // namespace plantain::sim
