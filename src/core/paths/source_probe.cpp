#include "core/paths/source_probe.hpp"

#include <algorithm>
#include <set>

namespace plantain {
namespace {

// Far more than an obstacle has, and few enough that the trees cost less than the search they may save.
constexpr std::size_t kMaxSteps = 128;

}  // namespace

SourceProbe::Findings SourceProbe::explore(std::span<const EdgeIndex> bans) {
  const GraphShape& shape = *graph_.shape;
  Blockade found{{}, std::vector<bool>(shape.node_count(), true)};
  std::set<Step> seen;
  std::vector<Step> steps;
  std::vector<EdgeIndex> refused;
  const auto go_on = [&](NodeIndex node, NodeIndex came_from, NodeIndex stretch_start) {
    found.shuts_out[node] = false;
    for (EdgeIndex edge = shape.first_edge(node); edge < shape.end_edge(node); ++edge) {
      const NodeIndex to = shape.edges()[edge].to;
      if (to == came_from || to == source_) continue;
      const std::optional<Step> step = step_over(edge, stretch_start);
      if (!step) refused.push_back(edge);
      if (!step || !seen.insert(*step).second) continue;
      if (std::find(bans.begin(), bans.end(), edge) != bans.end()) {
        found.bans.push_back(edge);
      } else {
        steps.push_back(*step);
      }
    }
  };
  go_on(source_, source_, source_);
  for (std::size_t next = 0; next < steps.size() && steps.size() <= kMaxSteps; ++next) {
    const Edge& edge = shape.edges()[steps[next].edge];
    go_on(edge.to, edge.from, steps[next].stretch_start);
  }
  if (steps.size() <= kMaxSteps) return {std::move(found)};
  for (const Step& step : steps) std::erase(refused, step.edge);
  return {.refused = std::move(refused)};
}

std::optional<SourceProbe::Step> SourceProbe::step_over(EdgeIndex edge, NodeIndex stretch_start) {
  ++work_;
  if (!is_clean(graph_.costs[edge])) return std::nullopt;
  const NodeIndex from = graph_.shape->edges()[edge].from;
  const NodeIndex to = graph_.shape->edges()[edge].to;
  if (from == source_ || graph_.modes[from] != Mode::kLegacy || graph_.modes[to] != Mode::kLegacy)
    return Step{edge, to};
  const auto [tree, is_new] = trees_.try_emplace(stretch_start, graph_, stretch_start);
  if (is_new) work_ += graph_.shape->node_count();
  if (tree->second[to].parent != edge) return std::nullopt;
  return Step{edge, stretch_start};
}

}  // namespace plantain
