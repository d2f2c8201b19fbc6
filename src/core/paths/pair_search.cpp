// Each of the two paths is searched alone, shunning the other's links. What is still wrong is a clash:
// a link in both, or two edges by which one path enters the same router. A right answer avoids one half
// of every clash, so banning each half in turn misses nothing. Two things keep the tree of bans small:
// a failure names the bans that caused it, and a ban that is not named is not reconsidered; and the
// search restarts now and then, taking first the clashes that have led to failures. A clash does not depend
// on the egress, so a proof holds for every egress that all of its failed searches shut out.
#include "core/paths/pair_search.hpp"

#include <algorithm>
#include <set>

namespace plantain {
namespace {

constexpr std::size_t kFirstRestartSteps = 32;
constexpr std::size_t kMaxBans = 1000;  // Bounds the recursion.

struct Ban {
  std::size_t side = 0;  // Which of the two paths.
  EdgeIndex edge = kNoEdge;
};

using Clash = std::array<Ban, 2>;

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
    std::set<std::size_t> causes;  // If impossible: the indexes of the bans that make it so.
    std::vector<bool> impossible_for;
  };

  // `paths[stale]` breaks the newest ban.
  Outcome solve(EdgePair paths, std::size_t stale) {
    if (steps_left_ == 0 || bans_.size() == kMaxBans || search_.work() > work_limit_) return {};
    --steps_left_;
    for (const std::size_t side : {stale, 1 - stale}) {
      PathSearch::Verdict verdict = reroute(paths, side);
      if (!verdict.path)
        return {PairStatus::kImpossible, indexes_of_bans(side, verdict.blockade.bans),
                std::move(verdict.blockade.shuts_out)};
      paths[side] = *std::move(verdict.path);
    }
    if (const std::optional<Clash> clash = worst_clash(paths)) return branch(paths, *clash);
    if (std::max(paths[0].size(), paths[1].size()) > kMaxHops) return {};
    answer_ = paths;
    return {PairStatus::kFound};
  }

  Outcome branch(const EdgePair& paths, const Clash& clash) {
    Outcome both{PairStatus::kImpossible, {}, std::vector<bool>(shape_.node_count(), true)};
    for (const Ban& ban : clash) {
      bans_.push_back(ban);
      Outcome outcome = solve(paths, ban.side);
      bans_.pop_back();
      if (outcome.status != PairStatus::kImpossible || outcome.causes.erase(bans_.size()) == 0)
        return outcome;
      ++failures_[ban.edge];
      both.causes.merge(outcome.causes);
      for (std::size_t node = 0; node < shape_.node_count(); ++node) {
        if (!outcome.impossible_for[node]) both.impossible_for[node] = false;
      }
    }
    return both;
  }

  // Shuns the other path's links, but for those that a failed search names.
  PathSearch::Verdict reroute(const EdgePair& paths, std::size_t side) {
    std::vector<EdgeIndex> shunned;
    for (const EdgeIndex edge : paths[1 - side])
      shunned.insert(shunned.end(), {edge, shape_.edges()[edge].reverse});
    for (;;) {
      for (const EdgeIndex edge : shunned) search_.ban(edge);
      for (const Ban& ban : bans_) {
        if (ban.side == side) search_.ban(ban.edge);
      }
      PathSearch::Verdict verdict = search_.find_any(egress_, tree_);
      search_.clear_penalties();
      const auto is_in_the_way = [&](EdgeIndex edge) { return contains(verdict.blockade.bans, edge); };
      if (std::erase_if(shunned, is_in_the_way) == 0) return verdict;
    }
  }

  std::set<std::size_t> indexes_of_bans(std::size_t side, const std::vector<EdgeIndex>& edges) const {
    std::set<std::size_t> indexes;
    for (std::size_t index = 0; index < bans_.size(); ++index) {
      if (bans_[index].side == side && contains(edges, bans_[index].edge)) indexes.insert(index);
    }
    return indexes;
  }

  std::vector<Clash> clashes(const EdgePair& paths) const {
    const std::vector<Edge>& edges = shape_.edges();
    std::vector<Clash> found;
    for (const EdgeIndex a : paths[0]) {
      for (const EdgeIndex b : paths[1]) {
        if (a == b || a == edges[b].reverse) found.push_back({{{0, a}, {1, b}}});
      }
    }
    for (const std::size_t side : {0, 1}) {
      for (const EdgeIndex a : paths[side]) {
        for (const EdgeIndex b : paths[side]) {
          if (a < b && edges[a].to == edges[b].to) found.push_back({{{side, a}, {side, b}}});
        }
      }
    }
    return found;
  }

  std::optional<Clash> worst_clash(const EdgePair& paths) {
    std::optional<Clash> worst;
    std::size_t most_failures = 0;
    for (const Clash& clash : clashes(paths)) {
      const std::size_t failures = failures_[clash[0].edge] + failures_[clash[1].edge];
      if (worst && failures <= most_failures) continue;
      worst = clash;
      most_failures = failures;
    }
    return worst;
  }

  const GraphShape& shape_;
  PathSearch& search_;
  const RouteTree& tree_;
  NodeIndex egress_;
  std::uint64_t work_limit_;
  std::size_t steps_left_ = 0;
  std::vector<Ban> bans_;
  std::unordered_map<EdgeIndex, std::size_t> failures_;
  EdgePair answer_;
};

}  // namespace

PairResult search_pair(const Graph& graph, PathSearch& search, const RouteTree& tree, NodeIndex egress,
                       std::uint64_t effort) {
  return Brancher(graph, search, tree, egress, effort).run();
}

}  // namespace plantain
