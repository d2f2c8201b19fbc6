#include "lab/scenario/event.hpp"

#include <algorithm>
#include <array>

namespace plantain {

std::string_view to_string(EventKind kind) {
  static constexpr std::array<std::string_view, kEventKindCount> kNames = {
      "link_down", "link_cut", "link_up",   "cost", "impair", "crash",    "restart", "drain",  "undrain",
      "pause",     "resume",   "partition", "heal", "stop",   "overload", "stall",   "starve", "shrink"};
  return kNames[raw(kind)];
}

void sort_by_time(std::vector<Event>& events) {
  std::stable_sort(events.begin(), events.end(), [](const Event& a, const Event& b) { return a.at < b.at; });
}

LinkEnd end_at(const Topology& topology, LinkIndex link, RouterIndex router) {
  return {link, topology.links()[link].a == router ? 0U : 1U};
}

RouterIndex router_at(const Topology& topology, LinkEnd end) {
  const TopologyLink& link = topology.links()[end.link];
  return end.side == 0 ? link.a : link.b;
}

PortNumber port_at(const Topology& topology, LinkEnd end) {
  return topology.links()[end.link].port_at(router_at(topology, end));
}

}  // namespace plantain
