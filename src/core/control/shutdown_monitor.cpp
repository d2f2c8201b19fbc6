#include "core/control/shutdown_monitor.hpp"

#include <algorithm>
#include <utility>

#include "core/forward/prefix_table.hpp"

namespace plantain {
namespace {

// Beyond Timers::settling(), for routers that are slow to take their turn.
constexpr Duration kDrainMargin = 200ms;
// A router knows no delays but its own links', so only packets tell it of sources that are far away.
constexpr Duration kQuietTime = 100ms;
constexpr Duration kLongestWaitForSources = 1s;

// Traffic whose only other way is drained or lossy stays however long the router waits, and then needs time
// to recover. Traffic with no other way at all loses nothing by a wait.
bool has_poor_bypass(RouterId router, Graph graph) {
  const GraphShape& shape = *graph.shape;
  const NodeIndex self = shape.node_of(router).value();
  std::vector<NodeIndex> neighbors;
  for (EdgeIndex out = shape.first_edge(self); out < shape.end_edge(self); ++out) {
    if (graph.costs[out] != kUnusable) neighbors.push_back(shape.edges()[out].to);
    graph.costs.set(out, kUnusable);
  }
  return std::ranges::any_of(neighbors, [&](NodeIndex from) {
    const RouteTree tree(graph, from);
    return std::ranges::any_of(neighbors, [&](NodeIndex to) {
      return tree[to].distance != kUnusable && tree[to].distance >= kDrainedPenalty;
    });
  });
}

// By a sample, if there are thousands. They are a last resort by now, so any other owner is chosen.
bool has_other_owners(const ControlPlane& plane) {
  constexpr std::uint16_t kSampledParts = 128;
  const std::shared_ptr<const ForwardingTable> table = plane.table();
  const auto has_another = [&](const IpPrefix& prefix) {
    const RouterId egress = table->prefixes->egress_for(prefix.address, *table->routes);
    return egress != table->self && egress != RouterId::kNone;
  };
  bool found = false;
  plane.for_each_advert([&](const Advert& advert) {
    const auto [origin, part] = advert.key();
    if (!found && origin == table->self && (part < kSampledParts || part % kSampledParts == 0))
      found = std::ranges::any_of(advert.content().prefixes, has_another);
  });
  return found;
}

}  // namespace

ShutdownMonitor::ShutdownMonitor(const Timers& timers, Instant now)
    : begun_(now),
      next_look_(now + timers.settling() + kDrainMargin - kQuietTime),
      last_look_(next_look_ + kQuietTime + kLongestWaitForSources) {}

bool ShutdownMonitor::may_go(const ControlPlane& plane, const ForwardCounters& counters, Instant now) {
  next_look_ = std::min(now + kQuietTime, last_look_);
  if (!carried_) counts_deliveries_ = has_other_owners(plane);
  const std::uint64_t carried =
      counters.passed_on.value() + (counts_deliveries_ ? counters.ports[0].packets_out.value() : 0);
  const std::optional<std::uint64_t> before = std::exchange(carried_, carried);
  return before && (before == carried || now >= last_look_ ||
                    has_poor_bypass(plane.settings().id, plane.installed_graph()));
}

}  // namespace plantain
