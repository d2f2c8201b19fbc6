#include "core/control/ordered_views.hpp"

#include <algorithm>
#include <array>
#include <utility>

#include "core/paths/graph_change.hpp"

namespace plantain {
namespace {

// How far through the ordering time the turn of a router this many hops from a change lies. The turns
// of neighbours always differ, whatever the diameter, and most where routes change most: near by.
constexpr auto kShareByHops = [] {
  std::array<double, kMaxHops + 1> shares{};
  for (std::size_t hops = 1; hops < shares.size(); ++hops) shares[hops] = 0.1 + 0.9 * shares[hops - 1];
  return shares;
}();

NodeIndex root_of(const Graph& graph, RouterId self) { return graph.shape->node_of(self).value_or(0); }

}  // namespace

OrderedViews::OrderedViews(RouterId self, const GraphPtr& first)
    : self_(self),
      latest_(first),
      settled_(first),
      installed_(*first),
      tree_(*first, root_of(*first, self)) {}

// Carries all three views over to the next shape. New links are down in each.
void OrderedViews::adopt_shape(const Graph& next) {
  const Renumbering renumber(*latest_->shape, *next.shape);
  for (Pending& change : pending_) change.edge = renumber(change.edge);
  std::erase_if(pending_, [](const Pending& change) { return change.edge == kNoEdge; });
  latest_ = renumber.apply(*latest_, next);
  settled_ = renumber.apply(*settled_, next);
  installed_ = *renumber.apply(installed_, next);
  tree_ = RouteTree(installed_, root_of(installed_, self_));
  reshaped_ = true;
}

std::vector<EdgeIndex> OrderedViews::learn(GraphPtr latest, Instant now) {
  if (latest->shape != latest_->shape) adopt_shape(*latest);
  const EdgeCosts& before = latest_->costs;
  std::vector<EdgeIndex> changed = latest->costs.differences_from(before);
  std::vector<Pending> merged;
  auto older = pending_.begin();
  for (const EdgeIndex edge : changed) {
    const Cost cost = latest->costs[edge];
    for (; older != pending_.end() && older->edge < edge; ++older) merged.push_back(*older);
    if (older != pending_.end() && older->edge == edge) ++older;
    merged.push_back({edge, now, cost > before[edge] && cost >= kLossyPenalty});
  }
  merged.insert(merged.end(), older, pending_.end());
  pending_ = std::move(merged);
  installed_.modes = latest->modes;
  if (settled_->modes != latest->modes) {
    settled_ = std::make_shared<Graph>(Graph{latest->shape, settled_->costs, latest->modes});
  }
  latest_ = std::move(latest);
  has_news_ = true;
  return changed;
}

bool OrderedViews::is_cut_off(RouterId router) const {
  const std::optional<NodeIndex> node = installed_.shape->node_of(router);
  return !node || tree_[*node].distance >= kSuspectPenalty;
}

// Waiting protects traffic that is flowing. None flows over a failed link, or to a router cut off.
bool OrderedViews::must_not_wait(const Pending& change) const {
  return change.urgent || tree_[installed_.shape->edges()[change.edge].to].distance >= kSuspectPenalty;
}

// Bad news reaches the tables from far to near, and good news from near to far, so that a packet is
// never handed to a router that would hand it back (RFC 6976).
Instant OrderedViews::turn_of(const Pending& change, const Timers& timers) const {
  const std::size_t hops = tree_[installed_.shape->edges()[change.edge].from].hops;
  const double outwards = kShareByHops[std::min(hops, kMaxHops)];
  const bool good_news = latest_->costs[change.edge] < installed_.costs[change.edge];
  return change.learned + timers.ordering_lead() +
         std::chrono::duration_cast<Duration>(timers.ordering * (good_news ? outwards : 1 - outwards));
}

bool OrderedViews::alters_routes(EdgeIndex index) const {
  const Edge& edge = installed_.shape->edges()[index];
  const Cost cost = latest_->costs[index];
  if (cost > installed_.costs[index]) return tree_[edge.to].parent == index;
  return tree_[edge.from].distance != kUnusable &&
         tree_[edge.from].distance + cost <= tree_[edge.to].distance;
}

std::vector<EdgeIndex> OrderedViews::take_due(const Timers& timers, Instant now) {
  std::vector<EdgeIndex> installed;
  std::vector<EdgeIndex> settled;
  next_install_ = next_settling_ = kNever;
  std::erase_if(pending_, [&](const Pending& change) {
    const bool settles = must_not_wait(change) || now >= change.learned + timers.settling();
    if (installed_.costs[change.edge] != latest_->costs[change.edge]) {
      if (const Instant turn = turn_of(change, timers); settles || now >= turn) {
        installed.push_back(change.edge);
      } else if (alters_routes(change.edge)) {
        next_install_ = std::min(next_install_, turn);
      }
    }
    if (settles) {
      settled.push_back(change.edge);
    } else {
      next_settling_ = std::min(next_settling_, change.learned + timers.settling());
    }
    return settles;
  });
  installed_.costs.take_from(latest_->costs, installed);
  if (pending_.empty()) {
    settled_ = latest_;
  } else if (!settled.empty()) {
    auto next = std::make_shared<Graph>(*settled_);
    next->costs.take_from(latest_->costs, settled);
    settled_ = std::move(next);
  }
  return installed;
}

bool OrderedViews::advance(const Timers& timers, Instant now) {
  bool changed = std::exchange(reshaped_, false);
  // A change that alters no route is installed with the next one that does, or when it settles.
  if (!std::exchange(has_news_, false) && now < std::min(next_install_, next_settling_)) return changed;
  // An install moves the tree, and with it the turns of the changes that still wait.
  for (auto due = take_due(timers, now); !due.empty() && tree_.update(installed_, due);
       due = take_due(timers, now)) {
    changed = true;
  }
  return changed;
}

}  // namespace plantain
