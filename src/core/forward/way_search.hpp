// Finds a way on for a packet whose present default route leads into its trail (rule P2).
//
// The router before chose a route that was clear of the trail, and the shortest in its own view. That view is
// some mixture of recent costs, so the rest of that route is a default route here too, in the same mixture.
// The search starts from the lowest costs. While the default route is not clear, one of its edges must have
// been dearer in that view, so it tries each in turn. Views are kept until the next news, for the packets
// that follow.
#pragma once

#include <deque>
#include <memory>
#include <optional>

#include "core/forward/default_routing.hpp"
#include "core/routing/recent_costs.hpp"
#include "core/routing/route_tree.hpp"

namespace plantain {

class WaySearch {
 public:
  enum class Links : std::uint8_t { kWorking, kAny };

  // It ignores costs that were replaced over `reach` before the latest news.
  WaySearch(const ForwardingTable& table, const NextRouters& next_routers, Duration reach)
      : table_(table), next_routers_(next_routers), reach_(reach) {}

  // Frees the views if there is news. The next blocked packet may be hours away.
  void forget_if_outdated();

  // The first port of such a route to `egress`, which is another router. kNone if there is none.
  PortNumber recent_default(RouterId egress, TrailView visited, Links links);
  // The same for the cheapest way that misses the trail, which need be no default route (rule P4).
  PortNumber cheapest_clear(RouterId egress, TrailView visited, Links links);

 private:
  struct View {
    Graph graph;
    RouteTree tree;
    std::vector<std::pair<EdgeIndex, View*>>
        next;  // Views that differ from this, by the edge that made them.
  };

  struct Quest {
    NodeIndex egress = 0;
    TrailView visited;
    Links links{};
    int views_left = 0;
  };

  std::optional<NodeIndex> find(RouterId egress);
  View& add_view(Graph graph);
  View& lowest_view(Links links);
  template <typename Reprice>
  View* next_view(View& view, EdgeIndex edge, Reprice reprice);
  bool is_barred(EdgeIndex edge, TrailView visited) const;
  PortNumber search(View& view, Quest& quest);

  const ForwardingTable& table_;
  const NextRouters& next_routers_;
  Duration reach_;
  std::shared_ptr<const RecentCosts> costs_;
  std::span<const FormerCost> former_;  // Those within reach.
  NodeIndex self_ = 0;
  EdgeCosts highest_;
  std::deque<View> views_;
  std::array<View*, 2> lowest_{};  // By Links.
  View* latest_ = nullptr;
};

}  // namespace plantain
