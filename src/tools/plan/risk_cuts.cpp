#include "tools/plan/risk_cuts.hpp"

#include <algorithm>
#include <functional>

#include "common/base/parallel.hpp"

namespace plantain {
namespace {

constexpr std::size_t kMostPairsNamed = 100;

// The connected pieces of a network.
struct Pieces {
  Pieces(const GraphShape& shape, std::span<const EdgeIndex> without) : of_node(shape.node_count(), kNone) {
    for (std::size_t first = 0; first < of_node.size(); ++first) {
      if (of_node[first] != kNone) continue;
      of_node[first] = members.size();
      std::vector<NodeIndex>& piece = members.emplace_back(1, first);
      for (std::size_t next = 0; next < piece.size(); ++next) {
        for (EdgeIndex edge = shape.first_edge(piece[next]); edge < shape.end_edge(piece[next]); ++edge) {
          const NodeIndex to = shape.edges()[edge].to;
          if (of_node[to] != kNone || std::ranges::binary_search(without, edge)) continue;
          of_node[to] = of_node[first];
          piece.push_back(to);
        }
      }
    }
  }

  const std::vector<NodeIndex>& with(NodeIndex node) const { return members[of_node[node]]; }

  static constexpr std::size_t kNone = SIZE_MAX;
  std::vector<std::size_t> of_node;
  std::vector<std::vector<NodeIndex>> members;
};

RiskCut cut_of(LabelIndex group, const GraphShape& shape, const Pieces& before,
               const TrafficMatrix& traffic) {
  const Pieces after(shape, shape.risk_groups().edges_with(group));
  RiskCut cut{shape.risk_groups().name_of(group)};
  if (after.members.size() == before.members.size()) return cut;
  const auto lose = [&](NodeIndex from, NodeIndex to) {
    cut.lost += {1, traffic.share(from, to)};
    if (cut.first_pairs.size() < kMostPairsNamed) cut.first_pairs.emplace_back(from, to);
  };
  for (const std::vector<NodeIndex>& piece : after.members) {
    const std::vector<NodeIndex>& whole = before.with(piece.front());
    const std::vector<NodeIndex>& mainland =
        after.with(std::ranges::max(whole, {}, [&](NodeIndex node) { return after.with(node).size(); }));
    if (&piece == &mainland) continue;
    std::ranges::sort(cut.islands.emplace_back(piece));
    for (const NodeIndex inside : cut.islands.back()) {
      for (const NodeIndex other : whole) {
        if (&after.with(other) != &piece) lose(inside, other);
        if (&after.with(other) == &mainland) lose(other, inside);
      }
    }
  }
  return cut;
}

}  // namespace

std::vector<RiskCut> find_risk_cuts(const Graph& graph, const TrafficMatrix& traffic) {
  const GraphShape& shape = *graph.shape;
  if (shape.risk_groups().empty()) return {};
  const Pieces before(shape, {});
  std::vector<RiskCut> cuts(shape.risk_groups().size());
  in_parallel(usable_cores(), cuts.size(),
              [&](unsigned, std::size_t group) { cuts[group] = cut_of(group, shape, before, traffic); });
  std::erase_if(cuts, [](const RiskCut& cut) { return cut.islands.empty(); });
  std::ranges::stable_sort(cuts, std::greater(),
                           [](const RiskCut& cut) { return std::pair(cut.lost.traffic, cut.lost.pairs); });
  return cuts;
}

}  // namespace plantain
