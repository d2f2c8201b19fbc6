#include "core/paths/pair_splicer.hpp"

#include <algorithm>

#include "core/forward/path_table.hpp"
#include "core/routing/node_queue.hpp"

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
  std::vector<bool> taken(graph_.costs.size());
  const auto is_taken = [&](EdgeIndex edge) -> bool { return taken[edge]; };
  const auto mark_links = [&](EdgeSpan path, bool mark) {
    for (const EdgeIndex edge : path) taken[edge] = taken[graph_.shape->edges()[edge].reverse] = mark;
  };
  for (const auto& [first, second] : pairs_) {
    std::vector<Candidate> seconds = candidates(second, egress);
    for (Candidate& a : candidates(first, egress)) {
      if (seconds.empty() || a.cost + seconds.front().cost >= best_cost) break;
      if (path_of(a).empty()) continue;
      mark_links(*a.path, true);
      for (Candidate& b : seconds) {
        if (a.cost + b.cost >= best_cost) break;
        const EdgePath& path = path_of(b);
        if (path.empty() || std::any_of(path.begin(), path.end(), is_taken)) continue;
        best = {*a.path, path};
        best_cost = a.cost + b.cost;
      }
      mark_links(*a.path, false);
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
    const EdgePath lead(path.begin(), path.begin() + hop + 1);
    turnings.push_back({lead, clean_cost(graph_, lead), RouteTree(graph_, edges[path[hop]].to)});
    work_ += graph_.shape->node_count();
  }
  return turnings;
}

// Cheapest first.
std::vector<PairSplicer::Candidate> PairSplicer::candidates(const Turnings& turnings, NodeIndex egress) {
  const GraphShape& shape = *graph_.shape;
  std::vector<Candidate> found;
  for (const Turning& turning : turnings) {
    for (EdgeIndex out = shape.first_edge(egress); out < shape.end_edge(egress); ++out) {
      const Edge& edge = shape.edges()[out];
      const Cost rest = add_costs(turning.tree[edge.to].distance, graph_.costs[edge.reverse]);
      if (is_clean(rest)) found.push_back({turning.lead_cost + rest, &turning, edge.reverse});
    }
  }
  work_ += found.size();
  std::stable_sort(found.begin(), found.end(),
                   [](const Candidate& a, const Candidate& b) { return a.cost < b.cost; });
  return found;
}

const EdgePath& PairSplicer::path_of(Candidate& candidate) {
  if (candidate.path) return *candidate.path;
  const GraphShape& shape = *graph_.shape;
  const std::vector<EdgeIndex> route =
      candidate.turning->tree.route_to(shape, shape.edges()[candidate.last_edge].from);
  EdgePath& path = candidate.path.emplace(candidate.turning->lead);
  path.insert(path.end(), route.begin(), route.end());
  path.push_back(candidate.last_edge);
  work_ += path.size();
  if (path.size() > kMaxHops || repeats_router(path)) path.clear();
  return path;
}

bool PairSplicer::repeats_router(const EdgePath& path) const {
  std::vector<NodeIndex> routers{source_};
  for (const EdgeIndex edge : path) routers.push_back(graph_.shape->edges()[edge].to);
  std::sort(routers.begin(), routers.end());
  return std::adjacent_find(routers.begin(), routers.end()) != routers.end();
}

}  // namespace plantain
