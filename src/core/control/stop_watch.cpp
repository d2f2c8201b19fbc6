#include "core/control/stop_watch.hpp"

#include <algorithm>
#include <utility>

namespace plantain {
namespace {

// Beyond Timers::settling(), for routers that are slow to take their turn.
constexpr Duration kDrainMargin = 200ms;
// A router knows no delays but its own links', so only packets tell it of sources that are far away.
constexpr Duration kQuietTime = 100ms;
constexpr Duration kLongestWaitForSources = 1s;

// If not, some traffic may stay however long the router waits.
bool is_bypassed(RouterId router, Graph graph) {
  const GraphShape& shape = *graph.shape;
  const NodeIndex self = shape.node_of(router).value();
  std::vector<NodeIndex> neighbors;
  for (EdgeIndex out = shape.first_edge(self); out < shape.end_edge(self); ++out) {
    if (graph.costs[out] != kUnusable) neighbors.push_back(shape.edges()[out].to);
    graph.costs.set(out, kUnusable);
  }
  // Each reaches the next, all the way round. A drained router has clean links in, but none out.
  for (std::size_t i = 0; i < neighbors.size(); ++i) {
    const RouteTree tree(graph, neighbors[i]);
    if (!is_clean(tree[neighbors[(i + 1) % neighbors.size()]].distance)) return false;
  }
  return true;
}

}  // namespace

StopWatch::StopWatch(const Timers& timers, Instant now)
    : next_look_(now + timers.settling() + kDrainMargin - kQuietTime),
      last_look_(next_look_ + kQuietTime + kLongestWaitForSources) {}

bool StopWatch::may_go(const ControlPlane& plane, std::uint64_t passed_on, Instant now) {
  next_look_ = std::min(now + kQuietTime, last_look_);
  const std::optional<std::uint64_t> before = std::exchange(passed_on_, passed_on);
  return before && (before == passed_on || now >= last_look_ ||
                    !is_bypassed(plane.settings().id, plane.installed_graph()));
}

}  // namespace plantain
