// No loss beside room: whatever has happened, traffic that the network can carry ends up being carried.
#include <fmt/format.h>
#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include "common/base/parallel.hpp"
#include "sim/load/drawn_stories.hpp"

namespace plantain::sim {
namespace {

using Offer = LoadStory::Offer;
using SetRate = LoadStory::SetRate;
using SetLoss = LoadStory::SetLoss;
using Restart = LoadStory::Restart;

constexpr RouterIndex kA = 0;
constexpr RouterIndex kB = 1;
constexpr RouterIndex kC = 2;
constexpr bool kStated = true;
constexpr bool kUnstated = false;
constexpr double kMostLoss = 0.001;

// The first demand goes from a to b.
LoadStory legacy(std::size_t routers, std::vector<LoadStory::Link> links,
                 std::vector<LoadStory::Step> steps) {
  return {.modes = std::vector(routers, Mode::kLegacy),
          .links = std::move(links),
          .demands = {{kA, {kB}}},
          .steps = std::move(steps)};
}

// The first link's way round is by c, and narrow from there on. The other demands go from c to b, and back.
LoadStory triangle(const LoadStory::Link& direct, double narrow, bool is_stated,
                   std::vector<LoadStory::Step> steps) {
  LoadStory story =
      legacy(3, {direct, {kA, kC, 100, is_stated}, {kC, kB, narrow, is_stated}}, std::move(steps));
  story.demands.push_back({kC, {kB}});
  story.demands.push_back({kB, {kC}});
  return story;
}

void expect_no_loss(LoadStory story, Duration grace = 2s) {
  for (story.seed = 1; story.seed <= 3; ++story.seed)
    EXPECT_LE(loss_after(story, grace, 15s), kMostLoss) << to_string(story);
}

TEST(Room, AWayThatWasFullWhenFirstWantedIsTakenOnceItIsFree) {
  LoadStory story =
      triangle({kA, kB, 10}, 10, kStated, {{0s, Offer{1, 20}}, {3s, Offer{0, 14}}, {8s, Offer{1, 0}}});
  story.modes[kA] = Mode::kMultipath;
  expect_no_loss(story, 2500ms);  // The surge's queue has to drain before its price falls.
}

TEST(Room, TwoShrunkenLinksAreBothLeftForAThird) {
  const std::vector<LoadStory::Link> links{
      {kA, kB, 20, kStated, 10}, {kA, kB, 20, kStated, 11}, {kA, kB, 20, kStated, 12}};
  for (const double second : {2.0, 3.0})
    expect_no_loss(legacy(2, links, {{0s, Offer{0, 8}}, {2s, SetRate{0, 3}}, {7s, SetRate{1, second}}}));
  // Only traffic shows that the second has shrunk, so there are two changes in a row.
  expect_no_loss(legacy(2, links, {{0s, Offer{0, 8}}, {1s, SetRate{1, 2}}, {2s, SetRate{0, 4}}}), 4s);
}

TEST(Room, AShrunkenLinkIsLeftAgainAfterSurgesOnItsWayRound) {
  for (const bool is_stated : {kUnstated, kStated}) {
    for (const int surges : {1, 5}) {
      LoadStory story = triangle({kA, kB, 20}, 6, is_stated, {{0s, Offer{0, 4}}, {2s, SetRate{0, 2.5}}});
      for (int surge = 0; surge < surges; ++surge) {
        story.steps.push_back({6s + surge * 4s, Offer{1, 20}});
        story.steps.push_back({8s + surge * 4s, Offer{1, 0}});
      }
      expect_no_loss(story);
    }
  }
}

TEST(Room, AShrunkenLinkIsLeftAgainAfterItsWayRoundHasDippedManyTimes) {
  for (const bool is_stated : {kUnstated, kStated}) {
    LoadStory story =
        triangle({kA, kB, 10, is_stated}, 10, is_stated, {{0s, Offer{0, 5}}, {4s, SetRate{0, 2}}});
    for (int dip = 0; dip < 5; ++dip) {
      story.steps.push_back({8s + dip * 5s, SetRate{2, 1}});
      story.steps.push_back({10500ms + dip * 5s, SetRate{2, 10}});
    }
    expect_no_loss(story, 3s);
  }
}

TEST(Room, AShrunkenLinkIsLeftOnceOthersMakeRoomOnItsWayRound) {
  expect_no_loss(
      triangle({kA, kB, 20}, 6, kUnstated,
               {{0s, Offer{0, 4}}, {0s, Offer{1, 4.5}}, {3s, SetRate{0, 2.5}}, {10s, Offer{1, 0}}}));
}

TEST(Room, AWayRoundIsProbedForWhatIsWantedAndNotForASurge) {
  expect_no_loss(triangle({kA, kB, 20}, 2, kUnstated,
                          {{0s, Offer{0, 4}},
                           {2s, SetRate{0, 2.5}},
                           {6s, Offer{1, 20}},
                           {8s, Offer{1, 0}},
                           {14s, SetRate{2, 6}}}),
                 3s);
}

TEST(Room, ALossyLinkIsLeftAgainAfterASurgeOnItsWayRound) {
  for (const bool is_stated : {kUnstated, kStated}) {
    expect_no_loss(
        triangle({kA, kB, 100, kUnstated, 10, 100ms}, 6, is_stated,
                 {{0s, Offer{0, 2}}, {1s, SetLoss{0, 0.3}}, {6s, Offer{1, 20}}, {8s, Offer{1, 0}}}));
  }
}

TEST(Room, RestartsDoNotBringAShrunkenLinkBack) {
  LoadStory story = legacy(2, {{kA, kB, 100, kUnstated}, {kA, kB, 100, kUnstated, 50}},
                           {{0s, Offer{0, 4}}, {2s, SetRate{0, 1.5}}});
  for (const RouterIndex router : {kA, kB, kA}) {
    story.steps.push_back({story.steps.back().at + 4s, Restart{router}});
    expect_no_loss(story);
  }
}

TEST(Room, ALinkThatShrinksAsItsRouterRestartsIsLeft) {
  expect_no_loss(triangle({kA, kB, 100, kUnstated}, 100, kUnstated,
                          {{0s, Offer{0, 4}}, {3s, SetRate{0, 1.5}}, {3s, Restart{kA}}}));
}

TEST(Room, AnOverloadThatALossyLinkCannotRelieveDoesNotKeepItInUse) {
  expect_no_loss(triangle({kA, kB, 100, kUnstated, 10, 150ms}, 5, kStated,
                          {{0s, Offer{0, 2}}, {1s, SetLoss{0, 0.25}}, {6s, Offer{2, 8}}}));
}

TEST(Room, ASlightlyLossyLinkStaysInUseWhileItsWayRoundIsTooSmall) {
  for (const bool is_stated : {kUnstated, kStated}) {
    for (const double traffic : {4.75, 8.0})
      expect_no_loss(
          triangle({kA, kB, 100, is_stated}, 5, is_stated, {{0s, Offer{0, traffic}}, {2s, SetLoss{0, 0.03}}}),
          3s);
  }
}

TEST(Room, ASlightlyLossyLinkStaysInUseWhileTheWayToAnotherOwnerIsTooSmall) {
  LoadStory story =
      legacy(3, {{kA, kB}, {kA, kC, 2, kStated, 50}}, {{0s, Offer{0, 4}}, {1s, SetLoss{0, 0.03}}});
  story.demands[0].owners.push_back(kC);
  expect_no_loss(story, 3s);
}

TEST(Room, AThinSecondPathGetsNoMoreThanItCarries) {
  LoadStory story = legacy(2, {{kA, kB}, {kA, kB, 1, kStated, 1000}}, {{0s, Offer{0, 25}}});
  story.modes = {Mode::kMultipath, Mode::kMultipath};
  expect_no_loss(story, 5s);
}

TEST(Room, ASecondPathGetsLessThanABucketIfThatIsTooMuch) {
  LoadStory story = legacy(2, {{kA, kB, 1000}, {kA, kB, 1, kStated, 1000}}, {{0s, Offer{0, 500}}});
  story.modes = {Mode::kMultipath, Mode::kMultipath};
  EXPECT_LE(loss_after(story, 4s, 2s), kMostLoss);
}

// The pair's second path is by c.
LoadStory pair_beside_others(double narrow, bool is_stated, std::vector<LoadStory::Step> steps) {
  LoadStory story = triangle({kA, kB}, narrow, is_stated, std::move(steps));
  story.modes[kA] = story.modes[kB] = Mode::kMultipath;
  story.links[1].delay = 15ms;
  return story;
}

TEST(Room, APairLosesNextToNothingOnASecondPathThatOthersOverload) {
  for (const bool is_stated : {kUnstated, kStated})
    expect_no_loss(pair_beside_others(5, is_stated, {{0s, Offer{0, 12}}, {1s, Offer{1, 5}}}), 5s);
}

TEST(Room, ASecondPathThatOthersOverloadedGetsNoMoreThanItCarriesAfterwards) {
  for (const double others : {2.0, 10.0}) {
    expect_no_loss(
        pair_beside_others(1, kStated, {{0s, Offer{0, 25}}, {0s, Offer{1, others}}, {6s, Offer{1, 0}}}), 3s);
    expect_no_loss(
        pair_beside_others(1, kStated, {{0s, Offer{1, others}}, {5s, Offer{0, 25}}, {8s, Offer{1, 0}}}), 3s);
  }
}

TEST(Room, WhatIsLeftOfAShrunkenLinkIsUsedIfItsWayRoundIsTooSmall) {
  LoadStory story =
      legacy(2, {{kA, kB, 20}, {kA, kB, 6, kStated, 11}}, {{0s, Offer{0, 7}}, {2s, SetRate{0, 4}}});
  story.modes[kA] = Mode::kMultipath;
  expect_no_loss(story, 5s);
}

// The traffic comes from a, and would never cross the full link from c back to a.
TEST(Room, AFullLinkThatTheTrafficWouldNotCrossKeepsNoShrunkenLinkInUse) {
  LoadStory story = triangle({kA, kB, 100, kStated, 30}, 20, kStated,
                             {{0s, Offer{0, 4}}, {0s, Offer{1, 20}}, {2s, SetRate{2, 2}}});
  story.links[1].mbps = 10;
  story.demands[1] = {kC, {kA}};
  expect_no_loss(story);
}

TEST(Room, AFullLinkThatTheTrafficHasMissedBringsNoShrunkenLinkBackAsItGetsFuller) {
  LoadStory story =
      triangle({kA, kB, 100, kStated, 30}, 20, kStated,
               {{0s, Offer{0, 4}}, {0s, Offer{1, 20}}, {2s, SetRate{2, 2}}, {7s, Offer{1, 40}}});
  story.links[1].mbps = 10;
  story.demands[1] = {kC, {kA}};
  EXPECT_LE(loss_after(story, 0s, 5s), kMostLoss);
}

TEST(Room, AThinWayToTheNeighborDoesNotKeepTrafficThatGoesFurther) {
  constexpr RouterIndex kD = 3;
  expect_no_loss(legacy(
      4, {{kA, kC, 10}, {kC, kB, 10}, {kA, kD, 10}, {kD, kB, 10, kStated, 11}, {kA, kC, 1, kStated, 20}},
      {{0s, Offer{0, 5}}, {2s, SetRate{0, 2}}}));
}

TEST(Room, AThinWayToTheNeighborDoesNotKeepTrafficThatHasAnotherOwner) {
  for (const LoadStory::Step& fault : {LoadStory::Step{2s, SetRate{0, 2}}, {2s, SetLoss{0, 0.5}}}) {
    LoadStory story = triangle({kA, kB, 10, kStated, 5}, 1, kStated, {{0s, Offer{0, 5}}, fault});
    story.demands[0].owners.push_back(kC);
    expect_no_loss(story);
  }
}

TEST(Room, AHeavyLossThatIsFirstGradedAsSlightKeepsNoLinkInUse) {
  LoadStory story =
      triangle({kA, kB, 10, kStated, 5}, 1, kStated, {{0s, Offer{0, 5}}, {2s, SetLoss{0, 0.5}}});
  story.demands[0].owners.push_back(kC);
  for (story.seed = 4; story.seed <= 24; ++story.seed)
    EXPECT_LE(loss_after(story, 2s, 2s), kMostLoss) << story.seed;
}

TEST(Room, AMomentsOverloadOfItsWayRoundBringsNoShrunkenLinkBack) {
  expect_no_loss(
      triangle({kA, kB, 20}, 10, kStated,
               {{0s, Offer{0, 4}}, {2s, SetRate{0, 3.5}}, {8s, Offer{1, 10}}, {8250ms, Offer{1, 0}}}),
      500ms);
}

TEST(Room, ALinkThatHasShrunkByAnEighthIsLeft) {
  expect_no_loss(triangle({kA, kB, 10}, 100, kStated, {{0s, Offer{0, 8.8}}, {2s, SetRate{0, 8.7}}}));
  expect_no_loss(
      triangle({kA, kB, 10, kUnstated}, 100, kUnstated, {{0s, Offer{0, 12}}, {5s, SetRate{0, 8.4}}}));
}

TEST(Room, ALinkThatHasShrunkByASixthIsLeftWhateverCameBefore) {
  const std::vector<std::vector<LoadStory::Step>> pasts{
      {{4s, SetRate{0, 2}}, {6s, SetRate{0, 10}}, {18s, SetRate{0, 4.55}}},
      {{4s, SetRate{0, 2}}, {6s, SetRate{0, 4.55}}},
      {{4s, SetRate{0, 4.55}}, {7s, Restart{kA}}}};
  for (std::vector<LoadStory::Step> steps : pasts) {
    steps.insert(steps.begin(), {0s, Offer{0, 5}});
    expect_no_loss(triangle({kA, kB, 10, kUnstated}, 10, kUnstated, steps));
  }
}

TEST(Room, ALossyLinkIsNotNeededForAShrunkenOneThatHasAThirdWay) {
  expect_no_loss(legacy(3, {{kA, kC}, {kC, kB, 5}, {kA, kB, 10, kStated, 22}, {kA, kB, 15, kStated, 24}},
                        {{0s, Offer{0, 6}}, {1s, SetLoss{0, 0.03}}, {8s, SetRate{2, 4}}}));
}

// The traffic comes from a, and would never cross the full link from c back to a.
TEST(Room, AFullLinkThatTheTrafficWouldNotCrossKeepsNoLossyLinkInUse) {
  LoadStory story = triangle({kA, kB, 100, kStated, 30}, 100, kStated,
                             {{0s, Offer{0, 6}}, {0s, Offer{1, 10}}, {2s, SetLoss{2, 0.4}}});
  story.links[1].mbps = 5;
  story.demands[1] = {kC, {kA}};
  expect_no_loss(story);
}

TEST(Room, AThinWayToTheNeighborDoesNotKeepTrafficThatHasAnotherWayFurtherBack) {
  constexpr RouterIndex kD = 3;
  constexpr RouterIndex kE = 4;
  expect_no_loss(legacy(5,
                        {{kA, kC, 10},
                         {kC, kD, 10},
                         {kD, kB, 10},
                         {kC, kD, 1, kStated, 13},
                         {kA, kE, 10, kStated, 15},
                         {kE, kB, 10, kStated, 17}},
                        {{0s, Offer{0, 5}}, {2s, SetRate{1, 2}}}));
}

TEST(Room, TrafficDoesNotTryALinkThatKeepsFailingItsProbes) {
  const LoadStory story =
      triangle({kA, kB, 100, kUnstated}, 100, kUnstated,
               {{0s, Offer{0, 4}}, {2s, SetRate{0, 1}}, {5s, Offer{0, 0}}, {590s, Offer{0, 4}}});
  EXPECT_LE(loss_after(story, 5s, 20s), kMostLoss);
}

TEST(Room, ALegacyRoutersShrunkenLinkIsSharedWithAWayThatIsTooSmall) {
  for (const bool is_stated : {kUnstated, kStated}) {
    LoadStory story =
        triangle({kA, kB, 6, is_stated, 22}, 20, is_stated, {{0s, Offer{0, 7}}, {2s, SetRate{2, 4}}});
    story.modes[kA] = Mode::kMultipath;
    expect_no_loss(story, 5s);
  }
}

// It loses 13% by c, and would lose 82% on the shrunken link.
TEST(Room, AnUpgradedRouterThatWouldNotSeeTheTrafficBringsNoShrunkenLinkBack) {
  LoadStory story = triangle({kA, kB, 10}, 4.9, kStated, {{0s, Offer{0, 5}}, {2s, SetRate{0, 1}}});
  story.modes[kC] = Mode::kMultipath;
  EXPECT_LT(loss_after(story, 1s, 10s), 0.15);
}

LoadStory pair_that_needs_its_shrunken_link() {
  LoadStory story =
      triangle({kA, kB, 80, kUnstated, 18}, 7, kUnstated, {{0s, Offer{0, 6.66}}, {3800ms, SetRate{0, 2.77}}});
  story.modes[kA] = story.modes[kB] = Mode::kMultipath;
  return story;
}

TEST(Room, APairKeepsUsingAShrunkenLinkIfItsOtherPathIsJustTooSmall) {
  expect_no_loss(pair_that_needs_its_shrunken_link(), 5s);
}

// Both ways have reached the highest price, and the first one's share is just what it had shrunk to.
TEST(Room, AMendedLinkAtTheHighestPriceTakesTheLoadOfOneThatDrops) {
  for (const double shrunk : {3.0, 3.1, 3.2}) {
    LoadStory story = legacy(2, {{kA, kB, 12}, {kA, kB, 1, kStated, 11}},
                             {{0s, Offer{0, 4.85}}, {2s, SetRate{0, shrunk}}, {9s, SetRate{0, 12}}});
    story.modes[kA] = Mode::kMultipath;
    EXPECT_LT(loss_after(story, 5s, 5s), 0.01) << shrunk;
  }
}

TEST(Room, ALinkThatASlowPolicerShrinksIsLeft) {
  for (const Duration delay : {10ms, 40ms, 120ms}) {
    expect_no_loss(triangle({kA, kB, 10, kUnstated, 10, delay}, 10, kUnstated,
                            {{0s, Offer{0, 1.3}}, {6s, SetRate{0, 1, 5ms}}}));
  }
}

TEST(Room, ASlightLossSendsNoTrafficToAWayThatIsKnownToBeTooSmall) {
  LoadStory story = triangle({kA, kB, 10}, 2, kStated, {{0s, Offer{0, 5}}, {2s, SetLoss{0, 0.01}}});
  for (story.seed = 1; story.seed <= 20; ++story.seed)
    EXPECT_LE(loss_after(story, 2s, 10s), kMostLoss) << story.seed;
}

// The way round to the neighbour passes the thin link backwards, and so seems too small.
TEST(Room, ASlightlyLossyLinkIsLeftIfTheLinkBeforeItLosesItsTraffic) {
  expect_no_loss(legacy(3, {{kA, kC, 5}, {kC, kB, 100}, {kA, kB, 15, kStated, 22}},
                        {{0s, Offer{0, 6}}, {2s, SetLoss{1, 0.03}}}),
                 5s);
}

TEST(Room, AThinLossyLinkIsLeftOnceItsWayRoundIsMended) {
  expect_no_loss(legacy(2, {{kA, kB, 10, kStated, 10}, {kA, kB, 20, kStated, 11}},
                        {{0s, Offer{0, 6}},
                         {0s, SetRate{1, 2}},
                         {1s, SetLoss{0, 0.03}},
                         {8s, Offer{0, 12}},
                         {12s, SetRate{1, 20}}}),
                 5s);
}

// The other owner, c, has no other link, so what it sends overloads that one whether or not it is left.
TEST(Room, AnOverloadWithNoWayRoundDoesNotEndTheNeedOfALossyLink) {
  LoadStory story = legacy(3, {{kA, kC, 6}, {kA, kB, 2, kStated, 20}},
                           {{0s, Offer{0, 4}}, {0s, Offer{1, 14}}, {2s, SetLoss{0, 0.03}}});
  story.demands = {{kA, {kB, kC}}, {kC, {kA}}};
  expect_no_loss(story, 5s);
}

// The traffic goes from a to b, and would never cross the link from b back to c.
TEST(Room, ALaterOverloadThatALossyLinkTakesNothingOffDoesNotKeepItInUse) {
  LoadStory story =
      legacy(3, {{kA, kC, 100, kUnstated}, {kC, kB, 3.5, kUnstated}, {kA, kB, 100, kUnstated, 22}},
             {{0s, Offer{0, 4.4}}, {3s, SetLoss{0, 0.4}}, {8s, Offer{1, 10}}});
  story.demands.push_back({kB, {kC}});
  expect_no_loss(story, 5s);
}

TEST(Room, ALongLinkThatLosesAThirdIsLeftBesideRoom) {
  for (const bool is_stated : {kUnstated, kStated}) {
    expect_no_loss(triangle({kA, kB, 100, is_stated, 10, 100ms}, 5, is_stated,
                            {{0s, Offer{0, 4}}, {3s, SetLoss{0, 0.3}}}));
  }
}

// The traffic would never cross the full link from c back to a, and is too small a part to be seen there.
LoadStory beside_a_far_larger_overload(const LoadStory::Step& fault) {
  LoadStory story =
      triangle({kA, kB, 100, kStated, 30}, 20, kStated, {{0s, Offer{0, 3}}, {0s, Offer{1, 30}}, fault});
  story.links[1].mbps = 10;
  story.demands[1] = {kC, {kA}};
  return story;
}

TEST(Room, AFarLargerOverloadThatTheTrafficWouldMissKeepsNoShrunkenLinkInUse) {
  expect_no_loss(beside_a_far_larger_overload({2s, SetRate{2, 2}}));
}

TEST(Room, AFarLargerOverloadThatTheTrafficWouldMissKeepsNoLossyLinkInUse) {
  LoadStory story = beside_a_far_larger_overload({2s, SetLoss{2, 0.4}});
  story.links[2].delay = 100ms;
  expect_no_loss(story, 3s);
}

// It enters at c. It loses 39% where it is, and would lose 72% by a.
TEST(Room, AShrunkenLinkStaysInUseIfItsTrafficWouldCrossAFarLargerOverload) {
  LoadStory story = beside_a_far_larger_overload({2s, SetRate{2, 2}});
  story.demands[0].source = kC;
  EXPECT_LT(loss_after(story, 2s, 5s), 0.45);
}

TEST(Room, AShrunkenLinkIsLeftForASlightlyLossyWayToAnotherOwner) {
  LoadStory story =
      legacy(3, {{kA, kB, 20, kStated, 20}, {kA, kC, 20, kStated, 22}},
             {{0s, Offer{0, 5}}, {0s, Offer{1, 5}}, {1s, SetLoss{1, 0.03}}, {5s, SetRate{0, 3}}});
  story.demands = {{kA, {kB, kC}}, {kA, {kC}}};
  expect_no_loss(story, 3s);
}

// The way round to the neighbour is thin, and the surge, which has no other owner, overloads it.
TEST(Room, ATrialThatASurgeSpoiltIsRepeatedOnceThatHasPassed) {
  LoadStory story =
      legacy(3, {{kA, kB, 15, kStated, 20}, {kA, kC, 10, kUnstated, 22}, {kA, kB, 1, kUnstated, 24}},
             {{0s, Offer{0, 6}}, {3s, SetRate{0, 2.5}}, {8s, Offer{1, 20}}, {11s, Offer{1, 0}}});
  story.demands = {{kA, {kB, kC}}, {kA, {kB}}};
  expect_no_loss(story, 5s);
}

// The first link is thin as well as lossy.
TEST(Room, ALossyLinkIsNotNeededForAShrunkenOneThatIsLeftForAnotherOwner) {
  LoadStory story =
      legacy(3, {{kA, kB, 4.3, kStated, 20, 40ms}, {kA, kB, 8, kStated, 22, 40ms}, {kA, kC, 14, kStated, 24}},
             {{0s, Offer{0, 5.4}}, {1s, SetLoss{0, 0.03}}, {6s, SetRate{1, 1.8}}});
  story.demands[0].owners.push_back(kC);
  for (story.seed = 1; story.seed <= 10; ++story.seed)
    EXPECT_LE(loss_after(story, 2s, 1s), kMostLoss) << story.seed;
}

// The link is graded at any time from its first loss on, so all of that is judged.
TEST(Room, ASlightLossSendsNoTrafficToAWayThatIsLeftAsShrunk) {
  expect_no_loss(legacy(2, {{kA, kB, 20}, {kA, kB, 20, kStated, 11}},
                        {{0s, Offer{0, 7}}, {2s, SetRate{0, 2.5}}, {6s, SetLoss{1, 0.03}}}),
                 0s);
}

TEST(Room, AnOverloadOfOtherTrafficSendsNoSlightlyLossyLinksTrafficToAThinWay) {
  LoadStory story = legacy(3, {{kA, kB, 15}, {kA, kC, 4}, {kC, kB}},
                           {{0s, Offer{0, 7}}, {0s, Offer{1, 8}}, {3s, SetLoss{0, 0.03}}});
  story.demands.push_back({kC, {kA}});
  expect_no_loss(story, 0s);
}

TEST(Room, ALossyLinkIsLeftInTimeAfterItsWayRoundHasDippedRepeatedly) {
  LoadStory story =
      triangle({kA, kB, 10, kStated, 10, 100ms}, 10, kStated, {{0s, Offer{0, 5}}, {5s, SetLoss{0, 0.5}}});
  for (int dip = 0; dip < 3; ++dip) {
    story.steps.push_back({8s + dip * 5s, SetRate{2, 1}});
    story.steps.push_back({10500ms + dip * 5s, SetRate{2, 10}});
  }
  for (story.seed = 1; story.seed <= 40; ++story.seed)
    EXPECT_LE(loss_after(story, 2s, 5s), kMostLoss) << story.seed;
}

// It is idle at first, or graded only once the traffic has come.
TEST(Room, ALinkWhoseLossRepairHidesKeepsTheTrafficOfAShrunkenOne) {
  for (const double loss : {0.1, 0.15, 0.2}) {
    for (const auto& [spoils, shrinks] : {std::pair(2s, 3s), {1s, 8s}, {6s, 2s}}) {
      LoadStory story = triangle({kA, kB, 10}, 100, kStated,
                                 {{0s, Offer{0, 4}}, {spoils, SetLoss{2, loss}}, {shrinks, SetRate{0, 2.5}}});
      std::ranges::stable_sort(story.steps, {}, &LoadStory::Step::at);
      EXPECT_LE(loss_after(story, 3s, 65s), kMostLoss) << to_string(story);
    }
  }
}

TEST(Room, ALinkWhoseLossRepairHidesIsNotLeftInEachLullOfItsWayRound) {
  for (const double loss : {0.12, 0.2}) {
    LoadStory story = triangle({kA, kB, 10}, 6, kStated, {{0s, Offer{0, 3}}, {3s, SetLoss{0, loss}}});
    for (int surge = 0; surge < 4; ++surge) {
      story.steps.push_back({3s + surge * 6s, Offer{1, 4.5}});
      story.steps.push_back({6s + surge * 6s, Offer{1, 0.1}});
    }
    for (story.seed = 1; story.seed <= 3; ++story.seed)
      EXPECT_LE(loss_after(story, -19s, 20s), 3 * kMostLoss) << to_string(story);
  }
}

// Its way round would lose 46%.
TEST(Room, ALossyLinkThatWasLeftIdleReturnsForTrafficThatComesLater) {
  expect_no_loss(triangle({kA, kB, 10}, 3, kStated, {{0s, SetLoss{0, 0.15}}, {8s, Offer{0, 5}}}));
  const LoadStory story = triangle({kA, kB, 100}, 3, kStated, {{0s, SetLoss{0, 0.4}}, {8s, Offer{0, 5}}});
  EXPECT_LT(loss_after(story, 2s, 15s), 0.1);
}

// What the thin way lost during the cut must not pass for other traffic's loss.
TEST(Room, ALossyLinkThatIsLeftAgainAsItsCutEndsReturns) {
  for (const double loss : {0.15, 0.4}) {
    LoadStory story =
        legacy(2, {{kA, kB, 100}, {kA, kB, 1, kStated, 11}}, {{0s, Offer{0, 8}}, {2s, SetLoss{0, loss}}});
    for (const Duration cut : {6000ms, 8300ms, 9700ms}) {
      story.steps.push_back({cut, LoadStory::SetCut{0}});
      story.steps.push_back({cut + (cut < 9s ? 1200ms : 200ms), LoadStory::SetCut{0, false}});
    }
    for (story.seed = 1; story.seed <= 10; ++story.seed)
      EXPECT_LT(loss_after(story, 4s, 3s), 0.4) << to_string(story);
  }
}

// The way round by c overflows. The third way has room, but is so long that what takes it counts as lost.
LoadStory beside_an_overflow(std::uint8_t dscp) {
  LoadStory story = legacy(6, {{kA, kB, 10}, {kA, kC, 3}, {kC, kB}},
                           {{0s, Offer{0, 0.16}}, {0s, Offer{1, 4}}, {3s, SetRate{0, 1.5}}});
  for (const auto& [from, to] : {std::pair<RouterIndex, RouterIndex>(kA, 3), {3, 4}, {4, 5}, {5, kB}})
    story.links.push_back({from, to, 20, kStated, 15, 290ms});
  story.demands = {{kA, {kC}, dscp}, {kA, {kB}}};
  return story;
}

TEST(Room, ASoundLinkThatOverflowsKeepsItsVoice) { expect_no_loss(beside_an_overflow(46), 0s); }

TEST(Room, ASoundLinkThatWasLeftForAnOverflowReturnsWithTheMend) {
  LoadStory story = beside_an_overflow(0);
  EXPECT_GT(loss_after(story, 3s, 2s), 0.99);
  story.steps.push_back({13s, SetRate{0, 10}});
  expect_no_loss(story, 3s);
}

TEST(Room, AShrunkenLinkWithNoWayRoundChangesNoCost) {
  const LoadStory story = legacy(2, {{kA, kB, 10}}, {{0s, Offer{0, 5}}, {2s, SetRate{0, 2}}});
  EXPECT_EQ(record_of(story, 10s).cost_changes, 0);
}

TEST(Room, AStarvedRouterIsLeftUntilItKeepsUp) {
  for (const Mode mode : {Mode::kLegacy, Mode::kMultipath}) {
    LoadStory story = legacy(3, {{kA, kC}, {kC, kB}, {kA, kB, 12, kStated, 30}},
                             {{0s, Offer{0, 8}}, {2s, LoadStory::Starve{kC, 3}}});
    story.modes[kA] = mode;
    expect_no_loss(story, 3s);
    story.steps.push_back({10s, LoadStory::Starve{kC}});
    story.steps.push_back({15s, LoadStory::SetRate{2, 1}});
    expect_no_loss(story, 0s);
  }
}

// For known issues. The bound keeps a worse fault from passing for the known one.
void expect_known_loss(const LoadStory& story, Duration grace, Duration span, double bound) {
  const double loss = loss_after(story, grace, span);
  EXPECT_LT(loss, bound);
  EXPECT_NONFATAL_FAILURE(EXPECT_LE(loss, kMostLoss), "loss");
}

TEST(Room, StillStaysOnALinkThatHasShrunkByUnderATenth) {
  expect_known_loss(triangle({kA, kB, 10}, 100, kStated, {{0s, Offer{0, 8.9}}, {2s, SetRate{0, 9.2}}}), 2s,
                    5s, 0.1);
}

// Once it enters at c, it would lose 39% on the shrunken link.
TEST(Room, ALinkReturnsOnceItsTrafficBeginsToCrossAFarLargerOverload) {
  LoadStory story = beside_a_far_larger_overload({2s, SetRate{2, 2}});
  story.demands = {{kC, {kB}}, {kC, {kA}}, {kA, {kB}}};
  story.steps.front() = {0s, Offer{2, 3}};
  story.steps.push_back({7s, Offer{2, 0}});
  story.steps.push_back({7s, Offer{0, 3}});
  for (story.seed = 1; story.seed <= 3; ++story.seed)
    EXPECT_LT(loss_after(story, 2s, 5s), 0.45) << story.seed;
}

TEST(Room, StillForgetsAShrunkenLinkIfBothItsRoutersRestartAtOnce) {
  expect_known_loss(triangle({kA, kB, 100, kUnstated}, 100, kUnstated,
                             {{0s, Offer{0, 4}}, {2s, SetRate{0, 3}}, {6s, Restart{kA}}, {6s, Restart{kB}}}),
                    3s, 3s, 0.4);
}

// A probe that made the link slow down once got it costed out, in one run of 70.
TEST(Room, NeverCostsOutAShrunkenLinkThatAPairNeeds) {
  LoadStory story = pair_that_needs_its_shrunken_link();
  for (story.seed = 38; story.seed <= 137; ++story.seed)
    EXPECT_LE(loss_after(story, 5s, 15s), kMostLoss) << story.seed;
}

// One run in six fails.
TEST(Room, StillSpreadsLateOverSevenWaysOfUnknownRate) {
  LoadStory story = legacy(10, {}, {{0s, Offer{0, 25.9}}});
  std::ranges::fill(story.modes, Mode::kMultipath);
  for (std::uint32_t way = 0; way < 8; ++way) {
    story.links.push_back({kA, way + 2, 1000, kUnstated, 10, 5ms});
    story.links.push_back({way + 2, kB, 5, kUnstated, 10 + 3 * way, 5ms});
  }
  double lost = 0;
  for (story.seed = 1; story.seed <= 100 && lost <= kMostLoss; ++story.seed) lost = loss_after(story, 2s, 3s);
  EXPECT_LT(lost, 0.1);
  EXPECT_NONFATAL_FAILURE(EXPECT_LE(lost, kMostLoss), "lost");
}

// About one run in a hundred fails.
TEST(Room, StillSettlesLateAmongSeveralShrunkenLinks) {
  LoadStory story = legacy(2, {{kA, kB, 12}, {kA, kB, 3, kStated, 11}, {kA, kB, 3, kStated, 12}},
                           {{0s, Offer{0, 5}}, {2s, SetRate{0, 2.8}}, {6s, SetRate{1, 1.3}}});
  story.modes[kA] = Mode::kMultipath;
  double worst = 0;
  for (story.seed = 1; story.seed <= (worst > kMostLoss ? 10U : 1000U); ++story.seed)
    worst = std::max(worst, loss_after(story, 5s, 10s));
  EXPECT_LT(worst, 0.02);
  EXPECT_NONFATAL_FAILURE(EXPECT_LE(worst, kMostLoss), "worst");
}

TEST(Room, ASlightLossSendsNoTrafficToAWayOfUnknownRate) {
  LoadStory story = triangle({kA, kB, 10}, 2, kUnstated, {{0s, Offer{0, 5}}, {2s, SetLoss{0, 0.01}}});
  double worst = 0;
  for (story.seed = 1; story.seed <= 20; ++story.seed) worst = std::max(worst, loss_after(story, 2s, 10s));
  EXPECT_LE(worst, kMostLoss);
}

TEST(Room, ALongLossyLinkIsLeftInTime) {
  LoadStory story = triangle({kA, kB, 100, kUnstated, 10, 300ms}, 100, kUnstated,
                             {{0s, Offer{0, 4}}, {4s, SetLoss{0, 0.2}}});
  double worst = 0;
  for (story.seed = 1; story.seed <= 10; ++story.seed) worst = std::max(worst, loss_after(story, 2s, 3s));
  EXPECT_LE(worst, kMostLoss);
}

// Any change of timing makes other seeds fail, so their number is judged. Lower it as the router improves.
TEST(Room, DrawnStoriesSeldomEndInLastingLoss) {
  constexpr int kMostFailures = 4;
  std::vector<std::string> failures(200);
  in_parallel(std::min(usable_cores(), 8U), failures.size(), [&](unsigned /*worker*/, std::size_t index) {
    const LoadStory story = draw_story_with_room(index + 1);
    if (loss_after(story, 5s, 5s) > kMostLoss) failures[index] = to_string(story);
  });
  std::erase(failures, "");
  EXPECT_LE(std::ssize(failures), kMostFailures) << fmt::format("{}", fmt::join(failures, "\n"));
}

}  // namespace
}  // namespace plantain::sim
