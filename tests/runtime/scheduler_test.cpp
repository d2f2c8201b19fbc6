// Rule L9, and a worker's pace, in virtual time.
#include "runtime/worker/scheduler.hpp"

#include <gtest/gtest.h>

#include <cmath>
#include <set>

namespace plantain {
namespace {

constexpr std::size_t kFullRound = 512 << 10;

struct Conditions {
  Duration wait{};  // For a core, in each round.
  double idle_share = 1;
  double switch_rate = 0;
  double threads = 0;
};

constexpr Conditions kBusy{200us, 0.3, 15'000, 3};
constexpr Conditions kSwamped{5ms, 0, 15'000, 50};

// A worker on a host of 100 cores.
class ModelWorker final : WorkerHost {
 public:
  struct Setup {
    Batching batching = Batching::kAdaptive;
    bool is_pinned = false;
    bool has_quota = false;
    unsigned seed = 1;
  };

  explicit ModelWorker(const Setup& given)
      : setup(given), scheduler({given.batching, 1, kFullRound, given.seed}, *this, now) {}
  ModelWorker() : ModelWorker(Setup{}) {}

  void pass(Duration time) {
    now += time;
    const double ticks = 1e4 * (time / 1.0s);
    all_ += ticks;
    idle_ += ticks * host.idle_share;
    switches_ += ticks / 100 * host.switch_rate;
  }

  void begin_round() {
    pass(host.wait);
    queueing_.waited += host.wait;
    ++queueing_.turns;
    scheduler.begin_round(now);
  }

  void end_round() {
    pass(work);
    queueing_.ran += work;
    totals.packets += 10;
    totals.passed_on += is_transit ? 10 : 0;
    plan = scheduler.end_round(now, totals);
  }

  // It reads `bytes` of data from the links.
  void make_round(std::size_t bytes) {
    scheduler.note_ready(Input::kLinks);
    begin_round();
    while (scheduler.next_input(now)) {
      scheduler.note_read({}, false, now);
      scheduler.note_message(bytes, bytes > 0);
    }
    end_round();
  }

  // Data comes so often. Returns the mean time between rounds.
  Duration run_for(Duration time, Duration gap = 200us, double bytes_per_second = 1e6) {
    const Instant start = now;
    int rounds = 0;
    for (Duration away = gap; now < start + time; ++rounds) {
      const Instant began = now;
      make_round(static_cast<std::size_t>(bytes_per_second * (away / 1.0s)));
      pass(std::max(plan.pause, gap - (now - began)));
      away = now - began;
    }
    return (now - start) / rounds;
  }

  Duration settle(const Conditions& conditions, Duration gap = 200us) {
    host = conditions;
    run_for(3s, gap);
    return run_for(1s, gap);
  }

  Setup setup;
  Conditions host;
  Duration work = 10us;
  bool is_transit = false;
  Instant now{1h};
  int nice = kWorkerNice;
  int looks = 0;
  Scheduler::Totals totals;
  Scheduler::Plan plan;
  Scheduler scheduler;

 private:
  CoreQueueing queueing() override { return queueing_; }
  Duration cpu_used() override { return queueing_.ran; }
  CoreTicks ticks() override {
    return ++looks, CoreTicks{std::llround(idle_), std::llround(all_), std::llround(switches_)};
  }
  double runnable_threads() override { return host.threads; }
  bool has_quota() override { return setup.has_quota; }
  bool has_cores_for(unsigned /*workers*/) override { return setup.is_pinned; }
  void set_nice(int steps) override { nice = steps; }

  CoreQueueing queueing_;
  double all_ = 0;
  double idle_ = 0;
  double switches_ = 0;
};

Duration pause_under(const Conditions& conditions) {
  ModelWorker worker;
  worker.settle(conditions);
  return worker.plan.pause;
}

TEST(Scheduler, NeverPausesWithACoreToSpareAndDoesNotEvenLookAtTheHost) {
  ModelWorker worker;
  EXPECT_EQ(worker.settle({90us, 0.1, 20'000, 1}), 200us);
  EXPECT_EQ(worker.looks, 0);
}

TEST(Scheduler, NeverPausesOnIdleCoresHoweverSlowlyTheyWake) {
  ModelWorker worker;
  worker.settle(kSwamped);
  worker.settle({5ms, 0.75, 20'000, 1});
  EXPECT_EQ(worker.plan.pause, 0ns);
}

TEST(Scheduler, PausesLongerTheFullerTheHostAndFarLongerOnlyIfItStaysStarved) {
  EXPECT_GT(pause_under({150us, 0.2}), 0ns);
  EXPECT_GT(pause_under({400us, 0.2}), pause_under({150us, 0.2}));
  EXPECT_LE(pause_under({1500us, 0}), 8ms);
  EXPECT_LE(pause_under({100ms, 0.1}), 8ms);
  EXPECT_GT(pause_under({5ms, 0}), 30ms);
  EXPECT_LE(pause_under({100ms, 0}), 50ms);
}

TEST(Scheduler, StopsPausingWhenTheCrowdHasGone) {
  ModelWorker worker;
  worker.settle(kSwamped);
  EXPECT_EQ(worker.settle({20us, 0.2}), 200us);
}

TEST(Scheduler, TakesCoresThatAQuotaWithholdsForFull) {
  ModelWorker worker({.has_quota = true});
  worker.settle({400us, 1});
  EXPECT_GT(worker.plan.pause, 1ms);
}

TEST(Scheduler, PausesNoLongerThanAFullRoundTakesToArriveAndNotAfterOne) {
  ModelWorker worker({.batching = Batching::kAlwaysWait});
  worker.run_for(1s);
  EXPECT_GT(worker.plan.pause, 950us);
  worker.run_for(1s, 200us, 4000.0 * kFullRound);
  EXPECT_GT(worker.plan.pause, 150us);
  EXPECT_LT(worker.plan.pause, 250us);
  worker.make_round(kFullRound);
  EXPECT_EQ(worker.plan.pause, 0ns);
}

TEST(Scheduler, KeepsPausesShortBesideAPacedLink) {
  ModelWorker worker;
  worker.settle(kSwamped);
  EXPECT_GT(worker.plan.pause, 30ms);
  worker.totals.last_paced = worker.now;
  worker.make_round(1000);
  EXPECT_LE(worker.plan.pause, 8ms);
}

TEST(Scheduler, StatesLatenessOnlyWhenShortOfCpuAndForeseesAHubsOnASwampedHost) {
  ModelWorker worker;
  worker.settle(kBusy);
  EXPECT_EQ(worker.plan.late, 0ns);
  worker.host = kSwamped;
  worker.run_for(110ms);
  EXPECT_EQ(worker.plan.late, 60ms);
  EXPECT_FALSE(worker.plan.may_be_woken);
}

TEST(Scheduler, LetsOnlySoManyUrgentDatagramsEndAPause) {
  ModelWorker worker;
  int wakings = 0;
  for (const Instant end = worker.now + 1s; worker.now < end; worker.pass(100us)) {
    worker.make_round(100);
    if (worker.plan.may_be_woken) ++wakings, worker.scheduler.note_woken(worker.now);
  }
  EXPECT_NEAR(wakings, 16 + 50, 1);
}

TEST(Cadence, BeginsOnlyOnABusyHostThatSwitchesOftenAndHasThreadsQueueing) {
  for (const Conditions& host :
       {Conditions{200us, 0.51, 20'000, 3}, {200us, 0.3, 1000, 3}, {50us, 0.3, 20'000, 1}})
    EXPECT_EQ(pause_under(host), 0ns);
  EXPECT_GT(ModelWorker().settle({200us, 0.3, 20'000, 1}), 6ms);
}

TEST(Cadence, IsJoinedByAWorkerThatNeverQueuesItselfUnlessItHasACoreOfItsOwn) {
  const Conditions host{20us, 0.3, 15'000, 3};
  EXPECT_GT(ModelWorker().settle(host), 6ms);
  EXPECT_EQ(ModelWorker({.is_pinned = true}).settle(host), 200us);
}

TEST(Cadence, BeginsAtOnceInAThrongAndEndsAtOnceIfThatWasWrong) {
  for (const double switch_rate : {15'000, 500}) {
    ModelWorker worker;
    worker.host = {20us, 0, switch_rate, 6};
    worker.run_for(60ms);
    EXPECT_GT(worker.run_for(60ms), 5ms);
    worker.run_for(150ms);
    EXPECT_EQ(worker.run_for(2s) > 1ms, switch_rate > 1000);
  }
}

TEST(Cadence, OutlastsTheQueueThatItCuresButNotTheCrowd) {
  for (const Conditions& host : {Conditions{200us, 0.75, 20'000}, {200us, 0.3, 1000}}) {
    ModelWorker worker;
    EXPECT_GT(worker.settle(kBusy), 6ms);
    EXPECT_GT(worker.settle({20us, 0.55, 3000}), 6ms);
    EXPECT_LT(worker.settle(host), 220us);
  }
}

// The load falls with the period about as that of 420 routers does.
TEST(Cadence, ComesToRestAtAnyLoad) {
  for (int percent = 5; percent <= 150; percent += 5) {
    ModelWorker worker;
    std::set<std::int64_t> periods;
    Duration period{};
    for (int step = 0; step < 100; ++step) {
      const double rounds = 3.0ms / (3ms + period * 2 / 3);
      const double busy = percent / 100.0 * (0.3 + 0.7 * rounds);
      worker.host = {20us, std::max(1 - busy, 0.0), 150 * percent * rounds, 3};
      period = (worker.run_for(100ms) + 1500us) / 3300us * 3300us;
      if (step >= 25) periods.insert(period / 1us);
    }
    EXPECT_EQ(periods.size(), 1) << percent;
  }
}

TEST(Cadence, GivesAHubTwiceTheTurnsAndTheControlThreadsPriorityForAsLongAsItLasts) {
  ModelWorker hub;
  hub.is_transit = true;
  EXPECT_NEAR(hub.settle(kBusy) / 1us, 3300, 20);
  EXPECT_EQ(hub.nice, 0);
  EXPECT_EQ(hub.settle({}), 200us);
  EXPECT_EQ(hub.nice, kWorkerNice);
}

TEST(Cadence, KeepsItsPlaceHoweverLateARoundBegan) {
  ModelWorker worker;
  worker.settle(kBusy);
  for (const Duration late : {0us, 700us, 5999us}) {
    const Instant turn = worker.now;
    worker.pass(late);
    worker.make_round(1000);
    worker.pass(worker.plan.pause);
    EXPECT_EQ(worker.now, turn + 6600us);
  }
}

TEST(Scheduler, GivesInputsEqualTimeHoweverUnequalTheReadsAndWhateverWentBefore) {
  ModelWorker worker;
  std::array<Duration, kInputs> served{};
  const auto serve = [&](Duration time) {
    for (const Instant end = worker.now + time; worker.now < end; worker.end_round()) {
      worker.begin_round();
      while (const std::optional<Input> input = worker.scheduler.next_input(worker.now)) {
        const Duration cost = input == Input::kLinks ? 300us : 3us;
        worker.scheduler.note_read({}, true, worker.now);
        worker.pass(cost);
        served[raw(*input)] += cost;
      }
      EXPECT_TRUE(worker.scheduler.has_backlog());
    }
  };
  worker.scheduler.note_ready(Input::kLinks);
  serve(1s);
  EXPECT_TRUE(worker.plan.goes_on);
  served = {};
  worker.scheduler.note_ready(Input::kTun);
  serve(10ms);
  EXPECT_LE(std::chrono::abs(served[raw(Input::kLinks)] - served[raw(Input::kTun)]), 600us);
}

TEST(Scheduler, KnowsAnInputToBeEmptyAsOfItsPollUnlessAStallMayHaveFollowedThat) {
  ModelWorker worker;
  const auto read_until_after = [&](Duration sleep) {
    const Instant before = worker.now;
    worker.pass(sleep);
    worker.make_round(0);
    return worker.scheduler.all_read_until() - before;
  };
  EXPECT_EQ(read_until_after(1s), 0ns);
  EXPECT_EQ(read_until_after(100ms), 100ms);
  EXPECT_EQ(read_until_after(200ms), 0ns);
}

TEST(Scheduler, EndsARoundSoonerIfItReadsTheDevice) {
  for (const auto& [input, reads] : {std::pair(Input::kLinks, 32), std::pair(Input::kTun, 16)}) {
    ModelWorker worker;
    worker.scheduler.note_ready(input);
    worker.begin_round();
    while (worker.scheduler.next_input(worker.now)) {
      worker.scheduler.note_read({}, true, worker.now);
      worker.scheduler.note_message(64 << 10, true);
    }
    EXPECT_EQ(worker.scheduler.bytes_of_round() >> 16, reads);
  }
}

// Returns how many of the customers' packets it read, of which links refuse all.
int read_refused(ModelWorker& worker, int most) {
  worker.scheduler.note_ready(Input::kAccessPort);
  worker.begin_round();
  int read = 0;
  while (worker.scheduler.next_input(worker.now))
    worker.scheduler.note_read({}, ++read < most, worker.now, 1);
  worker.totals.packets += 1600 - 10 + read;
  worker.end_round();
  return read;
}

TEST(Scheduler, LeavesCustomersUnreadOnlyIfItIsShortOfCpuAndRefusesMuch) {
  ModelWorker worker;
  for (int round = 0; round < 2; ++round) EXPECT_EQ(read_refused(worker, 1000), 1000);
  EXPECT_FALSE(worker.scheduler.is_rationing(worker.now));
  worker.settle(kSwamped);
  read_refused(worker, 1);
  EXPECT_EQ(read_refused(worker, 1000), 101);
  EXPECT_EQ(read_refused(worker, 1000), 101);
  EXPECT_TRUE(worker.scheduler.is_rationing(worker.now));
  EXPECT_FALSE(worker.scheduler.is_rationing(worker.now + 1s));
}

TEST(Scheduler, RationsCustomersWhoSendMoreThanIsReadForAsLongAsTheyDo) {
  ModelWorker worker;
  const auto rounds = [&](int count, Duration waited, Duration growth, bool has_more) {
    for (int round = 0; round < count; ++round) {
      worker.scheduler.note_ready(Input::kAccessPort);
      worker.begin_round();
      EXPECT_EQ(worker.scheduler.next_input(worker.now), Input::kAccessPort);
      worker.pass(10ms);
      worker.scheduler.note_read(waited + round * growth, has_more, worker.now);
      worker.end_round();
    }
    return worker.scheduler.is_rationing(worker.now);
  };
  EXPECT_FALSE(rounds(50, 1200ms, -10ms, true)) << "it is catching up after a pause";
  EXPECT_FALSE(rounds(1, 0ms, 0ms, false));
  EXPECT_TRUE(rounds(100, 0ms, 7ms, true));
  EXPECT_TRUE(rounds(500, 5ms, 0ms, true));
  EXPECT_FALSE(rounds(110, 0ms, 0ms, false));
}

TEST(Priority, RisesByTheRateUntilASecondAfterABacklogForWantOfACore) {
  for (const auto& [rate, raised] : {std::pair{50e6, 0}, {210e6, -4}, {2e9, -8}}) {
    ModelWorker worker;
    worker.run_for(1s, 200us, rate);
    worker.make_round(1 << 20);
    EXPECT_EQ(worker.nice, 5) << "it had a core";
    worker.host.wait = 50us;
    worker.run_for(110ms, 200us, rate);
    EXPECT_EQ(worker.nice, 5) << "it had no backlog";
    worker.make_round(1 << 20);
    EXPECT_EQ(worker.nice, raised);
    worker.run_for(990ms, 200us, rate);
    EXPECT_EQ(worker.nice, raised);
    worker.run_for(20ms, 200us, rate);
    EXPECT_EQ(worker.nice, 5);
  }
}

TEST(Priority, OnlyOnASwampedHostDoesTransitGoAheadBeforeItIsBehind) {
  ModelWorker worker;
  worker.settle(kSwamped);
  EXPECT_EQ(worker.nice, 5);
  worker.is_transit = true;
  worker.settle(kSwamped);
  EXPECT_EQ(worker.nice, -3);
  worker.settle({});
  EXPECT_EQ(worker.nice, 5);
}

// It goes round every 10 us.
struct Awake : testing::Test {
  // How long it is allowed to, up to `limit`, if others take `lost` of each round.
  Duration spin(Duration limit, Duration lost = {}) {
    const Instant start = worker.now;
    do {
      worker.pass(lost);
      worker.make_round(100);
    } while (worker.plan.goes_on && worker.now < start + limit);
    return worker.plan.goes_on ? limit : worker.now - start;
  }
  Duration rest(Duration step) {
    const Instant start = worker.now;
    for (; !worker.plan.goes_on; worker.make_round(100)) worker.pass(step - worker.work);
    return worker.now - start;
  }

  ModelWorker worker{{.is_pinned = true}};
};

TEST_F(Awake, OnlyOnACoreOfItsOwnAndWhileDataFlows) {
  worker.make_round(0);
  EXPECT_FALSE(worker.plan.goes_on);
  worker.make_round(100);
  const Instant last_data = worker.now;
  EXPECT_FALSE(worker.plan.yields);
  for (worker.make_round(0); worker.plan.goes_on; worker.make_round(0)) ASSERT_TRUE(worker.plan.yields);
  EXPECT_EQ(worker.now - last_data, 10ms);
  worker.pass(1s);
  EXPECT_EQ(spin(1ms), 1ms) << "time asleep is not time lost";
  for (const ModelWorker::Setup setup :
       {ModelWorker::Setup{}, {Batching::kNeverWait, true}, {Batching::kAdaptive, true, true}}) {
    ModelWorker other(setup);
    other.make_round(100);
    EXPECT_FALSE(other.plan.goes_on);
  }
}

TEST_F(Awake, BetweenTheRoutersOwnBeats) {
  for (int beat = 0; beat < 100; ++beat) {
    ASSERT_EQ(spin(15ms), 15ms);
    worker.pass(300us);
  }
}

TEST_F(Awake, GivesASharedCoreUpAndTriesEverMoreSeldom) {
  Duration awake{};
  for (const Instant end = worker.now + 10min; worker.now < end; rest(1ms)) awake += spin(1s, 10us);
  EXPECT_LT(awake, 30ms);
}

TEST_F(Awake, AnIsolatedStallCostsOnlyAShortRest) {
  for (int stall = 0; stall < 10; ++stall) {
    ASSERT_EQ(spin(100ms), 100ms);
    worker.pass(5ms);
    ASSERT_EQ(spin(1ms), worker.work);
    ASSERT_EQ(rest(1ms), 2ms);
  }
}

}  // namespace
}  // namespace plantain
