// Rule F14: pulses watch an idle link, and its workers sleep.
#include <gtest/gtest.h>

#include "control/fake_network.hpp"
#include "core/linkstate/idle_link_monitor.hpp"

namespace plantain {
namespace {

// Whose second router's wall clock is so far ahead.
struct IdleLink : FakeNetwork {
  explicit IdleLink(Duration lead, bool has_pulses = true) : FakeNetwork(2, {{0, 1}}) {
    carries_pulses = has_pulses;
    (*this)[1].clock_lead = lead;
    start_all();
    run(1s);
  }

  int count_in(Duration time, bool (*counts)(DatagramKind)) {
    int count = 0;
    lose = [&](const Flight& flight) {
      count += counts(load<DatagramHeader>(flight.bytes.data()).kind);
      return false;
    };
    run(time);
    lose = [](const Flight&) { return false; };
    return count;
  }
  bool is_either(LinkStatus status) {
    return (*this)[0].status(1) == status || (*this)[1].status(1) == status;
  }
};

struct TimesToFind {
  Duration longest{};
  Duration total{};
};

TimesToFind times_to_find(bool has_pulses, bool (*is_lost)(const Flight&)) {
  TimesToFind times;
  for (const Duration lead : {0ms, 37ms}) {
    for (Duration when = 0ms; when < 100ms; when += 1ms) {
      IdleLink link(lead, has_pulses);
      link.run(when);
      link.lose = is_lost;
      const Duration time = link.run_until([&] { return link.is_either(LinkStatus::kSuspect); }, 5s);
      times = {std::max(times.longest, time), times.total + time};
    }
  }
  return times;
}

TEST(Pulses, ReplaceAnIdleLinksPollsAndBeats) {
  IdleLink link(40ms);
  EXPECT_LE(link.count_in(9s, is_report), 15) << "polls would take 270";
  EXPECT_LE(link.count_in(9s, [](DatagramKind kind) { return kind != DatagramKind::kBeat; }), 2 * 90 + 15);
  // Only these show that news would cross.
  EXPECT_LE(link.count_in(9s, [](DatagramKind kind) { return kind == DatagramKind::kBeat; }), 2 * 9);
}

TEST(Pulses, OfRoutersInStepNeedOneLookAtMost) {
  for (const Duration time_of_day : {-1234ms, 50ms, 1'800'000'000'077ms}) {
    const auto beat = [&](std::size_t ports) { return time_to_beat_in_step(time_of_day, ports, 100ms); };
    EXPECT_LT(beat(1) - beat(255), kPulseGrace);
    EXPECT_GT(beat(2) - beat(9), 1ms) << "an edge router finds its hubs' pulses at its own beat";
  }
}

TEST(Pulses, AreNotSentBesideTraffic) {
  IdleLink link(40ms);
  link.carries_data = true;
  link.run(200ms);
  EXPECT_EQ(link.count_in(5s, [](DatagramKind kind) { return kind == DatagramKind::kPulse; }), 0);
}

TEST(Pulses, ShowAFailureOfEitherDirectionAsSoonAsPolls) {
  for (const auto is_lost :
       {+[](const Flight&) { return true; },
        +[](const Flight& flight) { return flight.channel == Channel::kData; },
        +[](const Flight& flight) { return flight.from == 0; },
        +[](const Flight& flight) { return flight.from == 1 && flight.channel == Channel::kData; }}) {
    const TimesToFind polls = times_to_find(false, is_lost);
    const TimesToFind pulses = times_to_find(true, is_lost);
    EXPECT_LE(pulses.longest / 1ms, polls.longest / 1ms);
    EXPECT_LE(pulses.total / 1ms, polls.total / 1ms);
  }
}

TEST(Pulses, LeaveALossyLinkToPolls) {
  IdleLink link(40ms);
  link.lose = [&](const Flight& flight) { return flight.channel == Channel::kData && link.chance(0.1); };
  EXPECT_LT(link.run_until([&] { return link.is_either(LinkStatus::kLossy); }, 10s), 5s);
}

TEST(Pulses, DoNotKeepALinkUpThatBlocksFlooding) {
  for (const bool both_ways : {true, false}) {
    IdleLink link(40ms);
    link.run(4s);
    link.lose = [&](const Flight& flight) {
      return flight.channel != Channel::kData && (both_ways || flight.to == 0);
    };
    link.run(3s);
    EXPECT_FALSE(link.is_either(LinkStatus::kUp)) << both_ways;
  }
}

TEST(Pulses, KeepALinkUpThatGetsNoBeatsButAnswers) {
  IdleLink link(40ms);
  link.run(4s);
  for (const std::size_t end : {0, 1}) link[end].events.clear();
  link.lose = [](const Flight& flight) { return flight.channel == Channel::kBeat; };
  link.run(10s);
  for (const std::size_t end : {0, 1}) EXPECT_TRUE(link[end].seen<LinkChanged>().empty());
}

TEST(Pulses, LeaveALinkToPollsWhileAClassAsksForDelays) {
  IdleLink link(40ms);
  link[0].settings.mode = Mode::kMultipath;
  link[0].settings.classes = {{{46}, PathChoice::kFastest}};
  link.start(0, {.reserved = link[0].reserved});
  link.run(5s);
  EXPECT_GT(link.count_in(9s, is_report), 200);
}

TEST(Pulses, ThatAreAllLostHarmNothing) {
  IdleLink link(40ms);
  for (const std::size_t end : {0, 1}) link[end].events.clear();
  link.lose = [](const Flight& flight) {
    return flight.from == 0 && load<DatagramHeader>(flight.bytes.data()).kind == DatagramKind::kPulse;
  };
  link.run(10s);
  for (const std::size_t end : {0, 1}) EXPECT_TRUE(link[end].seen<LinkChanged>().empty());
}

}  // namespace
}  // namespace plantain
