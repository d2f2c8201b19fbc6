#include "daemon/shell/standby_status.hpp"

#include "core/control/control_plane.hpp"
#include "core/wire/features.hpp"

namespace plantain {

StandbyStatus StandbyStatus::of(const ControlPlane& plane) {
  const RouterSettings& router = plane.settings();
  const Graph& graph = plane.installed_graph();
  StandbyStatus status;
  if (std::ranges::any_of(router.ports, &PortSettings::standby))
    status.older_routers = plane.routers_without(kStandbyLinks);
  for (const PortSettings& port : router.ports) {
    const EdgeIndex edge = graph.shape->edge_at({router.id, port.number});
    if (!port.standby && (edge == kNoEdge || !has_standby_penalty(graph.costs[edge]))) continue;
    // Any route that takes the link begins with the route to the neighbour.
    const bool is_used = edge != kNoEdge && plane.route_tree()[graph.shape->edges()[edge].to].parent == edge;
    const StandbyState state = is_used ? StandbyState::kInUse : StandbyState::kIdle;
    status.ports[port.number] = status.older_routers.empty() ? state : StandbyState::kIgnored;
  }
  return status;
}

}  // namespace plantain
