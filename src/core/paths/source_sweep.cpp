// A *start* is a legacy router that a walk has entered from an upgraded one, so any default route may follow.
// Any part of a stretch is a stretch. So the first router that a stretch adds to those reached is on their
// *border*, and there are two complete ways to find it: look back from each router of the border for a start,
// or spread out from each start. In a mesh a start is always near, and at an obstacle the border is short,
// so looking back is cheap. Where starts are few, spreading is. They share the work until either is done.
#include "core/paths/source_sweep.hpp"

#include <algorithm>
#include <deque>

namespace plantain {
namespace {

// A first look back tries this many edges. Long stretches need large balls, so they wait until nothing else
// is left.
constexpr std::size_t kGlanceEdges = 3;

using StepIndex = std::uint32_t;
constexpr StepIndex kNoStep = std::numeric_limits<StepIndex>::max();

// The last edge of a walk from the source.
struct Step {
  Cost cost = 0;
  StepIndex before = kNoStep;
  EdgeIndex edge = kNoEdge;
};

struct Reached {
  StepIndex first = kNoStep;
  StepIndex as_start = kNoStep;
  // A walk never turns straight back, so a router's ways on are all open only once it has been entered in a
  // stretch, or from two neighbours.
  bool is_settled = false;
  bool is_on_border = false;
};

using CheapestFirst =
    std::priority_queue<std::pair<Cost, StepIndex>, std::vector<std::pair<Cost, StepIndex>>, std::greater<>>;

class Sweep {
 public:
  Sweep(const Graph& graph, LegacyRoutes& routes, const SweepQuery& query, std::uint64_t& work)
      : graph_(graph),
        shape_(*graph.shape),
        edges_(shape_.edges()),
        routes_(routes),
        source_(query.source),
        egress_(query.egress),
        work_(work),
        is_banned_(edges_.size()),
        was_in_the_way_(edges_.size()) {}

  SweepVerdict run(EdgeSpan bans, EdgeSpan shunned) {
    for (const EdgeIndex edge : bans) is_banned_[edge] = true;
    for (const EdgeIndex edge : shunned) is_banned_[edge] = true;
    state_.routers.resize(shape_.node_count());
    state_.routers[source_].is_settled = true;
    steps_.emplace_back();
    offer_ways_on(source_, 0);
    if (reaches_egress() || std::any_of(shunned.begin(), shunned.end(),
                                        [this](EdgeIndex edge) { return reaches_egress_with(edge); }))
      return {path_of(state_.routers[egress_].first)};
    Blockade blockade;
    for (const EdgeIndex edge : bans) {
      if (is_needed(edge)) blockade.bans.push_back(edge);
    }
    for (const Reached& router : state_.routers) blockade.shuts_out.push_back(router.first == kNoStep);
    return {.blockade = std::move(blockade)};
  }

 private:
  struct State {
    std::vector<Reached> routers;
    std::vector<NodeIndex> starts;
    std::vector<NodeIndex> border;
    std::vector<StepIndex> banned_steps;  // Outside stretches.
  };

  // Lifts the ban, unless that lets a walk through to the egress.
  bool is_needed(EdgeIndex ban) {
    State before = state_;
    if (!reaches_egress_with(ban)) return false;
    state_ = std::move(before);
    offers_ = {};
    is_banned_[ban] = true;
    return true;
  }

  bool reaches_egress_with(EdgeIndex ban) {
    is_banned_[ban] = false;
    if (!was_in_the_way_[ban]) return false;
    for (const StepIndex step : state_.banned_steps) {
      if (steps_[step].edge == ban) offers_.emplace(steps_[step].cost, step);
    }
    return reaches_egress();
  }

  bool reaches_egress() {
    to_spread_.assign(state_.starts.begin(), state_.starts.end());
    is_spread_.assign(shape_.node_count(), false);
    std::uint64_t spreading_work = 0;
    const std::uint64_t work_before = work();
    std::size_t next_of_border = 0;
    std::size_t fruitless_looks = 0;
    while (state_.routers[egress_].first == kNoStep) {
      while (!to_spread_.empty() && is_spread_[to_spread_.front()]) to_spread_.pop_front();
      const bool has_start = !to_spread_.empty();
      if (offers_.empty() && (!has_start || fruitless_looks >= state_.border.size())) return false;
      const std::uint64_t entries_before = entries_;
      if (has_start && 2 * spreading_work + price_of_tree(to_spread_.front()) <= work() - work_before) {
        const std::uint64_t work_so_far = work();
        spread_from(to_spread_.front());
        spreading_work += work() - work_so_far;
      } else if (!offers_.empty()) {
        take_offer();
        fruitless_looks = 0;
      } else {
        next_of_border = (next_of_border + 1) % state_.border.size();
        ++fruitless_looks;
        look_back_from(state_.border[next_of_border], edges_.size());
      }
      if (entries_ != entries_before) fruitless_looks = 0;
    }
    return true;
  }

  std::uint64_t price_of_tree(NodeIndex start) const {
    return routes_.has_tree_from(start) ? 0 : shape_.node_count();
  }

  void take_offer() {
    const StepIndex step = offers_.top().second;
    offers_.pop();
    ++work_;
    const Edge& edge = edges_[steps_[step].edge];
    if (!joins_legacy_routers(edge)) return enter(step);
    look_back_from(edge.to, kGlanceEdges);
    Reached& router = state_.routers[edge.to];
    if (!router.is_settled && !std::exchange(router.is_on_border, true)) state_.border.push_back(edge.to);
  }

  void enter(StepIndex step) {
    const Edge& edge = edges_[steps_[step].edge];
    Reached& router = state_.routers[edge.to];
    if (is_legacy(edge.to) && !is_legacy(edge.from) && router.as_start == kNoStep) {
      router.as_start = step;
      state_.starts.push_back(edge.to);
      to_spread_.push_back(edge.to);
    }
    if (router.is_settled) return;
    const bool is_first = router.first == kNoStep;
    if (!is_first && edges_[steps_[router.first].edge].from == edge.from) return;
    ++entries_;
    if (is_first) router.first = step;
    router.is_settled = !is_first || joins_legacy_routers(edge);
    offer_ways_on(edge.to, step);
  }

  // An offer between legacy routers only puts the far one on the border.
  void offer_ways_on(NodeIndex node, StepIndex step) {
    const NodeIndex came_from = step == 0 ? source_ : edges_[steps_[step].edge].from;
    const StepIndex first = state_.routers[node].first;
    const bool is_second = step != 0 && step != first;
    for (EdgeIndex out = shape_.first_edge(node); out < shape_.end_edge(node); ++out) {
      const NodeIndex to = edges_[out].to;
      const bool in_stretch = joins_legacy_routers(edges_[out]);
      if ((to == came_from && !in_stretch) || (is_second && to != edges_[steps_[first].edge].from)) continue;
      const Reached& next = state_.routers[to];
      const bool is_new_start = is_legacy(to) && !in_stretch && next.as_start == kNoStep;
      if ((next.is_settled && !is_new_start) || !is_clean(graph_.costs[out])) continue;
      const StepIndex onward = add_step(step, out);
      if (!in_stretch && is_in_the_way(out)) {
        state_.banned_steps.push_back(onward);
      } else {
        offers_.emplace(steps_[onward].cost, onward);
      }
    }
  }

  // Takes the shortest stretch to `end`, which needs the smallest ball.
  void look_back_from(NodeIndex end, std::size_t most_edges) {
    if (state_.routers[end].is_settled) return;
    // These steps are edges of walks to `end`, and `before` leads towards it.
    std::vector<Step> back(1);
    CheapestFirst queue;
    const auto go_back = [&](NodeIndex node, StepIndex step) {
      for (EdgeIndex out = shape_.first_edge(node); out < shape_.end_edge(node); ++out) {
        const NodeIndex from = edges_[out].to;
        const EdgeIndex in = edges_[out].reverse;
        if (!is_legacy(from) || state_.routers[from].first == kNoStep || from == end ||
            out == back[step].edge || !is_clean(graph_.costs[in]))
          continue;
        back.push_back({back[step].cost + graph_.costs[in], step, in});
        queue.emplace(back.back().cost, back.size() - 1);
      }
    };
    for (go_back(end, 0); !queue.empty() && most_edges > 0; --most_edges) {
      StepIndex step = queue.top().second;
      queue.pop();
      ++work_;
      if (!routes_.is_next_hop(back[step].edge, end, back[step].cost) || is_in_the_way(back[step].edge))
        continue;
      const NodeIndex node = edges_[back[step].edge].from;
      StepIndex walk = state_.routers[node].as_start;
      if (walk == kNoStep) {
        go_back(node, step);
        continue;
      }
      for (; step != 0; step = back[step].before) walk = add_step(walk, back[step].edge);
      // Few starts can cross an obstacle, and one that does serves many routers beyond it.
      to_spread_.push_front(node);
      return enter(walk);
    }
  }

  // It stops at other starts, which offer all that it could.
  void spread_from(NodeIndex start) {
    is_spread_[start] = true;
    std::vector<StepIndex> pending{state_.routers[start].as_start};
    while (!pending.empty()) {
      const StepIndex step = pending.back();
      pending.pop_back();
      ++work_;
      for (const EdgeIndex edge : routes_.onward_edges(start, edges_[steps_[step].edge].to)) {
        if (!is_legacy(edges_[edge].to) || is_in_the_way(edge)) continue;
        const StepIndex onward = add_step(step, edge);
        enter(onward);
        if (state_.routers[edges_[edge].to].as_start == kNoStep) pending.push_back(onward);
      }
    }
  }

  StepIndex add_step(StepIndex before, EdgeIndex edge) {
    steps_.push_back({steps_[before].cost + graph_.costs[edge], before, edge});
    return steps_.size() - 1;
  }

  bool is_in_the_way(EdgeIndex edge) {
    if (is_banned_[edge]) was_in_the_way_[edge] = true;
    return is_banned_[edge];
  }

  EdgePath path_of(StepIndex step) const {
    EdgePath path;
    for (; step != 0; step = steps_[step].before) path.push_back(steps_[step].edge);
    std::reverse(path.begin(), path.end());
    return path;
  }

  bool is_legacy(NodeIndex node) const { return node != source_ && graph_.modes[node] == Mode::kLegacy; }
  bool joins_legacy_routers(const Edge& edge) const { return is_legacy(edge.from) && is_legacy(edge.to); }
  std::uint64_t work() const { return work_ + routes_.work(); }

  const Graph& graph_;
  const GraphShape& shape_;
  const std::vector<Edge>& edges_;
  LegacyRoutes& routes_;
  NodeIndex source_;
  NodeIndex egress_;
  std::uint64_t& work_;
  std::vector<bool> is_banned_;
  std::vector<bool> was_in_the_way_;
  std::vector<Step> steps_;  // The first is the empty walk.
  CheapestFirst offers_;
  State state_;
  std::deque<NodeIndex> to_spread_;
  std::vector<bool> is_spread_;
  std::uint64_t entries_ = 0;
};

}  // namespace

SweepVerdict sweep_from_source(const Graph& graph, LegacyRoutes& routes, const SweepQuery& query,
                               std::uint64_t& work) {
  return Sweep(graph, routes, query, work).run(query.bans, query.shunned);
}

}  // namespace plantain
