// Rules L3 to L5: a sound link stays in however full it is, a bad one does not hide, and each says why.
#include <gmock/gmock.h>

#include "core/linkstate/flap_damping.hpp"
#include "link/suites.hpp"

namespace plantain {
namespace {

using enum HealthReason;
using testing::ElementsAre;
using testing::Pair;

bool carries_data(ByteView datagram) { return is_data(load<DatagramHeader>(datagram.data()).kind); }

std::vector<std::pair<Health, HealthReason>> transitions(const TwoEnds::End& end) {
  std::vector<std::pair<Health, HealthReason>> steps;
  for (const auto& [time, verdict] : end.verdicts) {
    if (steps.empty() || steps.back().first != verdict.health)
      steps.emplace_back(verdict.health, verdict.reason);
  }
  return steps;
}

TEST(Health, EachTransitionHasItsReason) {
  TwoEnds pair;
  Fibre& fibre = pair.ends[0].fibre;
  fibre.loss = 0.05;
  pair.offer(10, 2s);
  fibre.loss = 0;
  pair.run_for(3s);
  pair.offer(10, 2s);
  fibre.is_cut = true;
  pair.offer(10, 1s);
  EXPECT_THAT(transitions(pair.ends[0]),
              ElementsAre(Pair(Health::kSound, kAnswered), Pair(Health::kLossy, kLoss),
                          Pair(Health::kOnProbation, kPollsPass), Pair(Health::kSound, kTrafficPasses),
                          Pair(Health::kSilent, kNoAnswer), Pair(Health::kDead, kNoAnswer)));
}

TEST(Health, OneLaneThatIsCutIsFoundSoonThoughTheOthersPass) {
  TwoEnds pair(1, {4, 4});
  pair.offer(20, 1s);
  TwoEnds::End& end = pair.ends[0];
  end.verdicts.clear();
  const unsigned cut = lane_in(load<DatagramHeader>(end.last_sent.data()).kind);
  end.fibre.filters_out = [&](ByteView datagram, std::uint8_t) {
    return lane_in(load<DatagramHeader>(datagram.data()).kind) == cut;
  };
  pair.offer(20, 150ms);
  EXPECT_THAT(transitions(end), ElementsAre(Pair(Health::kSilent, kLaneShutOut)));
}

TEST(Health, ACutOfAFullLinkIsFoundSoon) {
  for (const int cut_end : {0, 1}) {
    TwoEnds pair;
    pair.set_both({.mbps = 20});
    play(pair, {{40}, {.mbps = 5, .from = 1}}, 3s);
    pair.ends[cut_end].fibre.is_cut = true;
    play(pair, {{40}, {.mbps = 5, .from = 1}}, 150ms);
    for (const TwoEnds::End& end : pair.ends) EXPECT_EQ(end.verdict().health, Health::kSilent) << cut_end;
  }
}

TEST(Health, TheNeighborsDataHidesNoLossOfAllOurs) {
  TwoEnds pair;
  play(pair, {{5}, {.mbps = 5, .from = 1}}, 1s);
  pair.ends[0].fibre.filters_out = [](ByteView, std::uint8_t tos) { return tos != kControlTos; };
  play(pair, {{5}, {.mbps = 5, .from = 1}}, 1300ms);
  EXPECT_GE(pair.ends[0].verdict().health, Health::kSilent);
}

TEST(Health, StatedLatenessIsNoSilence) {
  TwoEnds pair;
  pair.ends[0].terms.silence.lateness = 200ms;
  pair.ends[0].install();
  pair.offer(5, 1s);
  pair.ends[1].paused_until = pair.now + 200ms;
  pair.offer(5, 1s);
  EXPECT_THAT(transitions(pair.ends[0]), ElementsAre(Pair(Health::kSound, kAnswered)));
}

TEST(Health, AFullLinkHidesNoLossOfItsOwn) {
  int missed = 0;
  for (std::uint64_t seed = 1; seed <= 10; ++seed) {
    TwoEnds pair(seed);
    pair.set_both({.delay = 5ms, .mbps = 10, .queue = 50ms});
    settle(pair);
    play(pair, {{15}}, 4s);
    EXPECT_FALSE(pair.was_ever_costed_out()) << seed;
    pair.ends[0].fibre.loss = 0.1;
    play(pair, {{15}}, 3s);
    missed += pair.ends[0].verdict().health != Health::kLossy;
  }
  EXPECT_EQ(missed, 0);
}

TEST(Health, AFewShortStallsEarnNoGrade) {
  for (const double mbps : {0, 2}) {
    TwoEnds pair;
    pair.offer(mbps, 1s);
    for (int stall = 0; stall < 4; ++stall) {
      pair.ends[0].fibre.loss = 1;
      pair.ends[0].link().check();
      pair.offer(mbps, 8ms);
      pair.ends[0].fibre.loss = 0;
      pair.offer(mbps, 492ms);
    }
    EXPECT_FALSE(pair.was_ever_costed_out()) << mbps;
  }
}

// The control plane's view of end 0. Traffic is offered only while that is clean, as if there were a way
// round.
struct Standing : testing::Test {
  bool is_out() const { return standing.loss_grade() > 0 || standing.is_held_down(pair.now); }
  void offer(double mbps, Duration time) {
    pair.offer(mbps, time);
    for (const auto& [at, verdict] : std::exchange(pair.ends[0].verdicts, {})) standing.hear(verdict, at);
  }
  int returns_within(Duration time) {
    int returns = 0;
    for (const Instant end = pair.now + time; pair.now < end;) {
      const bool was_out = is_out();
      offer(was_out ? 0 : 4, 50ms);
      returns += was_out && !is_out();
    }
    return returns;
  }
  void lose_only_under_traffic() {
    pair.ends[0].fibre.filters_out = [&](ByteView datagram, std::uint8_t) {
      return carries_data(datagram) && pair.now < pair.packets.back().sent + 20ms && pair.random.chance(0.2);
    };
  }

  TwoEnds pair;
  FlapDamping standing;
};

TEST_F(Standing, ALinkThatLosesOnlyUnderTrafficStaysOutLongerEachTime) {
  lose_only_under_traffic();
  EXPECT_LE(returns_within(40s), 3);
  ASSERT_TRUE(is_out());

  // As the only way it is tried by its traffic.
  pair.ends[0].fibre.filters_out = {};
  offer(4, 3s);
  EXPECT_FALSE(is_out());
}

TEST(Relapse, CostsNoMoreForEarlierFailures) {
  FlapDamping standing;
  Instant now{1h};
  for (int failure = 0; failure < 4; ++failure) standing.note_failure(now += 1s);
  for (const unsigned grade : {3, 0, 3, 0})
    standing.hear({.liveness = Liveness::kAlive, .loss_grade = grade}, now += 1s);
  EXPECT_TRUE(standing.is_held_down(now + 1s));
  EXPECT_FALSE(standing.is_held_down(now + 1500ms));
}

TEST_F(Standing, NeedEndsAHold) {
  lose_only_under_traffic();
  returns_within(15s);
  ASSERT_TRUE(standing.is_held_down(pair.now));
  standing.advise({.is_needed = true});
  EXPECT_FALSE(is_out());
}

TEST_F(Standing, SeparateSpellsOfLossAreNotHeldAgainstALink) {
  for (int spell = 0; spell < 3; ++spell) {
    pair.ends[0].fibre.loss = 0.1;
    returns_within(1500ms);
    ASSERT_TRUE(is_out());
    pair.ends[0].fibre.loss = 0;
    EXPECT_EQ(returns_within(2700ms), 1);
    returns_within(3s);
  }
}

TEST_F(Standing, AClearMendIsBelievedWithinTwoSeconds) {
  returns_within(1s);
  pair.ends[0].fibre.loss = 0.4;
  EXPECT_EQ(returns_within(3s), 0);
  pair.ends[0].fibre.loss = 0;
  EXPECT_EQ(returns_within(1500ms), 1);
}

}  // namespace
}  // namespace plantain
