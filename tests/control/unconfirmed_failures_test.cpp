// Rule M7: when pairs need not wait for a link in doubt.
#include "core/control/topology/unconfirmed_failures.hpp"

#include <gtest/gtest.h>

namespace plantain {
namespace {

// Router 9 is accused, and `later` a link elsewhere becomes suspect.
bool binds_pairs(Duration later, bool is_answered = false) {
  const std::vector<Link> links{{{RouterId{1}, PortNumber{1}}, {RouterId{2}, PortNumber{1}}}};
  const auto shape = std::make_shared<GraphShape>(std::vector{RouterId{1}, RouterId{2}}, links);
  const auto graph_with = [&](Cost cost) {
    return std::make_shared<Graph>(Graph{shape, EdgeCosts(std::vector<Cost>(2, cost))});
  };
  const Instant start{1h};
  UnconfirmedFailures doubts;
  doubts.note_lost({RouterId{9}}, start);
  doubts.learn(graph_with(1), {}, start);
  if (is_answered) doubts.note_lost({}, start + 100ms);
  doubts.note_lost({RouterId{9}}, start + later);
  doubts.learn(graph_with(1 + kSuspectPenalty), std::vector<EdgeIndex>{0, 1}, start + later);
  EXPECT_NE(doubts.table(), nullptr);
  return doubts.binds_pairs();
}

TEST(UnconfirmedFailures, ARouterThatStaysLostIsAChangeOfWhenItMayHaveFailed) {
  EXPECT_TRUE(binds_pairs(700ms));
  EXPECT_FALSE(binds_pairs(900ms));
  EXPECT_FALSE(binds_pairs(1800ms));
  EXPECT_TRUE(binds_pairs(2000ms));
  EXPECT_TRUE(binds_pairs(900ms, true));
}

}  // namespace
}  // namespace plantain
