#include "core/igp/frr_output.hpp"

#include <absl/strings/str_replace.h>
#include <gmock/gmock.h>

#include "common/input/input_error.hpp"
#include "core/igp/area_borders.hpp"
#include "igp/frr_samples.hpp"

namespace plantain {
namespace {

using testing::ElementsAre;

IpPrefix prefix(const char* text) { return IpPrefix::parse(text).value_or(IpPrefix{}); }

AskFrr answering(std::string_view text, const char* from = "", const char* to = "") {
  return [=](std::string_view command) {
    return command.ends_with("hostname") ? std::string(kIsisHostnames)
                                         : absl::StrReplaceAll(std::string(text), {{from, to}});
  };
}

TEST(FrrOspf, ReadsLinksLansAndPrefixesOfLivingRouters) {
  const std::vector<IgpArea> areas = kFrrOspf.database(answering(kOspfDatabase));
  ASSERT_EQ(areas.size(), 1U);
  EXPECT_EQ(areas[0].name, "area 0.0.0.0");
  EXPECT_THAT(
      areas[0].routers,
      ElementsAre(
          IgpRouter{.id = "10.0.0.1",
                    .links = {{"10.0.0.2", 10, prefix("10.128.0.0/32")},
                              {.to = "10.0.0.3", .cost = 65535, .is_costed_out = true, .interface = 7}},
                    .prefixes = {{prefix("10.255.0.1/32"), 0}}},
          IgpRouter{.id = "10.0.0.2",
                    .links = {{"10.0.0.1", 10, prefix("10.128.0.1/32")},
                              {"10.129.0.2", 10, prefix("10.129.0.1/32"), true}},
                    .prefixes = {{prefix("10.128.0.0/31"), 10}}}));
}

TEST(Frr, GivesTheAdjacenciesThatAreUpAndHaveIpv4) {
  EXPECT_THAT(kFrrOspf.adjacencies(answering(kOspfNeighbors)),
              ElementsAre(IgpAdjacency{"10.0.0.2", "e0", prefix("10.0.0.2/32").address, {}, "area 0.0.0.1"}));
  EXPECT_THAT(kFrrIsis.adjacencies(answering(kIsisNeighbors)),
              ElementsAre(IgpAdjacency{"0000.0000.0007", "e0", prefix("10.0.0.7/32").address, {15}}));
}

TEST(FrrOspf, GivesBordersTheirOwnMarkersOnlyIfAllHaveOne) {
  const auto read = [](const char* age) {
    return kFrrOspf
        .database([&](std::string_view command) {
          return command.ends_with("summary json")
                     ? answering(kOspfSummaries, "3600", age)(command)
                     : answering(kOspfDatabase, "\"0.0.0.0\"", "\"0.0.0.1\"")(command);
        })
        .at(0);
  };
  IgpArea area = read("3600");
  EXPECT_THAT(mark_borders(area, RouterId{2}, prefix("10.255.0.0/16")), ElementsAre());
  EXPECT_EQ(area.routers.at(1).prefixes.back().prefix, prefix("10.255.0.2/32"));
  area = read("5");
  EXPECT_THAT(mark_borders(area, RouterId{2}, prefix("10.255.0.0/16")), ElementsAre("10.0.0.1"));
  EXPECT_EQ(area.routers.at(1).prefixes.size(), 1U);
}

TEST(FrrOspf, HasNoAreaBeforeItIsConfigured) {
  for (const char* answer : {"", "{ }\n"}) EXPECT_TRUE(kFrrOspf.database(answering(answer)).empty());
}

TEST(FrrOspf, RefusesWhatItDoesNotUnderstand) {
  EXPECT_THROW(kFrrOspf.database(answering("% Unknown command")), InputError);
  EXPECT_THROW(kFrrOspf.database(answering(kOspfDatabase, "tos0Metric", "metric")), InputError);
  EXPECT_THROW(kFrrOspf.database(answering(kOspfDatabase, "65535", "-1")), InputError);
  EXPECT_THROW(kFrrOspf.database(answering(kOspfDatabase, "10.0.0.2", "::2")), InputError);
}

TEST(FrrIsis, TellsApartRoutersWhoseNamesBeginAlikeAndJoinsTheirFragments) {
  const std::vector<IgpArea> areas = kFrrIsis.database(answering(kIsisDatabase));
  ASSERT_EQ(areas.size(), 1U);
  ASSERT_EQ(areas[0].routers.size(), 3U);
  const IgpRouter& second = areas[0].routers[1];
  EXPECT_EQ(second.id, "0000.0000.0002");
  EXPECT_EQ(second.name, "a-very-long-name-1");
  EXPECT_THAT(second.links, ElementsAre(IgpLink{"0000.0000.0001", 30, prefix("10.128.0.0/31")},
                                        IgpLink{"0000.0000.0001", 10, prefix("10.128.0.8/30")},
                                        IgpLink{.to = "0000.0000.0002.03", .cost = 10, .is_lan = true}));
}

TEST(FrrIsis, TakesALinksStatedAddressOrElseTheSubnetThatBothEndsAdvertise) {
  EXPECT_THAT(kFrrIsis.database(answering(kIsisDatabase)).at(0).routers.at(0).links,
              ElementsAre(IgpLink{"0000.0000.0002", 10, prefix("10.128.0.8/30")},
                          IgpLink{"0000.0000.0002", 30, prefix("10.128.0.0/31")},
                          IgpLink{"0000.0000.0003", 10, prefix("10.128.0.4/32")}));
}

TEST(FrrIsis, ReadsNarrowMetricsAndTheOverloadBit) {
  const IgpRouter third = kFrrIsis.database(answering(kIsisDatabase)).at(0).routers.at(2);
  EXPECT_TRUE(third.is_overloaded);
  EXPECT_EQ(third.links.size(), 2U);
  EXPECT_THAT(third.prefixes, ElementsAre(IgpPrefix{prefix("10.128.0.4/31"), 10}));
}

TEST(FrrOspf, LeavesOutARouterThatNobodyLists) {
  const AskFrr ask = answering(kOspfDatabase, R"(RouterId":"10.0.0.2)", R"(RouterId":"10.0.0.9)");
  EXPECT_EQ(kFrrOspf.database(ask).at(0).routers.size(), 1U);
}

TEST(FrrIsis, TakesNoNoticeOfTheNameOnAPurge) {
  const AskFrr ask = answering(kIsisDatabase, "10.255.0.1/32 (Metric: 10)\n",
                               "10.255.0.1/32 (Metric: 10)\n"
                               "a-very-long-na.07-00 27 0x00000002 0x0000 (55) 0/0/0\n"
                               "  Hostname: a-very-long-name-2\n");
  EXPECT_EQ(kFrrIsis.database(ask), kFrrIsis.database(answering(kIsisDatabase)));
}

TEST(FrrIsis, RepeatsALinkForEachSubnetThatItMayBeOn) {
  const std::string text =
      absl::StrReplaceAll(std::string(kIsisDatabase),
                          {{"Extended Reachability: 0000.0000.0002.00 (Metric: 30)", ""}, {"30)", "10)"}});
  EXPECT_THAT(kFrrIsis.database(answering(text)).at(0).routers.at(0).links,
              testing::IsSupersetOf({IgpLink{"0000.0000.0002", 10, prefix("10.128.0.8/30")},
                                     IgpLink{"0000.0000.0002", 10, prefix("10.128.0.0/31")}}));
}

TEST(FrrIsis, TheLargestNarrowMetricCostsOutOnlyWhereMetricsAreNarrow) {
  const IgpArea area = kFrrIsis.database(answering(kIsisDatabase, "10)", "63)")).at(0);
  EXPECT_FALSE(area.routers.at(0).links.at(0).is_costed_out);
  EXPECT_TRUE(area.routers.at(2).links.at(0).is_costed_out);
}

TEST(FrrVersions, FollowTheDatabaseAndNotTheClock) {
  const std::string ospf = kFrrOspf.version(answering(kOspfSummary));
  EXPECT_EQ(kFrrOspf.version(answering(kOspfSummary, "4215", "4500")), ospf);
  EXPECT_NE(kFrrOspf.version(answering(kOspfSummary, "165657", "165658")), ospf);
  const std::string isis = kFrrIsis.version(answering(kIsisDatabase));
  EXPECT_EQ(kFrrIsis.version(answering(kIsisDatabase, "1163", "1162")), isis);
  EXPECT_NE(kFrrIsis.version(answering(kIsisDatabase, "1163", "(60)")), isis);
  EXPECT_NE(kFrrIsis.version(answering(kIsisDatabase, "0x00000003", "0x00000004")), isis);
}

}  // namespace
}  // namespace plantain
