#include "core/control/topology/ordered_fib.hpp"

#include <algorithm>
#include <array>
#include <bitset>
#include <utility>

#include "core/linkstate/link_advice.hpp"
#include "core/paths/graph_change.hpp"
#include "core/routing/bundle.hpp"

namespace plantain {
namespace {

// How far through the ordering time the turn of a router this many hops from a change lies. The turns
// of neighbours always differ, whatever the diameter, and most where routes change most: near by.
constexpr auto kShareByHops = [] {
  std::array<double, kMaxHops + 1> shares{};
  for (std::size_t hops = 1; hops < shares.size(); ++hops) shares[hops] = 0.1 + 0.9 * shares[hops - 1];
  return shares;
}();

constexpr std::size_t kManyPending = 8;

}  // namespace

OrderedFib::RoutedView::RoutedView(Graph view, RouterId self)
    : graph(std::move(view)), tree(graph, graph.shape->node_of(self).value_or(0)) {}

bool OrderedFib::RoutedView::take(const Graph& latest, std::span<const EdgeIndex> edges,
                                  std::vector<NodeIndex>& moved) {
  if (edges.empty()) return false;
  graph.costs.take_from(latest.costs, edges);
  return tree.update(graph, edges, &moved);
}

bool OrderedFib::RoutedView::is_moved_by(const Graph& latest, EdgeIndex edge) const {
  const Edge& ends = graph.shape->edges()[edge];
  const Cost cost = latest.costs[edge];
  if (cost > graph.costs[edge]) return tree[ends.to].parent == edge;
  return tree[ends.from].distance != kUnusable && tree[ends.from].distance + cost <= tree[ends.to].distance;
}

OrderedFib::OrderedFib(RouterId self, const GraphPtr& first)
    : self_(self), latest_(first), settled_(first), installed_(*first, self) {}

// Carries all views over to the next shape. New links are down in each.
void OrderedFib::adopt_shape(const Graph& next) {
  const Renumbering renumber(*latest_->shape, *next.shape);
  for (Pending& change : pending_) change.edge = renumber(change.edge);
  std::erase_if(pending_, [](const Pending& change) { return change.edge == kNoEdge; });
  for (Pending& change : pending_) {
    change.from = next.shape->edges()[change.edge].from;
    change.to = next.shape->edges()[change.edge].to;
  }
  reconsider_all();
  const GraphPtr before = std::exchange(latest_, renumber.apply(*latest_, next));
  settled_ = renumber.apply_beside(*settled_, *before, *latest_);
  installed_ = {*renumber.apply_beside(installed_.graph, *before, *latest_), self_};
  if (steady_) steady_ = {*renumber.apply_beside(steady_->graph, *before, *latest_), self_};
  reshaped_ = true;
}

std::vector<EdgeIndex> OrderedFib::learn(GraphPtr latest, Instant now) {
  if (latest->shape != latest_->shape) adopt_shape(*latest);
  const EdgeCosts& before = latest_->costs;
  std::vector<EdgeIndex> changed = latest->costs.differences_from(before);
  std::vector<Pending> merged;
  merged.reserve(pending_.size() + changed.size());
  const bool had_steady_view = steady_.has_value();
  auto older = pending_.begin();
  for (const EdgeIndex edge : changed) {
    const Cost cost = latest->costs[edge];
    for (; older != pending_.end() && older->edge < edge; ++older) merged.push_back(*older);
    if (older != pending_.end() && older->edge == edge) ++older;
    const bool is_failure =
        cost > before[edge] && (cost >= kLossyPenalty || without_penalty(cost) == kDearerCost);
    if (is_failure && !steady_) steady_ = installed_;
    const Edge& ends = latest->shape->edges()[edge];
    merged.push_back({edge, is_failure, now, note_return(ends, before[edge], now), ends.from, ends.to});
  }
  merged.insert(merged.end(), older, pending_.end());
  pending_ = std::move(merged);
  if (steady_ && !had_steady_view) reconsider_all();
  if (!have_same_modes(*latest_, *latest)) {
    installed_.graph.modes = latest->modes;
    settled_ = std::make_shared<Graph>(Graph{latest->shape, settled_->costs, latest->modes});
  }
  latest_ = std::move(latest);
  has_news_ = true;
  return changed;
}

Instant OrderedFib::note_return(const Edge& edge, Cost before, Instant now) {
  Instant returned = Instant::min();
  if (before != kUnusable) return returned;
  for (const NodeIndex end : {edge.from, edge.to}) {
    const std::size_t router = raw(latest_->shape->id_of(end));
    if (tree()[end].distance >= kSuspectPenalty) {
      returns_.resize(std::max(returns_.size(), router + 1), Instant::min());
      returns_[router] = last_return_ = now;
    }
    if (router < returns_.size()) returned = std::max(returned, returns_[router]);
  }
  return returned;
}

bool OrderedFib::is_cut_off(RouterId router) const {
  const std::optional<NodeIndex> node = latest_->shape->node_of(router);
  return !node || tree()[*node].distance >= kSuspectPenalty;
}

// Waiting protects traffic that is flowing, and none flows to a router that is cut off.
bool OrderedFib::leads_to_cut_off(const Pending& change) const {
  return tree()[change.to].distance >= kSuspectPenalty;
}

// Bad news reaches the tables from far to near, and good news from near to far, so that a packet is
// never handed to a router that would hand it back (RFC 6976).
Instant OrderedFib::turn_of(const Pending& change) const {
  const std::size_t hops = tree()[change.from].hops;
  const double outwards = kShareByHops[std::min(hops, kMaxHops)];
  const bool good_news = latest_->costs[change.edge] < installed_.graph.costs[change.edge];
  return change.learned + timers_.ordering_lead() +
         std::chrono::duration_cast<Duration>(timers_.ordering * (good_news ? outwards : 1 - outwards));
}

// A router that returns cannot know how old a change is, and installs them all. So no route may pass through
// it until this router has too, or it might hand packets back.
Instant OrderedFib::turn_after_others() const {
  Instant turn = Instant::min();
  if (std::ranges::none_of(pending_, [&](const Pending& change) { return change.follows_return(timers_); }))
    return turn;
  for (const Pending& change : pending_) {
    if (!change.urgent && !change.follows_return(timers_) &&
        installed_.graph.costs[change.edge] != latest_->costs[change.edge])
      turn = std::max(turn, turn_of(change));
  }
  return turn;
}

bool OrderedFib::schedule(Pending& change, Instant after_others, Instant now, Due& due) const {
  const bool follows_others = !change.urgent && change.follows_return(timers_);
  if (now < change.next_step && !follows_others) return false;
  change.next_step = change.learned + timers_.settling();
  change.next_install = kNever;
  const bool settles = now >= std::max(change.next_step, may_settle_at_) ||
                       (!change.urgent && leads_to_cut_off(change)) ||
                       lasting_twin(*settled_, *latest_, change.edge) != kNoEdge;
  const auto install = [&](const RoutedView& view, Instant earliest, Instant at,
                           std::vector<EdgeIndex>& edges) {
    if (view.graph.costs[change.edge] == latest_->costs[change.edge]) return;
    if (settles || now >= earliest) return edges.push_back(change.edge);
    change.next_step = std::min(change.next_step, earliest);
    if (is_stub_ && std::min(view.tree[change.from].hops, view.tree[change.to].hops) > 1) return;
    if (view.is_moved_by(*latest_, change.edge)) change.next_install = std::min(change.next_install, at);
  };
  Instant turn = change.urgent ? now : turn_of(change);
  if (follows_others) turn = std::max(turn, after_others);
  install(installed_, turn, turn, due.installed);
  const Instant last_turn = change.learned + timers_.ordering_lead() + timers_.ordering;
  if (!steady_) return settles;
  // A failure's turn is in no order, so it may come a little early if the router is awake anyway.
  change.urgent ? install(*steady_, last_turn - timers_.ordering_lead() / 2, last_turn, due.steady)
                : install(*steady_, turn, turn, due.steady);
  return settles;
}

bool OrderedFib::steady_view_hides_failure() const {
  return steady_ && std::ranges::any_of(pending_, [this](const Pending& change) {
           return installed_.graph.costs[change.edge] >= kSuspectPenalty &&
                  steady_->graph.costs[change.edge] < installed_.graph.costs[change.edge];
         });
}

void OrderedFib::reconsider_all() {
  for (Pending& change : pending_) change.next_step = Instant::min();
}

void OrderedFib::reconsider_near(std::span<const NodeIndex> moved) {
  if (moved.empty()) return;
  std::bitset<4096> may_have_moved;
  const auto bit = [&](NodeIndex node) { return may_have_moved[node % may_have_moved.size()]; };
  for (const NodeIndex node : moved) bit(node) = true;
  for (Pending& change : pending_) {
    if (bit(change.from) || bit(change.to)) change.next_step = Instant::min();
  }
}

OrderedFib::Due OrderedFib::take_due(Instant now) {
  Due due;
  std::vector<EdgeIndex> settled;
  next_install_ = next_settling_ = kNever;
  const Instant after_others = turn_after_others();
  auto kept = pending_.begin();
  for (Pending& change : pending_) {
    if (schedule(change, after_others, now, due)) {
      settled.push_back(change.edge);
      const Cost cost = latest_->costs[change.edge];
      due.opens_ways |= is_clean(cost) && cost < settled_->costs[change.edge];
    } else {
      next_settling_ = std::min(next_settling_, change.learned + timers_.settling());
      next_install_ = std::min(next_install_, change.next_install);
      *kept++ = change;
    }
  }
  pending_.erase(kept, pending_.end());
  if (!settled.empty() && now >= may_settle_at_ && pending_.size() > kManyPending)
    may_settle_at_ = now + timers_.quiet_beat();
  next_settling_ = std::max(next_settling_, may_settle_at_);
  if (pending_.size() < pending_.capacity() / 4) pending_.shrink_to_fit();
  if (pending_.empty()) {
    settled_ = latest_;
  } else if (!settled.empty()) {
    auto next = std::make_shared<Graph>(*settled_);
    next->costs.take_from(latest_->costs, settled);
    settled_ = std::move(next);
  }
  return due;
}

OrderedFib::Moves OrderedFib::advance(const Timers& timers, bool is_stub, Instant now) {
  Moves moves{.has_new_shape = std::exchange(reshaped_, false)};
  if (std::exchange(timers_, timers) != timers) reconsider_all();
  if (std::exchange(is_stub_, is_stub) != is_stub) reconsider_all();
  if (!returns_.empty() && now >= last_return_ + timers.settling()) returns_ = std::vector<Instant>();
  // A change that alters no route is installed with the next one that does, or when it settles.
  if (!std::exchange(has_news_, false) && now < std::min(next_install_, next_settling_)) return moves;
  // An install moves the tree, and with it the turns of the changes that still wait.
  for (bool has_moved = true; has_moved;) {
    const Due due = take_due(now);
    has_moved = installed_.take(*latest_, due.installed, moves.installed);
    moves.opens_ways |= due.opens_ways;
    if (steady_ && steady_->take(*latest_, due.steady, moves.steady)) has_moved = true;
    reconsider_near(moves.installed);
    reconsider_near(moves.steady);
  }
  const auto differs = [this](const Pending& change) {
    return steady_->graph.costs[change.edge] != installed_.graph.costs[change.edge];
  };
  if (steady_ && std::ranges::none_of(pending_, differs)) steady_.reset();
  return moves;
}

}  // namespace plantain
