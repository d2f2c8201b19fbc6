// Each of the two paths is searched alone, shunning the other's links. What is still wrong is a clash:
// a link in both, or two edges by which one path enters the same router. A right answer either avoids an edge
// of the clash, or takes it and so none of its rivals; trying both misses nothing. Two things keep the tree
// of choices small: a failure names the choices that caused it, and one that is not named is not
// reconsidered; and the search restarts now and then, taking first the edges that have led to failures. A
// choice does not depend on the egress, so a proof holds for every egress that all of its failed searches
// shut out.
#include "core/paths/pair_search.hpp"

#include <algorithm>
#include <set>

namespace plantain {
namespace {

constexpr std::size_t kFirstRestartSteps = 32;
constexpr std::size_t kMaxChoices = 1000;  // Bounds the recursion.

struct PathEdge {
  std::size_t side = 0;  // Which of the two paths.
  EdgeIndex edge = kNoEdge;
};

// The edges that it bans, by side.
using Choice = std::array<std::vector<EdgeIndex>, 2>;

bool contains(const std::vector<EdgeIndex>& edges, EdgeIndex edge) {
  return std::find(edges.begin(), edges.end(), edge) != edges.end();
}

class Brancher {
 public:
  Brancher(const Graph& graph, PathSearch& search, const RouteTree& tree, NodeIndex egress,
           std::uint64_t effort)
      : shape_(*graph.shape),
        search_(search),
        tree_(tree),
        egress_(egress),
        work_limit_(search.work() + effort) {}

  PairResult run() {
    for (std::size_t steps = kFirstRestartSteps;; steps *= 2) {
      steps_left_ = steps;
      Outcome outcome = solve({}, 0);
      if (outcome.status != PairStatus::kUndecided || steps_left_ != 0)
        return {outcome.status, answer_, std::move(outcome.impossible_for)};
    }
  }

 private:
  struct Outcome {
    PairStatus status = PairStatus::kUndecided;
    std::set<std::size_t> causes;  // If impossible: the indexes of the choices that make it so.
    std::vector<bool> impossible_for;
  };

  struct Record {
    std::size_t failures = 0;
    std::size_t clashes = 0;

    auto operator<=>(const Record&) const = default;
  };

  // `paths[stale]` breaks the newest choice.
  Outcome solve(EdgePair paths, std::size_t stale) {
    if (steps_left_ == 0 || choices_.size() == kMaxChoices || search_.work() > work_limit_) return {};
    --steps_left_;
    for (const std::size_t side : {stale, 1 - stale}) {
      SweepVerdict verdict = reroute(paths, side);
      if (!verdict.path)
        return {PairStatus::kImpossible, choices_behind(side, verdict.blockade.bans),
                std::move(verdict.blockade.shuts_out)};
      paths[side] = *std::move(verdict.path);
    }
    if (const std::optional<PathEdge> pivot = worst_clash(paths)) return branch(paths, *pivot);
    if (std::max(paths[0].size(), paths[1].size()) > kMaxHops) return {};
    answer_ = paths;
    return {PairStatus::kFound};
  }

  Outcome branch(const EdgePair& paths, PathEdge pivot) {
    Outcome both{PairStatus::kImpossible, {}, std::vector<bool>(shape_.node_count(), true)};
    for (const bool is_taken : {false, true}) {
      choices_.push_back(is_taken ? taking(pivot) : avoiding(pivot));
      Outcome outcome = solve(paths, is_taken ? 1 - pivot.side : pivot.side);
      choices_.pop_back();
      if (outcome.status != PairStatus::kImpossible || outcome.causes.erase(choices_.size()) == 0)
        return outcome;
      ++records_[pivot.edge].failures;
      both.causes.merge(outcome.causes);
      for (std::size_t node = 0; node < shape_.node_count(); ++node) {
        if (!outcome.impossible_for[node]) both.impossible_for[node] = false;
      }
    }
    return both;
  }

  static Choice avoiding(PathEdge pivot) {
    Choice choice;
    choice[pivot.side] = {pivot.edge};
    return choice;
  }

  // The path then has no other way out of the edge's first router or into its second, and has the link to
  // itself.
  Choice taking(PathEdge pivot) const {
    const Edge& taken = shape_.edges()[pivot.edge];
    Choice choice;
    choice[1 - pivot.side] = {pivot.edge, taken.reverse};
    std::vector<EdgeIndex>& rivals = choice[pivot.side] = {taken.reverse};
    for (EdgeIndex out = shape_.first_edge(taken.from); out < shape_.end_edge(taken.from); ++out)
      rivals.push_back(out);
    for (EdgeIndex out = shape_.first_edge(taken.to); out < shape_.end_edge(taken.to); ++out)
      rivals.push_back(shape_.edges()[out].reverse);
    std::erase(rivals, pivot.edge);
    return choice;
  }

  SweepVerdict reroute(const EdgePair& paths, std::size_t side) {
    std::vector<EdgeIndex> bans;
    for (const Choice& choice : choices_) bans.insert(bans.end(), choice[side].begin(), choice[side].end());
    std::vector<EdgeIndex> shunned;
    for (const EdgeIndex edge : paths[1 - side])
      shunned.insert(shunned.end(), {edge, shape_.edges()[edge].reverse});
    std::erase_if(shunned, [&](EdgeIndex edge) { return contains(bans, edge); });
    return search_.find_any(egress_, tree_, bans, std::move(shunned));
  }

  // The earliest that bans each edge, so that the search can go back further.
  std::set<std::size_t> choices_behind(std::size_t side, const std::vector<EdgeIndex>& bans) const {
    std::set<std::size_t> indexes;
    for (const EdgeIndex edge : bans) {
      const auto bans_it = [&](const Choice& choice) { return contains(choice[side], edge); };
      indexes.insert(std::find_if(choices_.begin(), choices_.end(), bans_it) - choices_.begin());
    }
    return indexes;
  }

  std::vector<PathEdge> clashing_edges(const EdgePair& paths) const {
    const std::vector<Edge>& edges = shape_.edges();
    std::vector<PathEdge> found;
    for (const EdgeIndex a : paths[0]) {
      for (const EdgeIndex b : paths[1]) {
        if (a == b || a == edges[b].reverse) found.push_back({0, a});
      }
    }
    for (const std::size_t side : {0, 1}) {
      for (const EdgeIndex a : paths[side]) {
        for (const EdgeIndex b : paths[side]) {
          if (a != b && edges[a].to == edges[b].to) found.push_back({side, a});
        }
      }
    }
    return found;
  }

  // Among edges that have failed equally, one that keeps clashing is likelier to be at the obstacle.
  std::optional<PathEdge> worst_clash(const EdgePair& paths) {
    const std::vector<PathEdge> found = clashing_edges(paths);
    if (found.empty()) return std::nullopt;
    for (const PathEdge& each : found) ++records_[each.edge].clashes;
    return *std::max_element(found.begin(), found.end(),
                             [this](PathEdge a, PathEdge b) { return records_[a.edge] < records_[b.edge]; });
  }

  const GraphShape& shape_;
  PathSearch& search_;
  const RouteTree& tree_;
  NodeIndex egress_;
  std::uint64_t work_limit_;
  std::size_t steps_left_ = 0;
  std::vector<Choice> choices_;
  std::unordered_map<EdgeIndex, Record> records_;
  EdgePair answer_;
};

}  // namespace

PairResult search_pair(const Graph& graph, PathSearch& search, const RouteTree& tree, NodeIndex egress,
                       std::uint64_t effort) {
  return Brancher(graph, search, tree, egress, effort).run();
}

}  // namespace plantain
