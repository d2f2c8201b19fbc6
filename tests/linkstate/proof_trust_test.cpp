// Proofs of failure are believed until one turns out to have been a stall (rule L13).
#include "core/linkstate/proof_trust.hpp"

#include <gtest/gtest.h>

namespace plantain {
namespace {

using enum FailureProof;

class Trust : public testing::Test {
 protected:
  // Router n's only link leads to router n + 100.
  static AdvertLink link_of(int router, FailureProof proof) {
    const LinkCondition condition = proof == kNone ? LinkCondition::kClean : LinkCondition::kSuspect;
    return {PortNumber{1}, {RouterId(router + 100), PortNumber{1}}, 1, condition, proof};
  }

  void advertise(int router, const AdvertLink& link) {
    trust_.read(Advert({RouterId(router), 0}, {}, {.links = {link}}), 120ms, now_);
  }

  void alarm(int router, FailureProof proof, Duration length) {
    for (const FailureProof stated : {proof, kNone}) {
      advertise(router, link_of(router, stated));
      now_ += length;
    }
  }

  bool believes(int router, FailureProof proof) const {
    return trust_.believes(RouterId(router), link_of(router, proof), now_);
  }

  void wait(Duration time) { now_ += time; }

 private:
  ProofTrust trust_;
  Instant now_{1h};
};

TEST_F(Trust, RealFailuresCostNone) {
  for (int count = 0; count < 10; ++count) alarm(1, kCut, 400ms);
  EXPECT_TRUE(believes(1, kCut));
  EXPECT_FALSE(believes(1, kNone));
}

TEST_F(Trust, ACutThatTheTimersWouldHaveFoundCostsNone) {
  alarm(1, kCut, 200ms);
  EXPECT_TRUE(believes(1, kCut));
}

TEST_F(Trust, TheFarEndsAlarmCountsFromTheFirst) {
  advertise(1, link_of(1, kCut));
  wait(390ms);
  const AdvertLink back{PortNumber{1}, {RouterId{1}, PortNumber{1}}, 1, LinkCondition::kSuspect, kCut};
  advertise(101, back);
  wait(10ms);
  advertise(101, {back.port, back.far_end, 1});
  EXPECT_TRUE(believes(1, kCut));
}

TEST_F(Trust, AStallCastsDoubtOnItsKindEverywhereAndOnItselfForLonger) {
  alarm(1, kCut, 100ms);
  EXPECT_FALSE(believes(2, kCut));
  EXPECT_TRUE(believes(2, kRouterLost));
  wait(11s);
  EXPECT_TRUE(believes(2, kCut));
  EXPECT_FALSE(believes(1, kCut));
  wait(50s);
  EXPECT_TRUE(believes(1, kCut));
}

TEST_F(Trust, OneRouterThatKeepsStallingDoesNotSlowTheOthers) {
  for (int count = 0; count < 100; ++count) {
    alarm(1, kRouterLost, 100ms);
    wait(1s);
  }
  EXPECT_FALSE(believes(1, kRouterLost));
  EXPECT_TRUE(believes(2, kRouterLost));
}

}  // namespace
}  // namespace plantain
