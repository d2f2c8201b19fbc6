// Rule C6: a class that has its own paths loses nothing beside another that it may use.
#include <gtest/gtest.h>

#include "sim/load_story.hpp"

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

// The satellite is the cheapest way round, and could not carry the excess.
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

}  // namespace
}  // namespace plantain::sim
