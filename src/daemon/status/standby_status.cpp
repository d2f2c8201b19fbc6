#include "daemon/status/standby_status.hpp"

#include "core/control/control_plane.hpp"
#include "runtime/worker/data_plane.hpp"

namespace plantain {
namespace {

std::uint64_t packets_at(PortNumber port, const DataPlaneCounters& counters) {
  const auto& counted = counters.forwarding.ports[raw(port)];
  return counted.packets_in.value() + counted.packets_out.value();
}

StandbyStatus by_default_routes(const ControlPlane& plane) {
  const RouterSettings& router = plane.settings();
  const Graph& graph = plane.installed_graph();
  StandbyStatus status;
  for (const PortSettings& port : router.ports) {
    const EdgeIndex edge = graph.shape->edge_at({router.id, port.number});
    if (!port.standby && (edge == kNoEdge || !has_standby_penalty(graph.costs[edge]))) continue;
    // Any route that takes the link begins with the route to the neighbour.
    const bool is_used = edge != kNoEdge && plane.route_tree()[graph.shape->edges()[edge].to].parent == edge;
    status.ports[port.number] = is_used ? StandbyState::kInUse : StandbyState::kIdle;
  }
  return status;
}

}  // namespace

void StandbyMonitor::look(const ControlPlane& plane, Instant now) {
  constexpr Duration kLookInterval = 250ms;
  constexpr Duration kPacketCounts = 1s;
  if (now < next_look_) return;
  next_look_ = now + kLookInterval;
  const std::map<PortNumber, Traffic> before = std::exchange(traffic_, {});
  const StandbyStatus standby = by_default_routes(plane);
  if (standby.ports.empty()) return;
  const DataPlaneCounters counters = data_.counters();
  for (const auto& [port, state] : standby.ports) {
    Traffic& traffic = traffic_[port] = {packets_at(port, counters)};
    if (const auto known = before.find(port); known != before.end()) {
      const bool is_still = known->second.packets == traffic.packets;
      traffic.counts_until = is_still ? known->second.counts_until : now + kPacketCounts;
    }
  }
}

StandbyStatus StandbyMonitor::status(const ControlPlane& plane) const {
  StandbyStatus status = by_default_routes(plane);
  if (status.ports.empty()) return status;
  const DataPlaneCounters counters = data_.counters();
  for (auto& [port, state] : status.ports) {
    const auto known = traffic_.find(port);
    if (state == StandbyState::kIdle && known != traffic_.end() &&
        (known->second.counts_until >= next_look_ || known->second.packets != packets_at(port, counters)))
      state = StandbyState::kInUse;
  }
  return status;
}

}  // namespace plantain
