// Each of the two paths is searched alone, shunning the other's links. What is still wrong is a clash:
// a link in both, or two edges by which one path enters the same router, even a stock one. A right answer
// either avoids an edge of the clash, or takes it and so none of its rivals; trying both misses nothing. Two
// things keep the tree of choices small: a failure names the choices that caused it, and one that is not
// named is not reconsidered; and the search restarts now and then, taking first the edges that have led to
// failures. A choice does not depend on the egress, so a proof holds for every egress that all of its failed
// searches shut out. A risk group in both paths is a clash too: one path avoids all of it, or the other does,
// or it is one of the few that they may share.
#include "core/paths/pair_search.hpp"

#include <algorithm>
#include <set>
#include <utility>

namespace plantain {
namespace {

constexpr std::size_t kFirstRestartSteps = 32;
constexpr std::size_t kMaxChoices = 1000;  // Bounds the recursion.

struct PathEdge {
  std::size_t side = 0;  // Which of the two paths.
  EdgeIndex edge = kNoEdge;
};

bool contains(const std::vector<EdgeIndex>& edges, EdgeIndex edge) {
  return std::find(edges.begin(), edges.end(), edge) != edges.end();
}

// What a choice forbids one path.
struct Bans {
  std::vector<EdgeIndex> edges;
  EdgeSpan group;  // In order. There may be thousands.

  bool has(EdgeIndex edge) const { return contains(edges, edge) || std::ranges::binary_search(group, edge); }
};
using Choice = std::array<Bans, 2>;  // By side.

class Brancher {
 public:
  Brancher(const Graph& graph, PathSearch& search, const RouteTree& tree, NodeIndex egress,
           std::uint64_t effort, std::optional<RiskLimit> limit)
      : shape_(*graph.shape),
        search_(search),
        tree_(tree),
        egress_(egress),
        has_limit_(limit.has_value()),
        limit_(std::move(limit).value_or(RiskLimit{})),
        work_limit_(search.work() + effort) {}

  PairResult run() {
    for (std::size_t steps = kFirstRestartSteps;; steps *= 2) {
      steps_left_ = steps;
      Outcome outcome = solve({}, 0);
      if (outcome.status != PairStatus::kUndecided || steps_left_ != 0)
        return {outcome.status, answer_, std::move(outcome.impossible_for), std::move(outcome.dilemma),
                work_};
    }
  }

 private:
  struct Outcome {
    PairStatus status = PairStatus::kUndecided;
    std::set<std::size_t> causes;  // If impossible: the indexes of the choices that make it so.
    std::vector<bool> impossible_for;
    RiskSet dilemma;

    // Both are impossible, and the proof needs both.
    void join(Outcome other) {
      causes.merge(other.causes);
      dilemma = in_either(dilemma, other.dilemma);
      for (std::size_t node = 0; node < impossible_for.size(); ++node) {
        if (!other.impossible_for[node]) impossible_for[node] = false;
      }
    }
  };

  struct Record {
    std::size_t failures = 0;
    std::size_t clashes = 0;

    auto operator<=>(const Record&) const = default;
  };

  // `paths[stale]` breaks the newest choice.
  Outcome solve(EdgePair paths, std::size_t stale) {
    if (steps_left_ == 0 || choices_.size() >= kMaxChoices || search_.work() + work_ > work_limit_) return {};
    --steps_left_;
    for (const std::size_t side : {stale, 1 - stale}) {
      SweepVerdict verdict = reroute(paths, side);
      if (!verdict.path)
        return {PairStatus::kImpossible, choices_behind(side, verdict.blockade.bans),
                std::move(verdict.blockade.shuts_out)};
      paths[side] = *std::move(verdict.path);
    }
    return mend(paths);
  }

  Outcome mend(const EdgePair& paths) {
    const std::optional<PathEdge> pivot = worst_clash(paths);
    const std::optional<LabelIndex> group = worst_group(paths);
    if (group && (!pivot || group_records_[*group].failures >= records_[pivot->edge].failures))
      return branch_on_group(paths, *group);
    if (pivot) return branch(paths, *pivot);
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
      both.join(std::move(outcome));
    }
    return both;
  }

  Outcome branch_on_group(const EdgePair& paths, LabelIndex group) {
    Outcome both{PairStatus::kImpossible, {}, std::vector<bool>(shape_.node_count(), true), {group}};
    const bool are_sides_alike = choices_.size() == concessions_.size();
    for (const std::optional<std::size_t> side : {std::optional<std::size_t>(1), {0}, {}}) {
      if (side == 0U && are_sides_alike) continue;
      Choice& choice = choices_.emplace_back();
      if (side) choice[*side].group = shape_.risk_groups().edges_with(group);
      Outcome outcome = side ? solve(paths, *side) : concede(paths, group);
      choices_.pop_back();
      if (outcome.status != PairStatus::kImpossible || outcome.causes.erase(choices_.size()) == 0)
        return outcome;
      ++group_records_[group].failures;
      both.join(std::move(outcome));
    }
    return both;
  }

  // The newest choice lets both paths cross the group.
  Outcome concede(const EdgePair& paths, LabelIndex group) {
    concessions_.insert(choices_.size() - 1);
    Outcome outcome;
    if (limit_.more == 0) {
      outcome = {PairStatus::kImpossible, concessions_, std::vector<bool>(shape_.node_count(), true)};
    } else {
      RiskLimit before = std::exchange(limit_, {in_either(limit_.groups, {&group, 1}), limit_.more - 1});
      outcome = mend(paths);
      limit_ = std::move(before);
    }
    concessions_.erase(choices_.size() - 1);
    return outcome;
  }

  static Choice avoiding(PathEdge pivot) {
    Choice choice;
    choice[pivot.side].edges = {pivot.edge};
    return choice;
  }

  // The path then has no other way out of the edge's first router or into its second, and has the link to
  // itself. It crosses the link's stock routers nowhere else.
  Choice taking(PathEdge pivot) const {
    const Edge& taken = shape_.edges()[pivot.edge];
    Choice choice;
    choice[1 - pivot.side].edges = {pivot.edge, taken.reverse};
    std::vector<EdgeIndex>& rivals = choice[pivot.side].edges = {taken.reverse};
    for (EdgeIndex out = shape_.first_edge(taken.from); out < shape_.end_edge(taken.from); ++out)
      rivals.push_back(out);
    for (EdgeIndex out = shape_.first_edge(taken.to); out < shape_.end_edge(taken.to); ++out)
      rivals.push_back(shape_.edges()[out].reverse);
    for (const LabelIndex router : shape_.stock_routers().of(pivot.edge))
      std::ranges::copy(shape_.stock_routers().edges_with(router), std::back_inserter(rivals));
    std::erase(rivals, pivot.edge);
    return choice;
  }

  SweepVerdict reroute(const EdgePair& paths, std::size_t side) {
    std::vector<EdgeIndex> bans;
    for (const Choice& choice : choices_) {
      const auto& [edges, group] = choice[side];
      bans.insert(bans.end(), edges.begin(), edges.end());
      bans.insert(bans.end(), group.begin(), group.end());
      work_ += group.size();
    }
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
      const auto bans_it = [&](const Choice& choice) { return choice[side].has(edge); };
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
      if (const auto tunnels = recrossing(shape_, paths[side]))
        found.insert(found.end(), {{side, tunnels->first}, {side, tunnels->second}});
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

  std::optional<LabelIndex> worst_group(const EdgePair& paths) {
    if (!has_limit_) return std::nullopt;
    const RiskSet found = all_but(shared_risks(shape_, paths[0], paths[1]), limit_.groups);
    if (found.empty()) return std::nullopt;
    work_ += found.size();
    for (const LabelIndex group : found) ++group_records_[group].clashes;
    // A large group leaves the fewest ways open.
    return std::ranges::max(found, {}, [this](LabelIndex group) {
      return std::pair(group_records_[group], shape_.risk_groups().edges_with(group).size());
    });
  }

  const GraphShape& shape_;
  PathSearch& search_;
  const RouteTree& tree_;
  NodeIndex egress_;
  bool has_limit_;
  RiskLimit limit_;                    // As the choices have left it.
  std::set<std::size_t> concessions_;  // The indexes of the choices that let a group be shared.
  std::uint64_t work_limit_;
  std::uint64_t work_ = 0;
  std::size_t steps_left_ = 0;
  std::vector<Choice> choices_;
  std::unordered_map<EdgeIndex, Record> records_;
  std::unordered_map<LabelIndex, Record> group_records_;
  EdgePair answer_;
};

}  // namespace

PairResult search_pair(const Graph& graph, PathSearch& search, const RouteTree& tree, NodeIndex egress,
                       std::uint64_t effort, std::optional<RiskLimit> limit) {
  return Brancher(graph, search, tree, egress, effort, std::move(limit)).run();
}

}  // namespace plantain
