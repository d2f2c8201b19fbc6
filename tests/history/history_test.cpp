#include "daemon/history/history.hpp"

#include <gmock/gmock.h>

#include "core/wire/down_links.hpp"
#include "core/wire/load_report.hpp"
#include "daemon/history/wording.hpp"

namespace plantain {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;
using testing::StartsWith;

constexpr Address kHull{RouterId{2}, PortNumber{7}};
constexpr Address kYork{RouterId{3}, PortNumber{4}};

IpPrefix numbered(int number) {
  return {{IpFamily::kV4, {10, static_cast<std::uint8_t>(number >> 8), static_cast<std::uint8_t>(number)}},
          24};
}

// Router 1 hears of a link between the other two.
struct Past : testing::Test {
  Past() {
    list(kHull, LinkCondition::kClean);
    list(kYork, LinkCondition::kClean);
    reach({2, 3});
    lines();
  }

  void hear(AdvertKey key, const AdvertContent& content) {
    const Advert advert(key, Sequence{++sequences[key.origin]}, content);
    history.read(advert, database, graph, now);
    database.store(advert);
  }

  void list(Address end, std::optional<LinkCondition> condition, std::uint32_t cost = 10) {
    AdvertContent content{.links = {{PortNumber{1}, {RouterId{1}, PortNumber{9}}, 10}}};
    if (condition) content.links.push_back({end.port, end == kHull ? kYork : kHull, cost, *condition});
    hear({end.router, 0}, content);
  }

  void reach(std::initializer_list<int> routers) {
    auto routes = std::make_shared<RouteTable>(40);
    for (const int router : routers) (*routes)[router].port = PortNumber{1};
    history.note_table({.routes = routes}, graph, now);
  }

  // Since it was last asked.
  std::vector<std::string> lines() {
    history.advance(now += 1s);
    std::vector<std::string> found;
    for (const NetworkEvent& event : history.since(std::exchange(asked, now), SIZE_MAX))
      found.push_back(word(event.news, names).line());
    return found;
  }

  Instant now{1h};
  Instant asked{};
  History history{RouterId{1}, now};
  Lsdb database;
  std::map<RouterId, std::uint64_t> sequences;
  Graph graph{std::make_shared<GraphShape>(std::vector{kHull.router, kYork.router},
                                           std::vector<Link>{{kHull, kYork}}),
              EdgeCosts(std::vector<Cost>{10, 10})};
  Names names{[](RouterId id) { return id == kHull.router ? "hull" : (id == kYork.router ? "york" : ""); },
              [](Address end) { return end == kYork ? "Fibre" : ""; }};
};

TEST_F(Past, TellsOfARouterThatIsCutOffOnlyBetweenTwoComparisons) {
  const auto lines_after_a_cut_of = [&](Duration time) {
    reach({2, 3});
    history.advance(now += 1s);
    for (const bool is_cut : {true, false}) {
      is_cut ? reach({2}) : reach({2, 3});
      history.advance(now += time);
    }
    return lines();
  };
  EXPECT_EQ(lines_after_a_cut_of(300ms).size(), 2U);
  EXPECT_EQ(lines_after_a_cut_of(50ms).size(), 2U);
}

TEST_F(Past, EachChangeOfReachWithinOneTurnIsHandedToTheLogOnce) {
  for (const bool is_cut : {true, false, true}) is_cut ? reach({2}) : reach({2, 3});
  std::vector<bool> reachable;
  for (const ReachNews& news : history.advance(now += 1s)) reachable.push_back(news.is_reachable);
  EXPECT_THAT(reachable, ElementsAre(false, true, false));
  EXPECT_THAT(history.advance(now += 1s), IsEmpty());
}

TEST_F(Past, TheLastEventIsAmongThoseTakenThoughNewsOfPrefixesIsAddedAfterIt) {
  hear({kHull.router, 3}, {.prefixes = {numbered(1)}});
  now += 10ms;
  list(kHull, LinkCondition::kSuspect);
  history.advance(now += 10s);
  EXPECT_TRUE(std::ranges::any_of(history.since({}, 1), [](const NetworkEvent& event) {
    return std::holds_alternative<LinkNews>(event.news);
  }));
}

TEST_F(Past, BothEndsOfALinkTellOfItsChangesOnce) {
  for (const auto condition :
       {std::optional(LinkCondition::kSuspect), {}, std::optional(LinkCondition::kClean)}) {
    list(kHull, condition);
    list(kYork, condition);
  }
  EXPECT_THAT(lines(), ElementsAre("link hull:7 - york:4 (Fibre) is suspect: hull gets no answer from york",
                                   "link hull:7 - york:4 (Fibre) is down: york stayed silent",
                                   "link york:4 - hull:7 (Fibre) is up: it was down"));
}

TEST_F(Past, AChangeIsInstalledWhenRoutesUseItAndIsChargedWithTheLossesAroundIt) {
  history.note_losses(1000, 0, now);
  now += 300ms;
  list(kHull, LinkCondition::kClean, 50);
  history.note_table({}, graph, now + 10ms);
  graph.costs.set(graph.shape->edge_at(kHull), 50);
  history.note_table({}, graph, now + 120ms);
  for (const Duration later : {700ms, 1700ms, 2700ms}) history.note_losses(3, 1, now + later);
  const NetworkEvent event = history.since(now, 1).at(0);
  EXPECT_EQ(event.installed_after_ms, 120);
  EXPECT_EQ(event.dropped, 6);
  EXPECT_EQ(event.downgraded, 2);
}

TEST_F(Past, ARouterThatWasCutOffHasNotStopped) {
  list(kYork, std::nullopt);
  hear({kHull.router, 0}, {});
  EXPECT_THAT(lines(), ElementsAre(HasSubstr("is down")));
}

TEST_F(Past, ARouterThatHasLostItsLinksHasNotStoppedThoughOthersStillListThem) {
  AdvertContent content;
  set_down_links(content, 0, std::array{DownLink{kHull.port, kYork}});
  hear({kHull.router, 0}, content);
  EXPECT_THAT(lines(), ElementsAre(HasSubstr("is down")));
}

TEST_F(Past, WhatARouterTellsAsAPartitionHealsIsNoSecondFailure) {
  list(kYork, std::nullopt);
  reach({3});
  lines();
  list(kYork, LinkCondition::kClean);
  list(kHull, std::nullopt);
  list(kHull, LinkCondition::kClean);
  reach({2, 3});
  EXPECT_THAT(lines(), testing::Contains(HasSubstr("is down: this is late news")));
  list(kHull, std::nullopt);
  EXPECT_THAT(lines(), ElementsAre(HasSubstr("hull withdrew it")));
}

TEST_F(Past, OnlyALeapOfSequencesIsARestart) {
  for (int i = 0; i < 100; ++i) {
    sequences[kHull.router] += 100'000;
    hear({kHull.router, kLoadPart}, {});
  }
  hear({kHull.router, 0}, {});
  sequences[kHull.router] += 1 << 20;
  list(kHull, LinkCondition::kClean);
  EXPECT_THAT(lines(), ElementsAre(StartsWith("hull stopped"), "hull restarted", HasSubstr("is up")));
}

TEST_F(Past, APrefixThatOnlyMovesToAnotherPartIsNoEvent) {
  hear({kHull.router, 3}, {.prefixes = {numbered(1), numbered(2)}});
  EXPECT_EQ(lines().size(), 2);
  hear({kHull.router, 4}, {.prefixes = {numbered(1)}});
  hear({kHull.router, 3}, {});
  EXPECT_THAT(lines(), ElementsAre("prefix 10.0.2.0/24 was withdrawn by hull"));
}

TEST_F(Past, ALargeTableIsOneEvent) {
  for (std::uint16_t part = 3; part < 1003; ++part)
    hear({kHull.router, part}, {.prefixes = {numbered(part)}});
  EXPECT_THAT(lines(), ElementsAre("hull changed many prefixes, and has 1000 more"));
  for (std::uint16_t part = 3; part < 23; ++part) hear({kHull.router, part}, {});
  EXPECT_THAT(lines(), ElementsAre("prefix 10.0.3.0/24 and 19 more were withdrawn by hull"));
}

TEST_F(Past, OfALinksLoadOnlyFillingAndEmptyingAreEvents) {
  for (const std::uint8_t percent : {50, 80, 120, 150})
    hear({kHull.router, kLoadPart}, encode_load_report({{kHull.port, percent, 0, 1.25e6, percent > 100}}));
  hear({kHull.router, kLoadPart}, {});
  EXPECT_THAT(lines(), ElementsAre(HasSubstr("is full: it is offered 120% of 10.0 Mbit/s"),
                                   HasSubstr("no longer full")));
}

TEST_F(Past, APartitionNamesTheRoutersBeyondIt) {
  reach({2, 3, 30});
  EXPECT_THAT(lines(), IsEmpty());
  reach({2});
  EXPECT_THAT(lines(), ElementsAre("york, router 30 are unreachable: the network is partitioned"));
  reach({2, 3});
  EXPECT_THAT(lines(), ElementsAre("york is reachable again"));
}

TEST_F(Past, KeepsOnlyTheLatestAndSaysSo) {
  EXPECT_EQ(history.forgotten_before(), Instant::min());
  for (std::uint32_t cost = 11; cost < 20'000; ++cost) {
    list(kHull, LinkCondition::kClean, cost);
    history.note_table({}, graph, now += 1s);
  }
  const std::vector<NetworkEvent> events = history.since({}, SIZE_MAX);
  EXPECT_EQ(events.size(), History::kMostEvents);
  EXPECT_EQ(std::get<CostNews>(events.back().news).is, 19'999);
  EXPECT_EQ(history.forgotten_before(), events.front().heard);
}

}  // namespace
}  // namespace plantain
