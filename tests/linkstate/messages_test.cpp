#include <gtest/gtest.h>

#include <random>
#include <set>

#include "core/wire/control_message.hpp"
#include "core/wire/replay_window.hpp"

namespace plantain {
namespace {

const AdvertContent kLinks{
    .mode = Mode::kMultipath,
    .drained = true,
    .name = "zürich-1",
    .links = {{PortNumber{3}, {RouterId{9}, PortNumber{200}}, kMaxLinkCost, LinkCondition::kSuspect}}};

TEST(Advert, ContentSurvivesTheWire) {
  const AdvertContent prefixes{.prefixes = {{{IpFamily::kV4, {10, 128}}, 9}, {{IpFamily::kV6}, 0}}};
  for (const auto& [part, content] : {std::pair{0, kLinks}, {7, prefixes}}) {
    const Advert sent({RouterId{1}, static_cast<std::uint16_t>(part)}, Sequence{5}, content);
    EXPECT_EQ(Advert::decode(sent.bytes()).value_or(Advert({}, {}, {})).content(), content);
  }
}

TEST(Advert, EveryTruncationIsRefused) {
  const Advert advert({RouterId{1}, 0}, Sequence{5}, kLinks);
  for (std::size_t size = 0; size < advert.bytes().size(); ++size) {
    EXPECT_FALSE(Advert::decode(advert.bytes().first(size))) << size;
  }
}

TEST(Advert, SequenceWithNoRoomAboveItIsRefused) {
  EXPECT_FALSE(Advert::decode(Advert({RouterId{1}, 0}, Sequence{UINT64_MAX}, kLinks).bytes()));
}

TEST(ControlMessage, SummaryOutOfOrderIsRefused) {
  const auto decodes = [](std::uint16_t first, std::uint16_t second) {
    Bytes body;
    append_status(body, {});
    append_summary(body, {.entries = {{{RouterId{first}, 0}, {}}, {{RouterId{second}, 0}, {}}}});
    return decode_control_message(body).has_value();
  };
  EXPECT_TRUE(decodes(1, 2));
  EXPECT_FALSE(decodes(2, 1));
}

TEST(ReplayWindow, AgreesWithASetAndAcknowledgesExactlyWhatItAccepted) {
  std::mt19937_64 random(1);
  ReplayWindow window;
  std::set<std::uint64_t> accepted;
  for (std::uint64_t top = 1000; accepted.size() < 20'000; top += random() % 500 == 0 ? 5000 : 1) {
    const std::uint64_t counter = top - random() % 300;
    ASSERT_EQ(window.accept(counter), accepted.insert(counter).second);
    const Status status{.acknowledged = window.highest(), .acknowledged_bits = window.recent()};
    const std::uint64_t asked = window.highest() - random() % 64;
    ASSERT_EQ(status.acknowledges(asked), accepted.contains(asked));
  }
  EXPECT_FALSE(window.accept(1));
}

}  // namespace
}  // namespace plantain
