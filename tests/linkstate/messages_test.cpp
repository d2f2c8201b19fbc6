#include <gtest/gtest.h>

#include <random>
#include <set>

#include "core/wire/control_message.hpp"
#include "core/wire/hello.hpp"
#include "core/wire/replay_window.hpp"

namespace plantain {
namespace {

const AdvertContent kLinks{
    .mode = Mode::kMultipath,
    .drained = true,
    .name = "zürich-1",
    .links = {{PortNumber{3}, {RouterId{9}, PortNumber{200}}, kMaxLinkCost, LinkCondition::kSuspect}},
    .items = {{200, PortNumber{3}, {1, 2, 3}}, {201}},
    .retired = true};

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

TEST(Advert, OneThatSomeLinkCouldNotCarryIsRefused) {
  const auto decodes = [](std::size_t size) {
    return Advert::decode(Advert({RouterId{1}, 7}, {}, {.items = {{.value = Bytes(size)}}}).bytes())
        .has_value();
  };
  EXPECT_TRUE(decodes(kMaxAdvertSize - 22));
  EXPECT_FALSE(decodes(kMaxAdvertSize - 21));
}

TEST(Advert, AnUnknownConditionCountsAsTheNextWorseOne) {
  for (const auto& [stated, known] :
       {std::pair{0, 0}, {1, 64}, {64, 64}, {65, 128}, {135, 135}, {136, 192}, {255, 192}}) {
    AdvertContent content = kLinks;
    content.links[0].condition = static_cast<LinkCondition>(stated);
    const Advert sent({RouterId{1}, 0}, {}, content);
    ASSERT_TRUE(Advert::decode(sent.bytes()));
    EXPECT_EQ(raw(sent.content().links[0].condition), known);
  }
}

TEST(Sequence, EveryOneHasANewerAndNoTwoAreEachNewerThanTheOther) {
  const std::array<std::uint64_t, 7> numbers{0,          1ULL << 63,     kCircleStart - 1, kCircleStart,
                                             7ULL << 61, UINT64_MAX - 1, UINT64_MAX};
  for (const std::uint64_t a : numbers) {
    EXPECT_TRUE(compare_sequences(advanced(Sequence{a}, 1), Sequence{a}) > 0) << a;
    for (const std::uint64_t b : numbers) {
      EXPECT_EQ(compare_sequences(Sequence{a}, Sequence{b}) > 0,
                compare_sequences(Sequence{b}, Sequence{a}) < 0);
    }
  }
}

TEST(Hello, ASessionHasTheCapabilitiesOfBothEnds) {
  const Hello sent{HelloStage::kOffer, {RouterId{1}, PortNumber{2}, 3, 0b110}, PortNumber{4}, 0, 1500};
  const Hello heard = decode_hello(encode_hello(sent, {})).value_or(Hello{});
  EXPECT_EQ(shared_capabilities({.capabilities = 0b011}, heard.sender), 0b010U);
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

TEST(ControlMessage, ARunStaysAmongThePartsForPrefixesAndWithinItsSummary) {
  const auto parts_in = [](std::uint16_t part, std::initializer_list<std::size_t> runs,
                           std::optional<KeyRange> range) {
    const AdvertKey key{RouterId{1}, part};
    Bytes body;
    append_status(body, {});
    for (const std::size_t run : runs) {
      range ? append_summary(body, {*range, {{key, {}}}}) : append_advert(body, {key, Sequence{1}, {}});
      append_run(body, run);
    }
    const auto message = decode_control_message(body);
    if (!message) return std::size_t{0};
    return range ? message->summaries.at(0).entries.size() : message->adverts.size();
  };
  for (const std::optional<KeyRange> range : {std::optional(KeyRange{}), std::optional<KeyRange>()}) {
    EXPECT_EQ(parts_in(3, {256}, range), 257U);
    EXPECT_EQ(parts_in(65'533, {1}, range), 2U);
    EXPECT_EQ(parts_in(65'533, {2}, range), 0U);
    EXPECT_EQ(parts_in(2, {1}, range), 0U);
    EXPECT_EQ(parts_in(3, {200, 57}, range), 0U);
  }
  EXPECT_EQ(parts_in(3, {2}, KeyRange{.last = KeyRange::number_of({RouterId{1}, 4})}), 0U);

  Bytes alone;
  append_status(alone, {});
  append_run(alone, 1);
  EXPECT_FALSE(decode_control_message(alone));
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
