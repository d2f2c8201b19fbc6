#include "lab/check/excuses.hpp"

#include <algorithm>

namespace plantain {
namespace {

constexpr std::size_t kMostRoutesKept = 1000;

// The routers on the packet's stamped path, and its destination.
std::vector<RouterIndex> waypoints(const Topology& topology, const Packet& packet) {
  std::vector<RouterIndex> routers{packet.plan.destination};
  std::vector<PortNumber> ports;
  read_stamped_ports(packet.journey.path_id, ports);
  if (ports.empty()) return routers;
  RouterIndex at = packet.journey.hops[packet.journey.stamped_at].router;
  for (const PortNumber port : ports) {
    const std::optional<LinkIndex> link = topology.link_at(at, port);
    if (!link) break;
    routers.push_back(at = topology.links()[*link].other(at));
  }
  return routers;
}

}  // namespace

bool Excuses::cannot_be_judged(const Packet& packet, const QuietWindow& window) const {
  if (packet.plan.traced) return false;
  const Duration landed = packet.sent + kUntracedFlight;
  return (window.ends_with_event && landed >= window.to) ||
         (evidence_.link_loads.any_was_full(packet.sent, landed) && lacks_room(packet));
}

// The scenario says so, or the pair has no way but over an impaired link, whose rate may be what limits it.
bool Excuses::lacks_room(const Packet& packet, const Hop* at) const {
  const std::optional<CapacitySettings>& capacity = evidence_.run.scenario.capacity;
  if (capacity && !capacity->room) return true;
  const Timeline& timeline = evidence_.timeline;
  return !timeline.reach_at(packet.sent).healthy->joins(packet.pair()) &&
         (!at || timeline.link_at(at->link, at->time).impaired);
}

bool Excuses::covers(const Packet& packet, const Loss& loss, const QuietWindow& window) {
  if (!packet.plan.traced) return false;
  for (const Hop& hop : packet.journey.hops) {
    if (evidence_.link_loads.was_full(hop, hop.time - kClockDoubt, hop.time + kClockDoubt) &&
        lacks_room(packet, &hop))
      return true;
  }
  const Timeline& timeline = evidence_.timeline;
  const std::size_t end = timeline.epoch_at(loss.at + kClockDoubt);
  for (std::size_t change = timeline.epoch_at(window.from); change < end; ++change) {
    if (was_in_the_way(timeline.changes()[change], packet)) return true;
  }
  return false;
}

// The change touched the links that the packet took, or an old or new route onward from a router that had it.
bool Excuses::was_in_the_way(const Change& change, const Packet& packet) {
  if (change.links.empty())
    return change.event.kind == EventKind::kOverload || change.event.router == packet.plan.source;
  std::vector<RouterIndex> visited{packet.plan.source};
  LinkPath taken;
  for (const Hop& hop : packet.journey.hops) {
    visited.push_back(hop.router);
    if (hop.forwards()) taken.push_back(hop.link);
  }
  if (!share_no_link(taken, change.links)) return true;

  const std::vector<RouterIndex> targets = waypoints(evidence_.topology, packet);
  for (const Duration time : {change.event.at - 1ns, change.event.at}) {
    for (const RouterIndex from : visited) {
      const DefaultRoutes& routes = routes_from(from, time);
      const auto crosses = [&](RouterIndex to) { return !share_no_link(routes.route_to(to), change.links); };
      if (std::any_of(targets.begin(), targets.end(), crosses)) return true;
    }
  }
  return false;
}

const DefaultRoutes& Excuses::routes_from(RouterIndex router, Duration time) {
  const std::pair key(evidence_.timeline.epoch_at(time), router);
  if (const auto known = routes_.find(key); known != routes_.end()) return known->second;
  if (routes_.size() == kMostRoutesKept) routes_.clear();
  return routes_.try_emplace(key, evidence_.timeline.snapshot_at(time), router).first->second;
}

}  // namespace plantain
