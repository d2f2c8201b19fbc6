// Finds a path for a packet that a failure has left with no default route clear of its trail (rule P2). It
// has no ID yet, so an upgraded router may still give it one.
//
// A path is a few chosen links, and then the default route of the router that they lead to. Paths are kept
// until the next news, for the packets that follow.
#pragma once

#include <map>
#include <vector>

#include "core/forward/default_routing.hpp"
#include "core/routing/recent_costs.hpp"
#include "core/routing/route_tree.hpp"
#include "core/wire/path_id.hpp"

namespace plantain {

class RepairPaths {
 public:
  RepairPaths(const ForwardingTable& table, const NextRouters& next_routers)
      : table_(table), next_routers_(next_routers) {}

  // Frees what it has found if there is news.
  void forget_if_outdated();

  // The ID of a carriable path (rule M2) to `egress`, which is another router. Empty if it finds none.
  ByteView find(RouterId egress, TrailView visited);

 private:
  using Way = std::vector<EdgeIndex>;  // From this router.

  struct Path {
    std::vector<PathHop> hops;
    Bytes id;
  };
  struct Known {
    std::vector<Path> paths;
    int searches = 0;
  };

  Way search(NodeIndex self, NodeIndex egress, TrailView visited);
  std::vector<Way> longer_ways(const Way& way, NodeIndex end, TrailView visited,
                               std::vector<bool>& reached) const;
  Way completed(Way way, NodeIndex egress, TrailView visited);
  bool may_follow(const Way& way, EdgeIndex edge, TrailView visited) const;
  const RouteTree* tree_from(NodeIndex root);
  Path path_along(const Way& way) const;
  const Graph& graph() const { return *costs_->latest; }
  const Edge& ends(EdgeIndex edge) const { return graph().shape->edges()[edge]; }

  const ForwardingTable& table_;
  const NextRouters& next_routers_;
  std::shared_ptr<const RecentCosts> costs_;
  std::map<NodeIndex, RouteTree> trees_;
  std::map<RouterId, Known> by_egress_;
};

}  // namespace plantain
