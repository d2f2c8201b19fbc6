// One link over a LAG, and over what only looks like one (rule L14).
#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include <set>

#include "link/two_ends.hpp"

namespace plantain {
namespace {

struct Lag : TwoEnds {
  explicit Lag(std::uint64_t seed, StrandUse strands = StrandUse::kOverLag)
      : TwoEnds(seed, {1, 1}, kCapabilities, 1472, strands) {
    flows = 640;
  }

  // Of 20 Mbit/s each.
  void bundle(int members, Duration skew, Duration queue = 20ms) {
    for (End& end : ends) {
      for (int member = 0; member < members; ++member)
        end.fibre.members.push_back(
            {.delay = 1ms + skew * member / (members - 1), .mbps = 20, .queue = queue});
    }
    run_for(1s);
    for (End& end : ends) end.verdicts.clear();  // The fibre has just become longer.
  }

  int reordered(Instant from) const {
    std::map<std::uint64_t, Instant> last_arrivals;
    int count = 0;
    for (const Packet& packet : packets) {
      if (packet.sent < from || packet.arrivals == 0) continue;
      Instant& last = last_arrivals[packet.flow];
      count += packet.sent + packet.delay < last ? 1 : 0;
      last = std::max(last, packet.sent + packet.delay);
    }
    return count;
  }

  // The share of all that is delivered, with time for the last to arrive.
  double carry(double mbps, Duration time, std::size_t size = 1200) {
    const Instant from = now;
    offer(mbps, time, size);
    run_for(1s);
    return delivered_share(from);
  }
};

TEST(Lag, AllMembersAreUsedAndTheirDelaysAreNoLoss) {
  for (std::uint64_t seed = 1; seed <= 24; ++seed) {
    SCOPED_TRACE(seed);
    Lag lag(seed);
    const int members = std::array{2, 4, 8}.at(seed % 3);
    lag.bundle(members, std::array{0ms, 2ms, 10ms, 30ms}.at(seed % 4), seed > 12 ? 200ms : 20ms);
    const double mbps = std::max(12.0 * members, 26.0);
    const Instant start = lag.now;
    lag.offer(mbps, 2s);
    const std::uint64_t repairs = lag.ends[0].count(LinkEvent::kRepairs);
    lag.carry(mbps, 4s);
    EXPECT_EQ(lag.delivered_share(start), 1);
    EXPECT_EQ(lag.ends[0].count(LinkEvent::kRepairs), repairs);
    EXPECT_EQ(lag.reordered(start + 2s), 0);
    EXPECT_FALSE(lag.was_ever_costed_out());
  }
}

TEST(Lag, ATunnelKeepsFlowsInOrderOverMembersOfUnequalLength) {
  for (std::uint64_t seed = 1; seed <= 4; ++seed) {
    Lag lag(seed, StrandUse::kAlways);
    lag.bundle(4, 20ms);
    EXPECT_EQ(lag.carry(48, 3s), 1);
    EXPECT_EQ(lag.reordered({}), 0);
    EXPECT_EQ(lag.ends[0].count(LinkEvent::kRepairs), 0);
  }
}

TEST(Lag, FlowsLeaveAMemberThatFailsUnseen) {
  Lag lag(1);
  lag.bundle(4, 2ms);
  lag.offer(40, 2s);
  const auto has_polls = [](const Fibre& member) { return member.report_bytes > 0; };
  std::ranges::find_if_not(lag.ends[0].fibre.members, has_polls)->loss = 1;
  EXPECT_EQ(lag.carry(40, 3s), 1);
}

// All strands share one pace, which the fullest member sets.
TEST(Lag, OneThatIsNineTenthsFullBothWaysStillLoses) {
  double worst = 1;
  for (std::uint64_t seed = 1; seed <= 3; ++seed) {
    Lag lag(seed);
    lag.flows = 2000;
    lag.bundle(4, 6ms);
    lag.offer(68, 5s, 1200, 0, [&] {
      if (lag.random.chance(68 / 96.0)) lag.send(1200, 0, 1);
    });
    lag.run_for(1s);
    worst = std::min(worst, lag.delivered_share());
  }
  EXPECT_GT(worst, 0.8);
  EXPECT_NONFATAL_FAILURE(EXPECT_GT(worst, 0.999), "worst");
}

TEST(Lag, ALinkWithRoomSendsFromOnePort) {
  Lag lag(1);
  lag.bundle(4, 2ms);
  EXPECT_EQ(lag.carry(5, 3s), 1);
  EXPECT_EQ(lag.ends[0].fibre.sends_from_other_ports, 0);
}

// Small packets would lose most by strands.
TEST(Lag, AFullLinkThatIsNoneCarriesAsMuchAsFromOnePort) {
  for (const Fibre& fibre : {Fibre{.mbps = 10}, Fibre{.mbps = 10, .refuses_other_ports = true},
                             Fibre{.reorder = 0.05, .mbps = 10}, Fibre{.mbps = 10, .is_fair = true}}) {
    std::array<double, 2> shares{};
    for (const StrandUse strands : {StrandUse::kNone, StrandUse::kOverLag}) {
      Lag lag(1, strands);
      lag.set_both(fibre);
      lag.offer(12, fibre.is_fair ? 15s : 0s, 300);
      shares.at(raw(strands)) = lag.carry(12, 15s, 300);
      EXPECT_FALSE(lag.was_ever_costed_out());
      EXPECT_TRUE(!fibre.refuses_other_ports || lag.ends[0].fibre.sends_from_other_ports < 30);
    }
    EXPECT_GT(shares[1], shares[0] - (fibre.is_fair || fibre.reorder > 0 ? 0.025 : 0.005));
  }
}

TEST(Lag, AFairQueueIsNotTakenForOneForGood) {
  for (std::uint64_t seed = 1; seed <= 40; ++seed) {
    Lag lag(seed);
    lag.set_both({.mbps = 10, .is_fair = true});
    lag.offer(12, 15s, 300);
    EXPECT_GT(lag.carry(12, 15s, 300), 0.7) << seed;  // With strands it is 0.635.
  }
}

// The large flow fits no member. Plain hashing would lose the share of the small ones that is on its member.
TEST(Lag, ALargeFlowCostsTheSmallOnesLessThanPlainHashing) {
  for (const double members_mbps : {2.5, 4.0, 6.0}) {
    for (std::uint64_t seed = 1; seed <= 6; ++seed) {
      Lag lag(seed, StrandUse::kAlways);
      lag.bundle(4, 0ms, 50ms);
      for (Fibre& member : lag.ends[0].fibre.members) member.mbps = members_mbps;
      lag.flows = 64;
      lag.share_of_first_flow = 2.0 / 3;
      const Instant from = lag.now + 2s;
      lag.carry(12, 8s, 1000);
      std::array<double, 2> sent{};
      std::array<double, 2> delivered{};
      for (const TwoEnds::Packet& packet : lag.packets) {
        sent.at(packet.flow == 0) += packet.sent >= from;
        delivered.at(packet.flow == 0) += packet.sent >= from && packet.arrivals > 0;
      }
      const double plain = members_mbps / 9;  // Of what is offered to that member.
      EXPECT_GT(delivered[0] / sent[0], 0.75 + plain / 4) << members_mbps << ' ' << seed;
      EXPECT_GT((delivered[0] + delivered[1]) / (sent[0] + sent[1]), (3 + members_mbps) / 12 - 0.02);
    }
  }
}

// Its losses can take the pace below what the small ones need. Plain hashing would hurt a quarter of them.
TEST(Lag, ALargeFlowStillCostsManySmallOnesAPacketAtTimes) {
  constexpr std::uint64_t kRuns = 100;
  std::uint64_t worse = 0;
  for (std::uint64_t seed = 1; seed <= kRuns; ++seed) {
    Lag lag(seed, StrandUse::kAlways);
    lag.bundle(4, 0ms, 60ms);
    for (Fibre& member : lag.ends[0].fibre.members) member.mbps = 2.5;
    lag.flows = 64;
    lag.share_of_first_flow = 2.0 / 3;
    const Instant from = lag.now + 2s;
    lag.carry(12, 5s, 1000);
    std::set<std::size_t> hurt;
    for (const TwoEnds::Packet& packet : lag.packets) {
      if (packet.flow != 0 && packet.sent >= from && packet.arrivals == 0) hurt.insert(packet.flow);
    }
    worse += hurt.size() > 64 / 4;
  }
  EXPECT_LT(worse, kRuns / 3);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(worse, 0U), "worse");
}

TEST(Lag, OneFlowThatGainsNothingDoesNotKeepLaterOnesFromTheMembers) {
  for (std::uint64_t seed = 1; seed <= 4; ++seed) {
    Lag lag(seed);
    lag.bundle(4, 0ms);
    lag.flows = 1;
    lag.offer(22, 15s);
    lag.flows = 640;
    lag.offer(48, 3s);  // For the pace to rise.
    EXPECT_EQ(lag.carry(48, 3s), 1) << seed;
  }
}

TEST(Lag, AFirewallThatComesLaterEndsTheStrands) {
  Lag lag(1);
  lag.bundle(4, 0ms);
  lag.offer(48, 1s);
  lag.ends[0].fibre.refuses_other_ports = true;
  lag.offer(10, 2s);
  const std::uint64_t repairs = lag.ends[0].count(LinkEvent::kRepairs);
  EXPECT_EQ(lag.carry(10, 2s), 1);
  EXPECT_EQ(lag.ends[0].count(LinkEvent::kRepairs), repairs);
}

}  // namespace
}  // namespace plantain
