#include "lab/check/excuses.hpp"

#include <algorithm>
#include <cmath>

#include "core/forward/counters.hpp"

namespace plantain {
namespace {

constexpr std::size_t kMostRoutesKept = 1000;

struct StampedPath {
  LinkPath links;
  std::vector<RouterIndex> waypoints;  // Its routers, and the packet's destination.
};

StampedPath stamped_path(const Topology& topology, const Packet& packet) {
  StampedPath path{.waypoints = {packet.plan.destination}};
  std::vector<PortNumber> ports;
  read_stamped_ports(packet.journey.path_id, ports);
  if (ports.empty()) return path;
  RouterIndex at = packet.journey.hops[packet.journey.stamped_at].router;
  for (const PortNumber port : ports) {
    const std::optional<LinkIndex> link = topology.link_at(at, port);
    if (!link) break;
    path.links.push_back(*link);
    path.waypoints.push_back(at = topology.links()[*link].other(at));
  }
  return path;
}

// Whether a router on the route, other than its last, can send a packet another way.
bool can_be_left(const Timeline& timeline, const Topology& topology, const Packet& packet,
                 const LinkPath& route) {
  RouterIndex at = packet.plan.source;
  return std::ranges::any_of(route, [&](LinkIndex link) {
    return timeline.router_at(std::exchange(at, topology.links()[link].other(at)), packet.sent).mode ==
           Mode::kMultipath;
  });
}

// A packet that went into a sound link was last seen then, but it can have waited there for the next router.
bool was_overtaken_by_overload(const Timeline& timeline, const Loss& loss) {
  const std::size_t first = timeline.epoch_at(loss.at);
  const auto soon_after =
      std::span(timeline.changes()).subspan(first, timeline.epoch_at(loss.at + kUntracedFlight) - first);
  return loss.cause == kLostOnHealthyLink && std::ranges::any_of(soon_after, [](const Change& change) {
           return change.event.kind == EventKind::kOverload && change.event.factor > 1;
         });
}

// A false alarm can turn a packet to a router whose own route leads back. This is the way on that the packet
// had from there at `time`, if it was then dropped for its trail.
LinkPath way_out_of_trap(const Timeline& timeline, const Packet& packet, Duration time) {
  const auto& hops = packet.journey.hops;
  if (hops.empty() || hops.back().visit.drop != raw(PacketDrop::kTrail)) return {};
  Snapshot ahead = timeline.snapshot_at(time);
  for (const Hop& hop : hops) {
    if (hop.forwards()) ahead.links[hop.link].failed = true;
  }
  return DefaultRoutes(ahead, hops.back().router).route_to(packet.plan.destination);
}

// While links only fail, or only return, a route that meets none of them at the start or the end never did.
// So the hundreds of changes of a host's fault take two searches, and not two each.
bool go_one_way(const Event& one, const Event& other) {
  using enum EventKind;
  constexpr std::array kOneWay{kCrash, kRestart, kPause, kResume, kPartition, kHeal};
  return one.kind == other.kind && std::ranges::count(kOneWay, one.kind) > 0;
}

}  // namespace

bool Excuses::cannot_be_judged(const Packet& packet, const QuietWindow& window) {
  if (packet.plan.traced) return false;
  const Duration landed = packet.sent + kUntracedFlight;
  const auto is_in_reach = [&](LinkEnd end) { return may_cross(packet, end); };
  return (window.ends_with_event && landed >= window.to) ||
         (lacks_room(packet) && evidence_.link_loads.count_full(packet.sent, landed, is_in_reach) > 0);
}

// A router or link that had room before passes one packet in `factor`. Full links in a row each take their
// share.
double Excuses::share_due_in_overload(const Packet& packet, double factor) {
  const auto is_on_its_way = [&](LinkEnd end) {
    const DefaultRoutes& routes = routes_from(packet.plan.source, packet.sent);
    return routes.leaves_by(packet.plan.destination, end);
  };
  const auto full =
      evidence_.link_loads.count_full(packet.sent, packet.sent + kUntracedFlight, is_on_its_way);
  return 1 / std::pow(factor, std::max<std::size_t>(full, 1));
}

bool Excuses::may_cross(const Packet& packet, LinkEnd end) {
  const Timeline& timeline = evidence_.timeline;
  const RouterIndex from = router_at(evidence_.topology, end);
  const RouterIndex to = router_at(evidence_.topology, end.far());
  const DefaultRoutes& routes = routes_from(packet.plan.source, packet.sent);
  const LinkPath route = routes.route_to(packet.plan.destination);
  if (!can_be_left(timeline, evidence_.topology, packet, route))
    return routes.leaves_by(packet.plan.destination, end);

  if (sides_.size() == kMostRoutesKept) sides_.clear();
  const auto [sides, is_new] = sides_.try_emplace({timeline.epoch_at(packet.sent), end});
  if (is_new) {
    const Snapshot network = timeline.snapshot_at(packet.sent);
    sides->second = {reached_without(network, from, to), reached_without(network, to, from)};
  }
  return sides->second[0][packet.plan.source] && sides->second[1][packet.plan.destination];
}

// The scenario says so, or the pair has no way but over an impaired link, whose rate may be what limits it.
bool Excuses::lacks_room(const Packet& packet, const Hop* at) const {
  const std::optional<CapacitySettings>& capacity = evidence_.run.scenario.capacity;
  if (capacity && !capacity->room) return true;
  const Timeline& timeline = evidence_.timeline;
  return !timeline.reach_at(packet.sent).healthy->joins(packet.pair()) &&
         (!at || timeline.link_at(at->link, at->time).impaired);
}

// A full link that the packet got across can have made it late, but not have lost it on another link.
bool Excuses::was_lost_to_a_full_link(const Packet& packet, const Loss& loss) const {
  const auto was_full = [&](const Hop& hop) {
    return (loss.link == kNoLink || loss.link == hop.link) &&
           evidence_.link_loads.was_full(hop, hop.time - kClockDoubt, hop.time + kClockDoubt) &&
           lacks_room(packet, &hop);
  };
  return std::ranges::any_of(packet.journey.hops, was_full);
}

// kUntracedFlight leaves out the fibre's own delay, on the default route or the second path beside it.
bool Excuses::may_have_been_on_a_long_path(const Packet& packet, const QuietWindow& window) {
  if (!window.ends_with_event || packet.sent + kLongestTransit < window.to) return false;
  const Timeline& timeline = evidence_.timeline;
  const auto is_caught_on = [&](const LinkPath& path) {
    Duration landed = packet.sent + kUntracedFlight;
    return std::ranges::any_of(path, [&](LinkIndex link) {
      landed += evidence_.topology.links()[link].delay + timeline.link_at(link, packet.sent).extra_delay;
      return timeline.last_change_of(link, landed) != timeline.last_change_of(link, packet.sent);
    });
  };
  const LinkPath route = routes_from(packet.plan.source, packet.sent).route_to(packet.plan.destination);
  if (is_caught_on(route)) return true;
  if (!can_be_left(timeline, evidence_.topology, packet, route)) return false;
  Snapshot rest = timeline.snapshot_at(packet.sent);
  for (const LinkIndex link : route) rest.links[link].failed = true;
  return is_caught_on(DefaultRoutes(rest, packet.plan.source).route_to(packet.plan.destination));
}

bool Excuses::covers(const Packet& packet, const Loss& loss, const QuietWindow& window) {
  if (!packet.plan.traced) return may_have_been_on_a_long_path(packet, window);
  if (was_lost_to_a_full_link(packet, loss) || was_overtaken_by_overload(evidence_.timeline, loss))
    return true;
  const Timeline& timeline = evidence_.timeline;
  const std::size_t end = timeline.epoch_at(loss.at + kClockDoubt);
  for (std::size_t first = timeline.epoch_at(window.from); first < end;) {
    std::size_t next = first + 1;
    while (next < end && go_one_way(timeline.changes()[first].event, timeline.changes()[next].event)) ++next;
    if (were_in_the_way(std::span(timeline.changes()).subspan(first, next - first), packet)) return true;
    first = next;
  }
  return false;
}

// The changes touched the links that the packet took or was to take, or an old or new route onward from a
// router that had it.
bool Excuses::were_in_the_way(std::span<const Change> changes, const Packet& packet) {
  std::vector<bool> is_touched(evidence_.topology.links().size());
  bool touch_links = false;
  for (const Change& change : changes) {
    if (change.links.empty() &&
        (change.event.kind == EventKind::kOverload || change.event.router == packet.plan.source))
      return true;
    for (const LinkIndex link : change.links) touch_links = is_touched[link] = true;
  }
  if (!touch_links) return false;
  const auto meets_them = [&](const LinkPath& path) {
    return std::ranges::any_of(path, [&](LinkIndex link) { return is_touched[link]; });
  };
  std::vector<RouterIndex> visited{packet.plan.source};
  LinkPath taken;
  for (const Hop& hop : packet.journey.hops) {
    visited.push_back(hop.router);
    if (hop.forwards()) taken.push_back(hop.link);
  }
  for (const Hop& hop : packet.journey.withdrawn) taken.push_back(hop.link);
  const StampedPath stamped = stamped_path(evidence_.topology, packet);
  if (meets_them(taken) || meets_them(stamped.links)) return true;

  for (const Duration time : {changes.front().event.at - 1ns, changes.back().event.at}) {
    for (const RouterIndex from : visited) {
      const DefaultRoutes& routes = routes_from(from, time);
      const auto crosses = [&](RouterIndex to) { return meets_them(routes.route_to(to)); };
      if (std::ranges::any_of(stamped.waypoints, crosses)) return true;
    }
  }
  return meets_them(way_out_of_trap(evidence_.timeline, packet, changes.front().event.at - 1ns));
}

const DefaultRoutes& Excuses::routes_from(RouterIndex router, Duration time) {
  const std::pair key(evidence_.timeline.epoch_at(time), router);
  if (const auto known = routes_.find(key); known != routes_.end()) return known->second;
  if (routes_.size() == kMostRoutesKept) routes_.clear();
  return routes_.try_emplace(key, evidence_.timeline.snapshot_at(time), router).first->second;
}

}  // namespace plantain
