#include "lab/sim/random_faults.hpp"

#include <algorithm>
#include <array>

#include "lab/sim/draws.hpp"
#include "lab/sim/random_network.hpp"

namespace plantain::sim {
namespace {

using std::chrono::seconds;

// Puts the clock before 1970, so that the sequence numbers of two empty starts begin alike.
constexpr seconds kBeforeTheEpoch{-4'000'000'000};
constexpr seconds kCenturiesAhead{7'000'000'000};
constexpr double kSurge = 100;
constexpr std::size_t kSurgesPerBurst = 3;

// Writes one episode's events, moving a cursor through time.
class Episode {
 public:
  Episode(Random& random, const Topology& topology, Duration start, std::vector<Event>& events)
      : random_(random), topology_(topology), now_(start), events_(events) {}

  void single_fault() { fault_and_repair(0.5); }

  void churn() {
    const Duration start = now_;
    const Duration length = any_scale_between(random_, 20ms, 1s);
    for (std::size_t left = 3 + random_.below(10); left > 0; --left) {
      now_ = start + any_scale_between(random_, length / 20, length);
      fault_and_repair(0.85);
    }
  }

  void cost_changes() {
    for (std::size_t left = 2 + random_.below(12); left > 0; --left) {
      change_cost(any_link());
      wait(1ms, 200ms);
    }
  }

  // A point of presence loses power and boots into a topology that has changed.
  void power_failure() {
    const std::vector<RouterIndex> pop = some_routers();
    for (const RouterIndex router : pop) add(EventKind::kCrash).router = router;
    wait(10ms, 1s);
    change_cost(any_link());
    for (const RouterIndex router : pop) {
      wait(100us, 100ms);
      restart(router);
    }
  }

  // At gaps either side of the dead interval, and short enough to fall in the summary exchange.
  void restart_loop() {
    const RouterIndex router = any_router();
    for (std::size_t left = 2 + random_.below(9); left > 0; --left) {
      restart(router);
      if (random_.chance(0.15)) {
        add(EventKind::kCrash).router = router;
        wait(Timers{}.dead - 100ms, Timers{}.dead + 100ms);
        restart(router);
      }
      wait(200us, 150ms);
    }
  }

  // A router forgets everything while cut off from all who hold its newest advertisement, and counts up
  // to about the same sequence number with other contents.
  void amnesia() {
    std::vector<RouterIndex> side = draw_cluster(random_, topology_, 1 + random_.below(3));
    const std::size_t changes = random_.below(4);
    forget_and_change(side, changes);
    add(EventKind::kPartition).routers = side;
    forget_and_change(side, changes + random_.below(3));
    wait(10ms, 1s);
    add(EventKind::kHeal);
  }

  void long_pause() {
    const RouterIndex router = any_router();
    add(EventKind::kPause).router = router;
    const Duration end = now_ + any_scale_between(random_, 20ms, random_.chance(0.03) ? 30s : 2s);
    wait(1ms, 20ms);
    change_cost(any_link());
    now_ = end;
    add(EventKind::kResume).router = router;
  }

  void partitions() {
    for (std::size_t left = 1 + random_.below(3); left > 0; --left) {
      add(EventKind::kPartition).routers = some_routers();
      wait(10ms, 1200ms);
      change_cost(any_link());
      if (left > 1 || random_.chance(0.8)) add(EventKind::kHeal);
      wait(1ms, 300ms);
    }
  }

  // A duct is dug up.
  void cuts_together() {
    std::vector<LinkEnd> cut(2 + random_.below(4));
    for (LinkEnd& end : cut) fail(end = any_link());
    wait(10ms, 1500ms);
    for (const LinkEnd end : cut) {
      if (random_.chance(0.7)) add(EventKind::kLinkUp).link = end;
    }
  }

  // A link flaps ten times a second, and then often becomes a router's only way out.
  void flapping() {
    const LinkEnd flapper = any_link();
    const EventKind kind = one_of(random_, {EventKind::kLinkDown, EventKind::kLinkCut});
    for (std::size_t left = 3 + random_.below(12); left > 0; --left) {
      add(kind).link = flapper;
      wait(40ms, 70ms);
      add(EventKind::kLinkUp).link = flapper;
      wait(30ms, 60ms);
    }
    if (random_.chance(0.3)) return;
    for (const LinkIndex link : topology_.links_of(topology_.links()[flapper.link].a)) {
      if (link != flapper.link) fail({link, 0});
    }
  }

  void bad_links() {
    for (std::size_t left = 1 + random_.below(3); left > 0; --left) impair(any_link());
  }

  void rolling_upgrade() {
    const Mode mode = one_of(random_, {Mode::kLegacy, Mode::kMultipath});
    for (std::size_t left = 1 + random_.below(4); left > 0; --left) {
      const RouterIndex router = any_router();
      if (random_.chance(0.5)) {
        add(EventKind::kStop).router = router;
        wait(100ms, 700ms);
      }
      restart(router).mode = mode;
      wait(1ms, 300ms);
    }
  }

  // Views differ for only milliseconds after a failure is noticed, which light traffic would often miss.
  void surge_after(const Event& failure) {
    const bool is_told = failure.kind == EventKind::kLinkDown;
    now_ = failure.at + (is_told ? 0ms : one_of<Duration>(random_, {0ms, Timers{}.suspect}));
    add(EventKind::kOverload).factor = kSurge;
    wait(5ms, 30ms);
    add(EventKind::kOverload).factor = 1;
  }

 private:
  Event& add(EventKind kind) { return events_.emplace_back(Event{.at = now_, .kind = kind}); }
  void wait(Duration low, Duration high) { now_ += any_scale_between(random_, low, high); }

  RouterIndex any_router() { return random_.below(topology_.routers().size()); }
  LinkEnd any_link() { return {random_.below(topology_.links().size()), random_.chance(0.5) ? 1U : 0U}; }
  std::vector<RouterIndex> some_routers() {
    return draw_cluster(random_, topology_, 1 + random_.below(topology_.routers().size() / 2));
  }

  void fail(LinkEnd end) {
    Event& event = add(one_of(random_, {EventKind::kLinkDown, EventKind::kLinkCut}));
    event.link = end;
    event.one_way = event.kind == EventKind::kLinkCut && random_.chance(0.4);
  }

  void change_cost(LinkEnd end) {
    const std::uint32_t usual = topology_.links()[end.link].cost_ab;
    Event& event = add(EventKind::kCost);
    event.link = end;
    event.one_way = random_.chance(0.3);
    event.cost =
        std::min(kMaxLinkCost, one_of(random_, {1U, 2U, usual, usual + 1, usual * 10, kMaxLinkCost}));
  }

  void impair(LinkEnd end) {
    Event& event = add(EventKind::kImpair);
    event.link = end;
    event.impairment.loss = one_of(random_, {0.F, 0.F, 0.01F, 0.05F, 0.2F, 0.4F});
    event.impairment.duplicate = one_of(random_, {0.F, 0.05F, 0.5F});
    event.impairment.reorder = one_of(random_, {0.F, 0.05F, 0.5F});
    if (random_.chance(0.25)) event.impairment = {.max_datagram = one_of(random_, {600U, 1200U})};
    if (event.impairment.loss > 0) event.impairment.burst = one_of(random_, {1U, 1U, 4U, 30U});
    if (random_.chance(0.2)) event.impairment.rate_mbps = one_of(random_, {1.F, 2.F, 10.F});
    event.impairment.data_only = random_.chance(0.3);
    if (event.impairment.data_only && random_.chance(0.5)) event.impairment.loss = 1;
    if (random_.chance(0.2)) event.extra_delay = any_scale_between(random_, 1ms, 60ms);
  }

  Event& restart(RouterIndex router) {
    Event& event = add(EventKind::kRestart);
    event.router = router;
    event.disk = one_of(random_, {Disk::kKept, Disk::kEmpty, Disk::kOld});
    event.clock_offset = one_of<seconds>(random_, {0s, 0s, -1h, -24h, 24h, kBeforeTheEpoch, kCenturiesAhead});
    return event;
  }

  void forget_and_change(const std::vector<RouterIndex>& side, std::size_t changes) {
    for (const RouterIndex router : side) {
      Event& event = restart(router);
      event.disk = Disk::kEmpty;
      event.clock_offset = kBeforeTheEpoch;
    }
    wait(50ms, 300ms);
    const auto links = topology_.links_of(side[0]);
    for (; changes > 0 && !links.empty(); --changes) {
      change_cost({pick(random_, links), 0});
      wait(10ms, 100ms);
    }
  }

  void fault_and_repair(double repaired) {
    const Event repair = random_.chance(0.7) ? break_link(any_link()) : break_router(any_router());
    if (!random_.chance(repaired)) return;
    wait(1ms, 1500ms);
    events_.emplace_back(repair).at = now_;
  }

  // These two return the repair.
  Event break_link(LinkEnd end) {
    if (random_.chance(0.2)) {
      add(EventKind::kDrain).link = end;
      return {.kind = EventKind::kUndrain, .link = end};
    }
    if (random_.chance(0.2)) {
      impair(end);
    } else {
      fail(end);
    }
    return {.kind = EventKind::kLinkUp, .link = end};
  }

  Event break_router(RouterIndex router) {
    const EventKind kind =
        one_of(random_, {EventKind::kCrash, EventKind::kStop, EventKind::kPause, EventKind::kDrain});
    add(kind).router = router;
    if (kind == EventKind::kPause) return {.kind = EventKind::kResume, .router = router};
    if (kind == EventKind::kDrain) return {.kind = EventKind::kUndrain, .router = router};
    return {.kind = EventKind::kRestart, .router = router};
  }

  Random& random_;
  const Topology& topology_;
  Duration now_;
  std::vector<Event>& events_;
};

struct Plot {
  void (Episode::*write)();
  unsigned weight;
};

constexpr std::array<Plot, 12> kPlots{{
    {&Episode::single_fault, 3},
    {&Episode::churn, 5},
    {&Episode::cost_changes, 2},
    {&Episode::power_failure, 2},
    {&Episode::restart_loop, 2},
    {&Episode::amnesia, 2},
    {&Episode::long_pause, 2},
    {&Episode::partitions, 2},
    {&Episode::cuts_together, 2},
    {&Episode::flapping, 2},
    {&Episode::bad_links, 2},
    {&Episode::rolling_upgrade, 2},
}};

constexpr std::array<Plot, 4> kRestartPlots{{
    {&Episode::power_failure, 2},
    {&Episode::restart_loop, 3},
    {&Episode::amnesia, 1},
    {&Episode::rolling_upgrade, 1},
}};

std::vector<Event> some_failures(Random& random, std::vector<Event> events) {
  std::erase_if(events, [](const Event& event) {
    return event.kind != EventKind::kLinkDown && event.kind != EventKind::kLinkCut &&
           event.kind != EventKind::kCrash && event.kind != EventKind::kRestart;
  });
  random.shuffle(events);
  events.resize(std::min(events.size(), kSurgesPerBurst));
  return events;
}

}  // namespace

std::vector<Event> draw_burst(Random& random, const Topology& topology, Duration start, bool with_restarts) {
  std::vector<Event> events;
  const auto add_episodes = [&](const auto& plots, Duration latest) {
    for (std::size_t left = 1 + random.below(3); left > 0; --left) {
      Episode episode(random, topology, start + any_scale_between(random, 1ms, latest), events);
      (episode.*pick_weighted(random, plots).write)();
    }
  };
  add_episodes(kPlots, 300ms);
  // Late enough for some to meet the repairs of the others, and the costs that routers still remember.
  if (with_restarts) add_episodes(kRestartPlots, 2s);
  for (const Event& failure : some_failures(random, events)) {
    Episode(random, topology, start, events).surge_after(failure);
  }
  sort_by_time(events);
  return events;
}

}  // namespace plantain::sim
