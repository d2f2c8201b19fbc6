#include "lab/scenario/churn.hpp"

#include <algorithm>
#include <cmath>
#include <numeric>
#include <queue>
#include <set>

#include "lab/scenario/network_state.hpp"

namespace plantain {
namespace {

constexpr std::uint64_t kCostFactor = 10;
// After this many draws that hit something already held, nearly everything is, and the change is left out.
constexpr int kDraws = 100;

struct Targets {
  std::vector<LinkIndex> links;
  std::vector<RouterIndex> routers;
};

Targets everything(const Topology& topology) {
  Targets targets{std::vector<LinkIndex>(topology.links().size()),
                  std::vector<RouterIndex>(topology.routers().size())};
  std::iota(targets.links.begin(), targets.links.end(), 0);
  std::iota(targets.routers.begin(), targets.routers.end(), 0);
  return targets;
}

std::vector<std::uint64_t> distances_to(const Topology& topology, RouterIndex destination) {
  std::vector<std::uint64_t> distances(topology.routers().size(), kUnusable);
  using Entry = std::pair<std::uint64_t, RouterIndex>;
  std::priority_queue<Entry, std::vector<Entry>, std::greater<>> queue;
  for (queue.push({0, destination}); !queue.empty();) {
    const auto [distance, router] = queue.top();
    queue.pop();
    if (distances[router] != kUnusable) continue;
    distances[router] = distance;
    for (const LinkIndex index : topology.links_of(router)) {
      const TopologyLink& link = topology.links()[index];
      queue.push({distance + link.routed_cost_from(link.other(router)), link.other(router)});
    }
  }
  return distances;
}

Targets on_shortest_paths(const Topology& topology, const std::vector<RouterPair>& pairs) {
  std::set<LinkIndex> links;
  std::set<RouterIndex> routers;
  for (const auto [source, destination] : pairs) {
    const std::vector<std::uint64_t> distances = distances_to(topology, destination);
    if (distances[source] == kUnusable) continue;
    for (RouterIndex at = source; at != destination;) {
      if (at != source) routers.insert(at);
      const auto ports = topology.links_of(at);
      const LinkIndex next = *std::find_if(ports.begin(), ports.end(), [&](LinkIndex index) {
        const TopologyLink& link = topology.links()[index];
        return link.routed_cost_from(at) + distances[link.other(at)] == distances[at];
      });
      links.insert(next);
      at = topology.links()[next].other(at);
    }
  }
  return {{links.begin(), links.end()}, {routers.begin(), routers.end()}};
}

// When each link and router is out of its ordinary state.
class Holds {
 public:
  explicit Holds(const Scenario& scenario)
      : scenario_(&scenario),
        state_(scenario),
        spans_(scenario.topology.links().size() + scenario.topology.routers().size()) {}

  // Events come in order of time.
  void add(const Event& event) {
    if (!event.link && !event.router) return;
    std::vector<Span>& spans = spans_[slot_of(event)];
    if (spans.empty() || spans.back().to != Duration::max()) {
      spans.push_back({event.at, is_change(event.kind) ? Duration::max() : event.at + event.stall});
    }
    state_.apply(event);
    if (is_change(event.kind) && is_ordinary(event)) spans.back().to = event.at;
  }

  bool is_free(const Event& change, Duration until) const {
    const std::vector<Span>& spans = spans_[slot_of(change)];
    return std::none_of(spans.begin(), spans.end(),
                        [&](const Span& span) { return span.from <= until && change.at <= span.to; });
  }

  void hold(const Event& change, Duration until) { spans_[slot_of(change)].push_back({change.at, until}); }

 private:
  struct Span {
    Duration from;
    Duration to;
  };

  std::size_t slot_of(const Event& event) const {
    return event.link ? event.link->link : scenario_->topology.links().size() + event.router.value_or(0);
  }

  // A repair of one kind leaves a change of another standing.
  bool is_ordinary(const Event& event) const {
    if (!event.link) {
      const RouterState& router = state_.router(event.router.value_or(0));
      return router.run == RunState::kRunning && !router.drained;
    }
    const TopologyLink& drawn = scenario_->topology.links()[event.link->link];
    const LinkSituation& link = state_.link(event.link->link);
    return !link.down && !link.cut[0] && !link.cut[1] && link.impairment == Impairment{} &&
           link.extra_delay == 0s && !link.drained && link.cost == std::array{drawn.cost_ab, drawn.cost_ba};
  }

  const Scenario* scenario_;
  NetworkState state_;
  std::vector<std::vector<Span>> spans_;
};

EventKind repair_of(EventKind kind) {
  switch (kind) {
    case EventKind::kCost:
      return EventKind::kCost;
    case EventKind::kDrain:
      return EventKind::kUndrain;
    case EventKind::kPause:
      return EventKind::kResume;
    case EventKind::kCrash:
    case EventKind::kStop:
      return EventKind::kRestart;
    default:
      return EventKind::kLinkUp;
  }
}

void set_costs(Event& event, const TopologyLink& link, std::uint64_t factor) {
  const auto scaled = [&](std::uint32_t cost) {
    return std::min<std::uint64_t>(cost * factor, kMaxLinkCost);
  };
  event.cost = scaled(link.cost_ab);
  if (link.cost_ba != link.cost_ab) event.cost_back = scaled(link.cost_ba);
}

class ChurnDraw {
 public:
  ChurnDraw(Scenario& scenario, const Churn& churn)
      : scenario_(scenario),
        churn_(churn),
        random_(random_for(scenario.seed + scramble(scenario.events.size()), Draw::kChurn)),
        targets_(churn.probed_only ? on_shortest_paths(scenario.topology, scenario.traffic.probes)
                                   : everything(scenario.topology)),
        holds_(scenario) {
    for (const Event& event : scenario.events) holds_.add(event);
  }

  void add_poisson() {
    double events_per_draw = 0;
    for (const EventKind kind : churn_.kinds) events_per_draw += is_change(kind) ? 2 : 1;
    events_per_draw /= static_cast<double>(churn_.kinds.size());
    const auto gap = [&] {
      return from_seconds(-std::log1p(-random_.fraction()) * events_per_draw / churn_.per_second);
    };
    for (Duration at = churn_.from + gap(); at + churn_.shortest_hold <= churn_.to; at += gap()) {
      const EventKind kind = churn_.kinds[random_.below(churn_.kinds.size())];
      add(kind, at, std::min(at + draw_between(churn_.shortest_hold, churn_.longest_hold), churn_.to));
    }
  }

  // The small random lateness keeps changes from falling in step with beats and probes.
  void add_isolated() {
    const Duration gap = from_seconds(1 / churn_.per_second);
    std::int64_t turn = 0;
    const Duration hold = gap * churn_.batch;
    for (Duration slot = churn_.from; slot + hold + gap / 10 <= churn_.to; slot += gap) {
      const Duration at = slot + draw_between({}, gap / 10);
      add(churn_.kinds[turn % std::ssize(churn_.kinds)], at, at + hold);
      if (++turn % churn_.batch == 0) slot += hold;
    }
  }

 private:
  Duration draw_between(Duration low, Duration high) {
    return std::chrono::floor<std::chrono::microseconds>(random_.between(low, high));
  }

  void add(EventKind kind, Duration at, Duration until) {
    bool on_router = kind == EventKind::kCrash || kind == EventKind::kPause || kind == EventKind::kStop;
    if (kind == EventKind::kStall) {
      on_router = random_.chance(0.5);
      until = std::min(until, at + draw_between(churn_.shortest_stall, churn_.longest_stall));
    }
    const std::vector<std::size_t>& candidates = on_router ? targets_.routers : targets_.links;
    for (int draw = 0; draw < kDraws && !candidates.empty(); ++draw) {
      const std::size_t target = candidates[random_.below(candidates.size())];
      Event change = on_router ? Event{.at = at, .kind = kind, .router = target}
                               : Event{.at = at, .kind = kind, .link = LinkEnd{target}};
      if (!holds_.is_free(change, until)) continue;
      holds_.hold(change, until);
      if (kind == EventKind::kStall) {
        change.stall = until - at;
        change.stall_loss = churn_.stall_loss;
        return scenario_.events.push_back(change);
      }
      Event repair{.at = until, .kind = repair_of(kind), .link = change.link, .router = change.router};
      if (kind == EventKind::kCost) {
        set_costs(change, scenario_.topology.links()[target], kCostFactor);
        set_costs(repair, scenario_.topology.links()[target], 1);
      }
      scenario_.events.insert(scenario_.events.end(), {change, repair});
      return;
    }
  }

  Scenario& scenario_;
  const Churn& churn_;
  Random random_;
  Targets targets_;
  Holds holds_;
};

}  // namespace

void add_churn(Scenario& scenario, const Churn& churn) {
  if (churn.kinds.empty() || churn.per_second <= 0) return;
  ChurnDraw draw(scenario, churn);
  churn.isolated ? draw.add_isolated() : draw.add_poisson();
  sort_by_time(scenario.events);
}

}  // namespace plantain
