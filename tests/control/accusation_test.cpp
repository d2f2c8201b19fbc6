// Rule L16, on the database of one router.
#include <gmock/gmock.h>

#include "core/control/topology/graph_builder.hpp"
#include "core/linkstate/accuser.hpp"
#include "core/linkstate/urgency.hpp"

namespace plantain {
namespace {

// Router 1 is the hub of 2, 3 and 4. Port m leads to router m.
class Accusations : public testing::Test {
 protected:
  static AdvertLink link(int from, int to, LinkCondition condition = {}) {
    return {PortNumber(to), {RouterId(to), PortNumber(from)}, 1, condition};
  }

  Accusations() {
    hear(hub(1));
    for (const int id : {2, 3, 4}) hear(spoke(id));
    builder.take_graph(now, 1, GraphBuilder::Pace::kAtOnce);
  }

  static Advert hub(std::uint64_t sequence, LinkCondition to_2 = {}) {
    return {{kHub, 0}, Sequence{sequence}, {.links = {link(1, 2, to_2), link(1, 3), link(1, 4)}}};
  }
  Advert spoke(int id, const std::vector<Accusation>& accusations = {}, LinkCondition condition = {}) {
    AdvertContent content{.links = {link(id, 1, condition)}};
    set_accusations(content, accusations);
    return {{RouterId(id), 0}, Sequence{++last_sequence}, content};
  }
  void hear(const Advert& advert) {
    database.store(advert);
    builder.read(advert.key(), now);
  }
  int suspect_edges() {
    if (GraphPtr next = builder.take_graph(now)) graph = std::move(next);
    int count = 0;
    for (EdgeIndex edge = 0; graph && edge < graph->costs.size(); ++edge)
      count += graph->costs[edge] >= kSuspectPenalty;
    return count;
  }

  static constexpr RouterId kHub{1};
  Instant now{1h};
  std::uint64_t last_sequence = 0;
  Lsdb database;
  GraphBuilder builder{RouterId{4}, database, now};
  GraphPtr graph;
};

TEST_F(Accusations, OneMakesEveryLinkSuspectUntilItIsAnswered) {
  hear(spoke(2, {{kHub, Sequence{1}}}));
  EXPECT_EQ(suspect_edges(), 6);
  EXPECT_EQ(Effect::of(spoke(3, {}, LinkCondition::kSuspect), database).kind, Effect::Kind::kNone);
  hear(hub(2));
  EXPECT_EQ(suspect_edges(), 0);
  EXPECT_EQ(Effect::of(spoke(3, {}, LinkCondition::kSuspect), database).kind, Effect::Kind::kFailure);
}

TEST_F(Accusations, OneCountsOnlyWithTheVersionThatItNamesWhicheverComesFirst) {
  hear(spoke(2, {{kHub, Sequence{2}}}));
  EXPECT_EQ(suspect_edges(), 0);
  hear(hub(2));
  EXPECT_EQ(suspect_edges(), 6);
}

TEST_F(Accusations, ARouterIsLostWhileAnyNeighbourSaysSo) {
  for (const int id : {2, 3}) hear(spoke(id, {{kHub, Sequence{1}}}));
  hear(spoke(2));
  EXPECT_EQ(suspect_edges(), 6);
  hear(spoke(3));
  EXPECT_EQ(suspect_edges(), 0);
}

TEST_F(Accusations, OneThatComesAfterItsAnswerIsAMissedAlarmOnce) {
  hear(hub(2));
  hear(spoke(2, {{kHub, Sequence{1}}}));
  EXPECT_EQ(suspect_edges(), 0);
  EXPECT_EQ(builder.take_missed_alarms().size(), 6);
  hear(spoke(3, {{kHub, Sequence{1}}}));
  EXPECT_THAT(builder.take_missed_alarms(), testing::IsEmpty());
}

TEST_F(Accusations, NobodyAccusesARouterThatIsAccusedOrHasRaisedTheAlarmItself) {
  Accuser accuser(RouterId{2}, database);
  hear(hub(2, LinkCondition::kSuspect));
  EXPECT_FALSE(accuser.accuse(link(2, 1), true));
  hear(hub(3));
  hear(spoke(3, {{kHub, Sequence{2}}}));
  EXPECT_FALSE(accuser.accuse(link(2, 1), true));
  hear(spoke(3));
  EXPECT_TRUE(accuser.accuse(link(2, 1), true));
  EXPECT_FALSE(accuser.drop_answered(now));
  hear(hub(4));
  EXPECT_FALSE(accuser.drop_answered(now + 1s));
  EXPECT_TRUE(accuser.drop_answered(now + 3s));
}

TEST_F(Accusations, OneAlarmIsNotEnoughButTwoAre) {
  Accuser accuser(RouterId{2}, database);
  hear(spoke(2, {}, LinkCondition::kSuspect));
  EXPECT_FALSE(accuser.accuse(link(2, 1), false));
  hear(spoke(3, {}, LinkCondition::kSuspect));
  EXPECT_TRUE(accuser.accuse(link(2, 1), false));
}

}  // namespace
}  // namespace plantain
