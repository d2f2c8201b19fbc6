// Three legacy routers, whose links all cost 10.
#pragma once

#include "core/linkstate/link_advice.hpp"
#include "core/routing/graph.hpp"

namespace plantain::testing {

struct Triangle {
  static constexpr Address kDirect{RouterId{1}, PortNumber{1}};  // To 2.
  static constexpr Address kDirectBack{RouterId{2}, PortNumber{1}};
  static constexpr Address kAside{RouterId{1}, PortNumber{2}};   // To 3,
  static constexpr Address kOnward{RouterId{3}, PortNumber{2}};  // and from there to 2.
  static constexpr Address kOnwardBack{RouterId{2}, PortNumber{2}};

  Triangle() {
    const std::vector<Link> links{
        {kDirect, kDirectBack}, {kAside, {RouterId{3}, PortNumber{1}}}, {kOnward, kOnwardBack}};
    graph.shape = std::make_shared<GraphShape>(std::vector{RouterId{1}, RouterId{2}, RouterId{3}}, links);
    graph.costs = EdgeCosts(std::vector<Cost>(6, 10));
    graph.modes.assign(3, Mode::kLegacy);
  }
  EdgeIndex edge(Address link) const { return graph.shape->edge_at(link); }
  void set_cost(Address link, Cost cost) { graph.costs.set(edge(link), cost); }

  Graph graph;
};

}  // namespace plantain::testing
