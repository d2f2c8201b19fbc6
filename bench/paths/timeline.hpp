// A network's churn as a router's views see it, and the CPU that following it takes.
#pragma once

#include <algorithm>
#include <deque>
#include <numeric>

#include "lab/scenario/churn.hpp"

namespace plantain {

// The two views of a router that hears of each change at once.
struct Moment {
  Instant at;
  GraphPtr latest;
  GraphPtr settled;
  bool is_change = false;  // Otherwise an earlier change has settled.
};

inline void apply(const Event& event, const Topology& topology, const Graph& healthy, Graph& graph) {
  if (!event.link) return;
  const EdgeIndex edge =
      graph.shape->edge_at(router_at(topology, *event.link), port_at(topology, *event.link));
  const EdgeIndex reverse = graph.shape->edges()[edge].reverse;
  if (event.kind == EventKind::kCost) {
    graph.costs.set(edge, event.cost);
    graph.costs.set(reverse, event.cost_back.value_or(event.cost));
  } else {
    for (const EdgeIndex each : {edge, reverse}) {
      graph.costs.set(each, event.kind == EventKind::kLinkUp ? healthy.costs[each] : kUnusable);
    }
  }
}

// Makes the moments one at a time, since a large network's snapshots would not all fit in memory.
class Timeline {
 public:
  Timeline(const Scenario& scenario, const GraphPtr& healthy, Instant start)
      : scenario_(scenario), healthy_(healthy), last_{start, healthy, healthy} {
    for (const Event& event : scenario.events) {
      const bool is_failure = event.kind == EventKind::kLinkDown || event.kind == EventKind::kLinkCut;
      steps_.push_back({start + event.at, &event, true, is_failure});
      if (!is_failure) steps_.push_back({start + event.at + scenario.timers.settling(), &event, false, true});
    }
    std::stable_sort(steps_.begin(), steps_.end(), [](const Step& a, const Step& b) { return a.at < b.at; });
  }

  bool has_ended() const { return steps_.empty(); }

  const Moment& next() {
    const Step step = steps_.front();
    steps_.pop_front();
    last_ = {step.at, step.in_latest ? changed(*last_.latest, step) : last_.latest,
             step.in_settled ? changed(*last_.settled, step) : last_.settled, step.in_latest};
    if (last_.settled->costs == last_.latest->costs) last_.settled = last_.latest;
    return last_;
  }

 private:
  struct Step {
    Instant at;
    const Event* event;
    bool in_latest;
    bool in_settled;
  };

  GraphPtr changed(Graph graph, const Step& step) const {
    apply(*step.event, scenario_.topology, *healthy_, graph);
    return std::make_shared<const Graph>(std::move(graph));
  }

  const Scenario& scenario_;
  GraphPtr healthy_;
  Moment last_;
  std::deque<Step> steps_;
};

// Microseconds taken by each call of one kind.
class Timings {
 public:
  template <typename Call>
  void time(const Call& call) {
    const Instant start = std::chrono::steady_clock::now();
    call();
    calls_.push_back(to_seconds(std::chrono::steady_clock::now() - start) * 1e6);
  }

  double total() const { return std::accumulate(calls_.begin(), calls_.end(), 0.0); }

  double percentile(double share) {
    std::sort(calls_.begin(), calls_.end());
    return calls_.empty() ? 0
                          : calls_[static_cast<std::size_t>(share * static_cast<double>(calls_.size() - 1))];
  }

 private:
  std::vector<double> calls_;
};

struct Costs {
  Timings strike;
  Timings search;
  Timings adopt;

  double total() const { return strike.total() + search.total() + adopt.total(); }
};

}  // namespace plantain
