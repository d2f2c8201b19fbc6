// Rule C6: a class that has its own paths loses nothing beside another that it may use.
#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include "sim/load/load_story.hpp"

namespace plantain::sim {
namespace {

constexpr std::uint8_t kVoice = 46;
constexpr std::uint8_t kVideo = 34;
constexpr std::uint8_t kPlain = 4;

// The direct link from router 0 to 1 is the shortest and the fastest way, and has 10 Mbit/s.
LoadStory triangle(const ClassSettings& settings, double mbps) {
  return {.modes = std::vector(3, Mode::kMultipath),
          .links = {{0, 1, 10}, {0, 2, 100, true, 10, 5ms}, {2, 1, 100, true, 10, 5ms}},
          .demands = {{0, {1}, settings.dscps.front()}},
          .steps = {{0s, LoadStory::Offer{0, mbps}}},
          .classes = {settings}};
}

void expect_no_loss(const LoadStory& story) {
  EXPECT_LE(loss_after(story, 2s, 6s), 0.001)
      << "DSCP " << +story.demands[0].dscp << ", " << to_string(story);
}

TEST(FullClass, SendsItsExcessAnotherWay) {
  for (const PathChoice choice : {PathChoice::kShortest, PathChoice::kFastest}) {
    for (const std::uint8_t dscp : {kVoice, kVideo, kPlain}) {
      for (const double mbps : {11, 14, 30}) expect_no_loss(triangle({{dscp}, choice}, mbps));
    }
  }
}

TEST(FullClass, DoesSoBetweenLegacyEnds) {
  LoadStory story = triangle({{kVoice}, PathChoice::kShortest}, 14);
  story.modes = {Mode::kMultipath, Mode::kLegacy, Mode::kLegacy, Mode::kLegacy};
  story.links.push_back({3, 0});
  story.demands[0].source = 3;
  expect_no_loss(story);
}

// The satellite is the cheapest alternate path, and could not carry the excess.
TEST(FullClass, KeepsOffTheLinksThatItAvoids) {
  for (const PathChoice choice : {PathChoice::kShortest, PathChoice::kFastest, PathChoice::kSpread}) {
    LoadStory story = triangle({{kVideo}, choice, {"satellite"}}, 20);
    story.links.push_back({0, 1, 1, false, 9, 2ms, {"satellite"}});
    expect_no_loss(story);
  }
}

// Voice passes the traffic that fills its link, and would arrive too late by the other way.
TEST(FullClass, StaysOnAFullLinkThatHasRoomForIt) {
  LoadStory story = triangle({{kVoice}, PathChoice::kShortest}, 1);
  story.modes = {Mode::kLegacy, Mode::kLegacy};
  story.links = {{0, 1, 10},
                 {3, 0},
                 {3, 2, 100, true, 20, 290ms},
                 {2, 4, 100, true, 20, 290ms},
                 {4, 5, 100, true, 20, 290ms},
                 {5, 1, 100, true, 20, 290ms}};
  story.modes.resize(6, Mode::kMultipath);
  story.demands = {{3, {1}, kVoice}, {0, {1}}};
  story.steps.push_back({2s, LoadStory::Offer{1, 15}});
  expect_no_loss(story);
}

// Router 0's own traffic keeps its link to 1 full. Router 2's class crosses that link, and has one other way.
LoadStory beside_bulk(std::uint8_t dscp, double mbps, double bulk_mbps, double other_way_mbps) {
  return {.modes = {Mode::kLegacy, Mode::kMultipath, Mode::kMultipath},
          .links = {{0, 1, 10}, {2, 0}, {2, 1, other_way_mbps, true, 22, 20ms}},
          .demands = {{2, {1}, dscp}, {0, {1}}, {0, {1}, dscp}},
          .steps = {{0s, LoadStory::Offer{0, mbps}}, {0s, LoadStory::Offer{1, bulk_mbps}}},
          .classes = {{{dscp}, PathChoice::kShortest}}};
}

TEST(FullClass, ReturnsAfterASurgeToALinkThatOthersKeepFull) {
  for (const std::uint8_t dscp : {kVoice, kVideo}) {
    for (const double bulk_mbps : {8.5, 14.0}) {
      LoadStory story = beside_bulk(dscp, 2, bulk_mbps, 1);
      story.steps.push_back({3s, LoadStory::Offer{2, 14}});
      story.steps.push_back({3700ms, LoadStory::Offer{2, 0}});
      expect_no_loss(story);
    }
  }
}

TEST(FullClass, SeldomTriesALinkThatOthersKeepFullAndThatIsTooSmallForIt) {
  for (const double bulk_mbps : {2, 6, 14})
    EXPECT_LE(loss_after(beside_bulk(kVoice, 12, bulk_mbps, 100), 3s, 10s), 0.001) << bulk_mbps;
}

// The other way is so long that whatever takes it counts as lost. The transfer's slow start is over.
TEST(FullClass, StaysOnALinkThatOnlyATransferFills) {
  for (const std::uint8_t dscp : {kVideo, kPlain}) {
    LoadStory story = triangle({{dscp}, PathChoice::kShortest}, 0.5);
    story.modes.resize(5, Mode::kMultipath);
    story.links = {{0, 1, 20, true, 10, 5ms},
                   {0, 2, 100, true, 20, 290ms},
                   {2, 3, 100, true, 20, 290ms},
                   {3, 4, 100, true, 20, 290ms},
                   {4, 1, 100, true, 20, 290ms}};
    story.transfers = {{.pair = {0, 1}, .from = 1s, .to = 12s, .dscp = dscp}};
    EXPECT_LT(loss_after(story, 6s, 6s), 0.01) << +dscp;
  }
}

TEST(FullClass, StillKeepsToALinkThatHasShrunkByAFifthBesideOneThatItAvoids) {
  LoadStory story = triangle({{kPlain}, PathChoice::kShortest, {"satellite"}}, 8);
  story.links[1].tags = {"satellite"};
  story.steps.push_back({3s, LoadStory::SetRate{0, 8.2}});
  const double loss = loss_after(story, 2s, 4s);
  EXPECT_LT(loss, 0.15);
  EXPECT_NONFATAL_FAILURE(EXPECT_LE(loss, 0.001), "loss");
}

TEST(FullClass, StillTriesToReturnAtOnceIfItHasUnderHalfOfALinkThatIsTooSmall) {
  const double loss = loss_after(beside_bulk(kVoice, 12, 14, 100), 2s, 3s);
  EXPECT_LT(loss, 0.2);
  EXPECT_NONFATAL_FAILURE(EXPECT_LE(loss, 0.001), "loss");
}

// Its flows are not placed by their size, so one that has left makes room for its own return.
TEST(FullClass, StillKeepsReturningIfItHasOnlyAFewLargeFlows) {
  double worst = 0;
  for (const std::uint32_t flows : {2, 3}) {
    LoadStory story = triangle({{kVoice}, PathChoice::kShortest}, 12);
    story.demands[0].flows = flows;
    worst = std::max(worst, loss_after(story, 2s, 10s));
  }
  EXPECT_LT(worst, 0.2);
  EXPECT_NONFATAL_FAILURE(EXPECT_LE(worst, 0.001), "worst");
}

}  // namespace
}  // namespace plantain::sim
