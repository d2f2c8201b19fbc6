#include "tools/plan/census.hpp"

#include "common/base/parallel.hpp"
#include "core/paths/path_planner.hpp"

namespace plantain {
namespace {

Census census_from(const Graph& graph, NodeIndex source, const TrafficMatrix& traffic) {
  Census census;
  PathPlanner planner(graph, source, {.max_paths = 2});
  for (const NodeIndex egress : upgraded_routers(graph)) {
    if (egress == source) continue;
    const Tally pair{1, traffic.share(source, egress)};
    const PairStatus status = planner.plan(egress, kMostEffort).status;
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

Tally Census::upgraded() const {
  Tally all;
  for (const Tally& part : {spreading, no_disjoint_paths, impossible, undecided}) all += part;
  return all;
}

std::vector<NodeIndex> upgraded_routers(const Graph& graph) {
  std::vector<NodeIndex> routers;
  for (std::size_t node = 0; node < graph.modes.size(); ++node) {
    if (graph.modes[node] == Mode::kMultipath) routers.push_back(node);
  }
  return routers;
}

Census take_census(const Graph& graph, std::span<const NodeIndex> sources, const TrafficMatrix& traffic) {
  std::vector<Census> parts(sources.size());
  in_parallel(usable_cores(), sources.size(), [&](unsigned, std::size_t index) {
    parts[index] = census_from(graph, sources[index], traffic);
  });

  Census census;
  for (const Census& part : parts) {
    census.spreading += part.spreading;
    census.no_disjoint_paths += part.no_disjoint_paths;
    census.impossible += part.impossible;
    census.undecided += part.undecided;
    census.stuck.insert(census.stuck.end(), part.stuck.begin(), part.stuck.end());
  }
  return census;
}

}  // namespace plantain
