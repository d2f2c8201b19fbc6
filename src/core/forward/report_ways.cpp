#include "core/forward/report_ways.hpp"

#include <algorithm>
#include <queue>

namespace plantain {
namespace {

// Bounds a worker's time in any network. An alternate path that lies further out is no quicker than the
// timers.
constexpr std::size_t kMostRoutersSearched = 512;

using Parents = absl::btree_map<NodeIndex, EdgeIndex>;

ReportWay way_ending_in(EdgeIndex last, const Parents& parents, const GraphShape& shape) {
  ReportWay way{.last_link = shape.near_end(last)};
  for (EdgeIndex edge = last; edge != kNoEdge; edge = parents.at(shape.edges()[edge].from))
    way.ports.push_back(raw(shape.edges()[edge].port));
  std::ranges::reverse(way.ports);
  return way;
}

// What lies in the link's trench has probably failed with it.
Cost shared_risk(EdgeIndex link, EdgeIndex edge, const GraphShape& shape) {
  const std::span<const LabelIndex> of_link = shape.risk_groups().of(link);
  const auto is_shared = [&](LabelIndex group) { return std::ranges::binary_search(of_link, group); };
  return kLossyPenalty * std::ranges::count_if(shape.risk_groups().of(edge), is_shared);
}

// Dijkstra's search, which never passes through the far end and so reaches it by each of its links in turn.
std::vector<ReportWay> search_round(EdgeIndex link, const Graph& graph) {
  const GraphShape& shape = *graph.shape;
  const Edge& ends = shape.edges()[link];
  const std::size_t wanted =
      std::min<std::size_t>(ReportWays::kMostWays, shape.end_edge(ends.to) - shape.first_edge(ends.to) - 1);
  using Step = std::pair<Cost, EdgeIndex>;
  std::priority_queue<Step, std::vector<Step>, std::greater<>> open;
  Parents parents;
  const auto enter = [&](NodeIndex node, Step step) {
    if (parents.size() >= kMostRoutersSearched || !parents.try_emplace(node, step.second).second) return;
    for (EdgeIndex edge = shape.first_edge(node); edge < shape.end_edge(node); ++edge) {
      if (edge != link && graph.costs[edge] < kSuspectPenalty)
        open.emplace(step.first + graph.costs[edge] + shared_risk(link, edge, shape), edge);
    }
  };

  std::vector<ReportWay> ways;
  for (enter(ends.from, {0, kNoEdge}); !open.empty() && ways.size() < wanted;) {
    const Step step = open.top();
    open.pop();
    if (const NodeIndex node = shape.edges()[step.second].to; node != ends.to) {
      enter(node, step);
    } else if (ReportWay way = way_ending_in(step.second, parents, shape); way.ports.size() <= kMaxHops) {
      ways.push_back(std::move(way));
    }
  }
  return ways;
}

}  // namespace

const std::vector<ReportWay>& ReportWays::round(Address link, const GraphPtr& graph) {
  forget_unless_of(graph);
  graph_ = graph;
  const auto [entry, is_new] = ways_.try_emplace(link.port);
  const EdgeIndex edge = graph->shape->edge_at(link);
  if (is_new && edge != kNoEdge) entry->second = search_round(edge, *graph);
  return entry->second;
}

void ReportWays::forget_unless_of(const GraphPtr& graph) {
  if (!graph_ || graph_ == graph) return;
  graph_ = nullptr;
  ways_.clear();
}

ReportWay way_back(TrailView trail, const GraphShape& shape) {
  ReportWay way;
  for (std::size_t hop = trail.hops(); hop-- > 0;) {
    const EdgeIndex edge = shape.edge_at(trail[hop]);
    if (edge == kNoEdge) return {};
    way.last_link = shape.far_end(edge);
    way.ports.push_back(raw(way.last_link.port));
  }
  return way;
}

}  // namespace plantain
