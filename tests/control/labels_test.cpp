#include <gtest/gtest.h>

#include "control/numbered_prefixes.hpp"

namespace plantain {
namespace {

using Names = std::vector<std::string>;

Names labels_at(const FakeNetwork::Router& viewer, const EdgeLabels& (GraphShape::*kind)() const, int id,
                int port) {
  const GraphShape& shape = *viewer.plane->installed_graph().shape;
  const EdgeLabels& labels = (shape.*kind)();
  Names names;
  for (const LabelIndex label :
       labels.of(shape.edge_at({static_cast<RouterId>(id), static_cast<PortNumber>(port)})))
    names.push_back(labels.name_of(label));
  return names;
}

Names most_and_longest_names(char letter) {
  Names names;
  for (std::size_t i = 0; i < kMaxRiskGroupsPerPort; ++i)
    names.push_back(std::string(kMaxLabelBytes - 3, letter) + std::to_string(100 + i));
  return names;
}

TEST(Labels, WhatEitherEndStatesCountsBothWaysAndFollowsAReload) {
  FakeNetwork net(3, {{0, 1}, {1, 2}});
  net[0].settings.ports[0].tags = {"satellite"};
  net[0].settings.ports[0].risk_groups = {"sun", "dish"};
  net[1].settings.ports[0].risk_groups = {"sun", "mast"};
  net.start_all();
  net.run(1s);
  for (const int end : {1, 2}) {
    EXPECT_EQ(labels_at(net[2], &GraphShape::tags, end, 1), Names{"satellite"});
    EXPECT_EQ(labels_at(net[2], &GraphShape::risk_groups, end, 1), (Names{"dish", "mast", "sun"}));
  }
  EXPECT_EQ(labels_at(net[2], &GraphShape::risk_groups, 3, 1), Names{});

  net[0].settings.ports[0].tags = net[0].settings.ports[0].risk_groups = {};
  net.apply_settings(0);
  EXPECT_EQ(net.run_until([&] { return net[2].route_to(0) == 0; }, 200ms), 200ms);
  EXPECT_EQ(labels_at(net[2], &GraphShape::tags, 1, 1), Names{});
  EXPECT_EQ(labels_at(net[2], &GraphShape::risk_groups, 1, 1), (Names{"mast", "sun"}));
}

TEST(Labels, TheyAndPrefixesTakeOverEachOthersPartsAcrossReloadsAndRestarts) {
  FakeNetwork net(3, {{0, 1}, {0, 2}});
  net.start_all();
  std::mt19937 random(1);
  for (int round = 0; round < 40; ++round) {
    const std::uint32_t prefixes = random() % 3 * (random() % 500);
    net[0].settings.prefixes = numbered_prefixes(0, prefixes);
    for (PortSettings& port : net[0].settings.ports) {
      port.risk_groups = most_and_longest_names(static_cast<char>('a' + random() % 3));
      port.risk_groups.resize(random() % 3 * kMaxRiskGroupsPerPort / 2);
    }
    random() % 3 == 0 ? net.start(0) : net.apply_settings(0);
    net.run(1500ms);
    ASSERT_TRUE(net.databases_agree() && net[1].plane->is_idle()) << round;
    ASSERT_TRUE(net[1].plane->table()->prefixes->owners().is_settled()) << round;
    for (const int port : {1, 2})
      ASSERT_EQ(labels_at(net[1], &GraphShape::risk_groups, 1, port),
                net[0].settings.ports[port - 1].risk_groups)
          << round;
    for (std::uint32_t number = 0; number < 1000; ++number)
      ASSERT_EQ(owner_seen_by(net[1], number), number < prefixes ? RouterId{1} : RouterId::kNone) << round;
  }
}

// Two idle links, far apart, are cut together. Only the first loses its carrier.
Duration time_to_find_the_second_cut(const Names& second_groups, Duration phase) {
  FakeNetwork net(5, {{0, 1}, {2, 3}, {0, 4}, {1, 4}, {2, 4}, {3, 4}});
  net[0].settings.ports[0].risk_groups = {"trench"};
  net[3].settings.ports[0].risk_groups = second_groups;
  net.start_all();
  net.run(5s + phase);
  net.lose = [](const Flight& flight) { return flight.from != 4 && flight.to != 4; };
  net[0].plane->set_carrier(PortNumber{1}, false, net.now());
  return net.run_until([&] { return net[2].status(1) != LinkStatus::kUp; }, 1s);
}

TEST(Labels, TheOtherLinksOfAGroupAreCheckedAsSoonAsOneFails) {
  Duration worst_within = 0s;
  Duration best_apart = 1s;
  Duration worst_apart = 0s;
  for (Duration phase = 0s; phase < 100ms; phase += 10ms) {
    worst_within = std::max(worst_within, time_to_find_the_second_cut({"trench"}, phase));
    const Duration apart = time_to_find_the_second_cut({"another"}, phase);
    best_apart = std::min(best_apart, apart);
    worst_apart = std::max(worst_apart, apart);
  }
  RecordProperty("worst_within_ms", static_cast<int>(worst_within / 1ms));
  RecordProperty("worst_apart_ms", static_cast<int>(worst_apart / 1ms));
  EXPECT_LE(worst_within / 1ms, best_apart / 1ms + 5);
  EXPECT_LE(worst_within / 1ms, worst_apart / 1ms - 50);
}

TEST(Restart, LearnsATagAheadOfItsRoutersPrefixes) {
  FakeNetwork net(3, {{0, 1}, {1, 2}});
  net[1].settings.prefixes = numbered_prefixes(0, 100'000);
  net.start_all();
  net[1].settings.ports[1].tags = {"satellite"};
  net.apply_settings(1);
  net.run(1s);
  const auto knows_the_tag = [&] {
    return net[0].plane->installed_graph().shape->tags().find("satellite").has_value();
  };
  ASSERT_TRUE(knows_the_tag());
  net.rewrite = [free_at = net.now()](Flight& flight) mutable {  // 2 Mbit/s.
    if (flight.to == 0) flight.due = free_at = std::max(free_at, flight.due) + 4us * std::ssize(flight.bytes);
  };
  net.start(0, {.reserved = net[0].reserved});
  net.run(2s);
  ASSERT_NE(net[0].route_to(2), 0);
  EXPECT_TRUE(knows_the_tag());
}

}  // namespace
}  // namespace plantain
