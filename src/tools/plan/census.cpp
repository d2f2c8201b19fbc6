#include "tools/plan/census.hpp"

#include <algorithm>
#include <map>
#include <set>

#include "common/base/parallel.hpp"
#include "core/paths/path_planner.hpp"
#include "tools/plan/obstacles.hpp"

namespace plantain {
namespace {

// No path between two routers of one mesh leaves it, and searches are quicker where they cannot.
Graph without_bridges(Graph graph, std::span<const RouterIndex> mesh) {
  for (EdgeIndex edge = 0; edge < graph.costs.size(); ++edge) {
    const Edge& ends = graph.shape->edges()[edge];
    if (mesh[ends.from] != mesh[ends.to]) graph.costs.set(edge, kUnusable);
  }
  return graph;
}

// Places in `sources`, grouped by their routers' neighbours over clean links. No stretch holds an upgraded
// router, so exchanging two of a group in a carriable path gives a carriable path.
std::vector<std::vector<std::size_t>> twins_among(const Graph& graph, std::span<const NodeIndex> sources) {
  const GraphShape& shape = *graph.shape;
  std::map<std::multiset<NodeIndex>, std::vector<std::size_t>> by_neighbours;
  for (std::size_t place = 0; place < sources.size(); ++place) {
    std::multiset<NodeIndex> neighbours;
    for (EdgeIndex edge = shape.first_edge(sources[place]); edge < shape.end_edge(sources[place]); ++edge) {
      if (is_clean(graph.costs[edge])) neighbours.insert(shape.edges()[edge].to);
    }
    by_neighbours[neighbours].push_back(place);
  }
  std::vector<std::vector<std::size_t>> groups;
  groups.reserve(by_neighbours.size());
  for (auto& [neighbours, places] : by_neighbours) groups.push_back(std::move(places));
  return groups;
}

// By node.
std::vector<PairStatus> search_from(const Graph& graph, NodeIndex source,
                                    std::span<const NodeIndex> egresses) {
  std::vector<PairStatus> statuses(graph.modes.size(), PairStatus::kFound);
  PathPlanner planner(graph, source, {.max_paths = 2});
  for (const NodeIndex egress : egresses) {
    if (egress != source) statuses[egress] = planner.plan(egress, kMostEffort, Separation::kNone).status;
  }
  if (statuses.size() <= kMaxHops) return statuses;
  // A second path that is too long for a packet needs another link. No upgrade shortens it.
  const Graph upgraded = all_upgraded(graph);
  std::optional<PathPlanner> unhindered;
  for (const NodeIndex egress : egresses) {
    if (statuses[egress] == PairStatus::kFound || statuses[egress] == PairStatus::kNoDisjointPaths) continue;
    if (!unhindered) unhindered.emplace(upgraded, source, PathSettings{.max_paths = 2});
    if (unhindered->plan(egress, kMostEffort, Separation::kNone).status != PairStatus::kFound)
      statuses[egress] = PairStatus::kNoDisjointPaths;
  }
  return statuses;
}

Census count_from(NodeIndex source, std::span<const NodeIndex> egresses, std::span<const PairStatus> statuses,
                  const TrafficMatrix& traffic) {
  Census census;
  for (const NodeIndex egress : egresses) {
    if (egress == source) continue;
    const PairTally pair{1, traffic.share(source, egress)};
    const PairStatus status = statuses[egress];
    if (status == PairStatus::kFound) {
      census.spreading += pair;
    } else if (status == PairStatus::kNoDisjointPaths) {
      census.no_disjoint_paths += pair;
    } else {
      (status == PairStatus::kImpossible ? census.impossible : census.undecided) += pair;
      census.stuck.push_back({source, egress, status});
    }
  }
  return census;
}

}  // namespace

Census& Census::operator+=(const Census& other) {
  spreading += other.spreading;
  no_disjoint_paths += other.no_disjoint_paths;
  impossible += other.impossible;
  undecided += other.undecided;
  stuck.insert(stuck.end(), other.stuck.begin(), other.stuck.end());
  return *this;
}

PairTally Census::upgraded() const {
  PairTally all;
  for (const PairTally& part : {spreading, no_disjoint_paths, impossible, undecided}) all += part;
  return all;
}

std::vector<NodeIndex> upgraded_routers(const Graph& graph) {
  std::vector<NodeIndex> routers;
  for (std::size_t node = 0; node < graph.modes.size(); ++node) {
    if (graph.modes[node] == Mode::kMultipath) routers.push_back(node);
  }
  return routers;
}

Census take_census(const Graph& graph, std::span<const NodeIndex> sources, std::span<const RouterIndex> mesh,
                   const TrafficMatrix& traffic) {
  const Graph meshed = without_bridges(graph, mesh);
  const std::vector<NodeIndex> egresses = upgraded_routers(graph);
  const auto twins = twins_among(graph, sources);
  std::vector<Census> parts(sources.size());
  in_parallel(usable_cores(), twins.size(), [&](unsigned, std::size_t group) {
    std::vector<PairStatus> statuses;
    NodeIndex last = 0;
    for (const std::size_t place : twins[group]) {
      const NodeIndex source = sources[place];
      // Where one search ran out, a twin's may not.
      if (statuses.empty() || std::ranges::count(statuses, PairStatus::kUndecided) > 0) {
        statuses = search_from(meshed, source, egresses);
      } else {
        std::swap(statuses[last], statuses[source]);
      }
      parts[place] = count_from(last = source, egresses, statuses, traffic);
    }
  });

  Census census;
  for (const Census& part : parts) census += part;
  return census;
}

}  // namespace plantain
