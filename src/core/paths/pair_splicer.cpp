#include "core/paths/pair_splicer.hpp"

#include <algorithm>

#include "core/forward/path_table.hpp"

namespace plantain {
namespace {

// Each turning holds a tree, so these bound the memory.
constexpr std::size_t kMaxPairs = 4;
constexpr std::size_t kMaxTurnings = 8;  // Of one path.

}  // namespace

void PairSplicer::learn(const EdgePair& pair) {
  if (pairs_.size() == kMaxPairs) pairs_.pop_front();
  pairs_.push_back({turnings_of(pair[0]), turnings_of(pair[1])});
}

std::optional<EdgePair> PairSplicer::pair_to(NodeIndex egress) {
  std::optional<EdgePair> best;
  Cost best_cost = kUnusable;
  for (const auto& [first, second] : pairs_) {
    const std::vector<Candidate> seconds = candidates(second, egress);
    for (const Candidate& a : candidates(first, egress)) {
      for (const Candidate& b : seconds) {
        if (a.cost + b.cost >= best_cost || share_link(*graph_.shape, a.path, b.path)) continue;
        best = {a.path, b.path};
        best_cost = a.cost + b.cost;
      }
    }
  }
  return best;
}

// A path may turn wherever no stretch is under way. If that is often, some are taken, evenly spaced.
PairSplicer::Turnings PairSplicer::turnings_of(const EdgePath& path) {
  const std::vector<Edge>& edges = graph_.shape->edges();
  std::vector<std::size_t> hops;
  for (std::size_t hop = path.size(); hop-- > 0;) {
    const Edge& edge = edges[path[hop]];
    if (graph_.modes[edge.from] != Mode::kLegacy || graph_.modes[edge.to] != Mode::kLegacy)
      hops.push_back(hop);
  }
  Turnings turnings;
  const std::size_t count = std::min(hops.size(), kMaxTurnings);
  for (std::size_t index = 0; index < count; ++index) {
    const std::size_t hop = hops[index * hops.size() / count];
    turnings.push_back({{path.begin(), path.begin() + hop + 1}, RouteTree(graph_, edges[path[hop]].to)});
    work_ += graph_.shape->node_count();
  }
  return turnings;
}

// From each turning to each neighbour of the egress, since a stretch may be left by any link.
std::vector<PairSplicer::Candidate> PairSplicer::candidates(const Turnings& turnings, NodeIndex egress) {
  const GraphShape& shape = *graph_.shape;
  std::vector<Candidate> found;
  for (const Turning& turning : turnings) {
    for (EdgeIndex out = shape.first_edge(egress); out < shape.end_edge(egress); ++out) {
      const Edge& edge = shape.edges()[out];
      if (!is_clean(turning.tree[edge.to].distance | graph_.costs[edge.reverse])) continue;
      const std::vector<EdgeIndex> route = turning.tree.route_to(shape, edge.to);
      EdgePath path = turning.lead;
      path.insert(path.end(), route.begin(), route.end());
      path.push_back(edge.reverse);
      work_ += path.size();
      if (path.size() <= kMaxHops && !repeats_router(path)) found.push_back({clean_cost(graph_, path), path});
    }
  }
  return found;
}

bool PairSplicer::repeats_router(const EdgePath& path) const {
  std::vector<NodeIndex> routers{source_};
  for (const EdgeIndex edge : path) routers.push_back(graph_.shape->edges()[edge].to);
  std::sort(routers.begin(), routers.end());
  return std::adjacent_find(routers.begin(), routers.end()) != routers.end();
}

}  // namespace plantain
