#include "lab/scenario/network_state.hpp"

#include <algorithm>
#include <numeric>

namespace plantain {
namespace {

std::vector<LinkEnd> directions_into(const Topology& topology, const Event& stall) {
  if (stall.link) return {*stall.link, stall.link->far()};
  std::vector<LinkEnd> ends;
  const RouterIndex router = stall.router.value_or(0);
  for (const LinkIndex link : topology.links_of(router)) ends.push_back(end_at(topology, link, router).far());
  return ends;
}

}  // namespace

IpPrefix lab_prefix(RouterIndex router, IpFamily family) {
  const auto high = static_cast<std::uint8_t>(raw(router_id(router)) >> 8);
  const auto low = static_cast<std::uint8_t>(raw(router_id(router)));
  if (family == IpFamily::kV4) return {{family, {10, high, low}}, 24};
  return {{family, {0xfd, 0, 0, 0, high, low}}, 48};
}

NetworkState::NetworkState(const Scenario& scenario, double full_load_scale)
    : scenario_(&scenario), full_load_mbps_(capacities_of(scenario.topology)) {
  for (double& mbps : full_load_mbps_) mbps *= full_load_scale;
  if (scenario.capacity)
    load_ = scenario.capacity->shrinks() ? kHighestStartingLoad : scenario.capacity->load;
  for (const Mode mode : scenario.modes) routers_.push_back({.mode = mode});
  for (const TopologyLink& link : scenario.topology.links()) {
    links_.push_back({.cost = {link.cost_ab, link.cost_ba}});
  }
}

Effects NetworkState::apply(const Event& event) {
  if (event.kind == EventKind::kStall) return {.stalled = directions_into(scenario_->topology, event)};
  if (event.kind == EventKind::kShrink) return shrink(event.load);
  if (event.link) return apply_to_link(event, *event.link);
  if (event.router) return apply_to_router(event, *event.router);
  if (event.kind == EventKind::kPartition) return partition(event.routers);
  if (event.kind == EventKind::kHeal) return heal();
  if (event.kind == EventKind::kStarve) return starve(event);
  return {};
}

Effects NetworkState::apply_to_link(const Event& event, LinkEnd end) {
  LinkSituation& link = links_[end.link];
  const RouterIndex near = router_at(scenario_->topology, end);
  const RouterIndex far = router_at(scenario_->topology, end.far());
  switch (event.kind) {
    case EventKind::kLinkDown:
      link.down = true;
      break;
    case EventKind::kLinkCut:
      link.cut[end.side] = true;
      if (!event.one_way) link.cut[end.far().side] = true;
      break;
    case EventKind::kPartition:
    case EventKind::kHeal:
      link.partitioned = event.kind == EventKind::kPartition;
      break;
    case EventKind::kImpair:
      link.impairment = event.impairment;
      link.extra_delay = event.extra_delay;
      break;
    case EventKind::kLinkUp:
      link = {.partitioned = link.partitioned, .cost = link.cost, .drained = link.drained};
      break;
    case EventKind::kCost:
      link.cost[end.side] = event.cost;
      if (event.one_way) return {.reconfigured = {near}};
      link.cost[end.far().side] = event.cost_back.value_or(event.cost);
      return {.reconfigured = {near, far}};
    default:
      link.drained = event.kind == EventKind::kDrain;
      return {.reconfigured = {near, far}};
  }
  return {.links = {end.link}};
}

Effects NetworkState::apply_to_router(const Event& event, RouterIndex index) {
  RouterState& router = routers_[index];
  switch (event.kind) {
    case EventKind::kCrash:
    case EventKind::kStop:
      router.run = RunState::kStopped;
      break;
    case EventKind::kRestart:
      router.run = RunState::kRunning;
      router.mode = event.mode.value_or(router.mode);
      router.clock_offset = event.clock_offset;
      break;
    case EventKind::kPause:
      if (router.run == RunState::kRunning) router.run = RunState::kPaused;
      break;
    case EventKind::kResume:
      if (router.run == RunState::kPaused) router.run = RunState::kRunning;
      break;
    default:
      router.drained = event.kind == EventKind::kDrain;
      return {.reconfigured = {index}};
  }
  return {};
}

Effects NetworkState::partition(const std::vector<RouterIndex>& side) {
  std::vector<bool> inside(routers_.size());
  for (const RouterIndex router : side) inside[router] = true;
  Effects effects;
  for (LinkIndex index = 0; index < links_.size(); ++index) {
    const TopologyLink& link = scenario_->topology.links()[index];
    if (inside[link.a] == inside[link.b]) continue;
    links_[index].partitioned = true;
    effects.links.push_back(index);
  }
  return effects;
}

Effects NetworkState::heal() {
  Effects effects;
  for (LinkIndex index = 0; index < links_.size(); ++index) {
    if (std::exchange(links_[index].partitioned, false)) effects.links.push_back(index);
  }
  return effects;
}

Effects NetworkState::starve(const Event& event) {
  const std::pair cores(next_core_, event.stolen > 0 ? event.cores : 0);
  next_core_ += cores.second;
  Effects effects;
  for (const RouterIndex router : event.routers) {
    routers_[router].stolen = event.stolen;
    routers_[router].cores = cores;
    std::ranges::copy(scenario_->topology.links_of(router), std::back_inserter(effects.links));
  }
  std::ranges::sort(effects.links);
  effects.links.erase(std::unique(effects.links.begin(), effects.links.end()), effects.links.end());
  return effects;
}

Effects NetworkState::shrink(double load) {
  load_ = load;
  Effects effects{.links = std::vector<LinkIndex>(links_.size())};
  std::iota(effects.links.begin(), effects.links.end(), 0);
  return effects;
}

LinkConditions NetworkState::conditions(LinkEnd end) const {
  const LinkSituation& link = links_[end.link];
  const Duration data_delay = link.impairment.data_only ? link.extra_delay : 0s;
  const bool is_limited = scenario_->capacity || link.impairment.rate_mbps > 0;
  return {.delay = scenario_->topology.links()[end.link].delay + link.extra_delay - data_delay,
          .impairment = link.impairment,
          .cut = link.down || link.partitioned || link.cut[end.side],
          .carrier = !link.down,
          .data_delay = data_delay,
          .capacity_mbps = full_load_mbps_[end.link] / load_,
          .queue = is_limited ? scenario_->capacity.value_or(CapacitySettings{}).queue : 0s};
}

RouterSettings NetworkState::settings(RouterIndex index,
                                      const std::function<Endpoint(RouterIndex)>& address_of) const {
  const Topology& topology = scenario_->topology;
  const std::optional<CapacitySettings>& capacity = scenario_->capacity;
  RouterSettings settings{.id = router_id(index),
                          .name = topology.routers()[index].name,
                          .mode = routers_[index].mode,
                          .drained = routers_[index].drained,
                          .prefixes = {lab_prefix(index, IpFamily::kV4), lab_prefix(index, IpFamily::kV6)},
                          .timers = scenario_->timers,
                          .fast_reroute = scenario_->fast_reroute};
  settings.largest_packet = std::max(settings.largest_packet, scenario_->traffic.size.value_or(0));
  for (const LinkIndex link : topology.links_of(index)) {
    const LinkEnd end = end_at(topology, link, index);
    settings.ports.push_back(
        {.number = port_at(topology, end),
         .neighbor_address = address_of(router_at(topology, end.far())),
         .neighbor_port = port_at(topology, end.far()),
         .cost = links_[link].cost[end.side],
         .mtu = scenario_->mtu,
         .drained = links_[link].drained,
         .capacity_mbps = capacity && capacity->known ? full_load_mbps_[link] / capacity->load : 0,
         .neighbor_id = router_id(router_at(topology, end.far())),
         .tags = topology.links()[link].tags,
         .risk_groups = topology.links()[link].risk_groups});
  }
  return settings;
}

}  // namespace plantain
