#include "core/paths/pair_separator.hpp"

#include <algorithm>

#include "common/base/invariant.hpp"
#include "core/paths/pair_search.hpp"

namespace plantain {
namespace {

// No detour is too long if it shares one group less.
constexpr Cost kGroupPenalty = Cost{kMaxLinkCost} * kMaxHops;
constexpr Cost kLinkPenalty = kGroupPenalty << 16;
// For one egress. Each step of the exact search costs a tree.
constexpr std::uint64_t kLeastEffort = 200'000;
constexpr std::uint64_t kEffortPerRouter = 256;
// The work that a plan may take on average for each egress, which bounds its time. It starts with some in
// hand.
constexpr std::uint64_t kQuickAllowance = 1500;
constexpr std::uint64_t kThoroughAllowance = 4 * kQuickAllowance;
constexpr std::uint64_t kAllowancesInHand = 1000;

}  // namespace

PairSeparator::PairSeparator(const Graph& graph, NodeIndex source, PathSearch& search, const RouteTree& tree)
    : graph_(graph),
      shape_(*graph.shape),
      search_(search),
      tree_(tree),
      unavoidable_(unavoidable_risks(graph, source)) {}

std::size_t PairSeparator::excess(EdgeSpan a, EdgeSpan b) const {
  const RiskSet shared = shared_risks(shape_, a, b);
  PLANTAIN_INVARIANT(std::ranges::includes(shared, unavoidable_[egress_of(a)]));
  return shared.size() - unavoidable_[egress_of(a)].size();
}

void PairSeparator::separate(EdgePair& pair, Separation separation) {
  const std::uint64_t allowance = separation == Separation::kThorough ? kThoroughAllowance : kQuickAllowance;
  earned_ += allowance;
  const std::uint64_t budget = earned_ + kAllowancesInHand * allowance;
  const std::uint64_t work_before = all_work();
  work_limit_ = work_before + budget - std::min(budget, spent_);
  reroute(pair);
  if (separation == Separation::kThorough) minimize(pair);
  spent_ += all_work() - work_before;
}

// The second path goes first, so that the first stays the shortest if it can. A move that gains nothing is
// still followed up, since it may make room for the other path.
void PairSeparator::reroute(EdgePair& pair) {
  std::size_t least = excess(pair[0], pair[1]);
  EdgePair moving = pair;
  for (std::size_t side = 1, idle_moves = 0; least > 0 && idle_moves < 2 && work_left() > 0;
       side = 1 - side) {
    ++idle_moves;
    std::optional<EdgePath> path = partner_for(moving[1 - side]);
    if (!path || path->size() > kMaxHops) continue;
    moving[side] = *std::move(path);
    if (const std::size_t shared = excess(moving[0], moving[1]); shared < least) {
      least = shared;
      pair = moving;
      idle_moves = 0;
    }
  }
}

std::optional<EdgePath> PairSeparator::partner_for(const EdgePath& path) {
  const RiskSet& unavoidable = unavoidable_[egress_of(path)];
  const RiskSet at_source = all_but(shape_.risk_groups().of(path.front()), unavoidable);
  Guide& guide = guides_[{path.front(), at_source}];
  if (!guide.tree && guide.work_without > shape_.node_count())
    guide.tree = tree_away_from(path.front(), at_source);

  for (const LabelIndex group : all_but(risks_on(shape_, path), unavoidable)) {
    const EdgeSpan edges = shape_.risk_groups().edges_with(group);
    for (const EdgeIndex edge : edges) search_.penalize(edge, kGroupPenalty);
    work_ += edges.size() / kMarksPerWork;
  }
  const std::uint64_t work_before = search_.work();
  std::optional<EdgePath> partner =
      search_.find_beside(path, {.egress = egress_of(path),
                                 .guide = tree_,
                                 .max_work = search_.brief_work(),
                                 .penalized_guide = guide.tree ? &*guide.tree : nullptr});
  guide.work_without += search_.work() - work_before;
  search_.clear_penalties();
  return partner;
}

RouteTree PairSeparator::tree_away_from(EdgeIndex first, const RiskSet& groups) {
  std::vector<Cost> costs(graph_.costs.size());
  for (EdgeIndex edge = 0; edge < costs.size(); ++edge)
    costs[edge] = is_clean(graph_.costs[edge]) ? graph_.costs[edge] : kUnusable;
  costs[first] += kLinkPenalty;
  for (const LabelIndex group : groups) {
    for (const EdgeIndex edge : shape_.risk_groups().edges_with(group))
      costs[edge] = add_costs(costs[edge], kGroupPenalty);
  }
  work_ += shape_.node_count();
  return {Graph{graph_.shape, EdgeCosts(costs)}, shape_.edges()[first].from};
}

// Asks for a pair that shares one group less, until that is proven impossible, here or for an earlier egress.
void PairSeparator::minimize(EdgePair& pair) {
  const NodeIndex egress = egress_of(pair[0]);
  const RiskSet& unavoidable = unavoidable_[egress];
  work_limit_ = std::min(work_limit_, all_work() + kLeastEffort + kEffortPerRouter * shape_.node_count());
  std::size_t fewest = 0;
  for (const Dilemma& dilemma : dilemmas_) {
    if (dilemma.binds[egress] && in_both(dilemma.groups, unavoidable).empty())
      fewest = std::max(fewest, dilemma.fewest);
  }
  for (std::size_t shared = excess(pair[0], pair[1]);
       shared > fewest && work_left() > search_.brief_work();) {
    PairResult result =
        search_pair(graph_, search_, tree_, egress, work_left(), RiskLimit{unavoidable, shared - 1});
    work_ += result.work;
    if (result.status == PairStatus::kImpossible)
      dilemmas_.push_back({std::move(result.dilemma), shared, std::move(result.impossible_for)});
    if (result.status != PairStatus::kFound) return;
    pair = std::move(result.paths);
    PLANTAIN_INVARIANT(excess(pair[0], pair[1]) < shared && excess(pair[0], pair[1]) >= fewest);
    shared = excess(pair[0], pair[1]);
  }
}

std::uint64_t PairSeparator::work_left() const { return work_limit_ - std::min(work_limit_, all_work()); }

}  // namespace plantain
