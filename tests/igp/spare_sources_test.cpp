#include "core/igp/spare_sources.hpp"

#include <gtest/gtest.h>

#include <deque>

#include "core/igp/link_addresses.hpp"
#include "core/igp/narrow_tunnels.hpp"

namespace plantain {
namespace {

constexpr std::uint32_t kBlock = 0x0aff'0000;
constexpr PortNumber kPort{7};

AddressRun spare_among(std::uint8_t length, std::initializer_list<std::uint32_t> ids) {
  IgpArea area;
  for (const std::uint32_t id : ids)
    area.routers.push_back({.id = std::to_string(id), .prefixes = {{{ipv4_address(kBlock + id), 32}}}});
  const IpPrefix markers{ipv4_address(kBlock), length};
  const AddressRun run = spare_addresses(markers, {area, markers});
  return {run.first - kBlock, run.count};
}

TEST(SpareAddresses, AreNoMarkersAndStayWhereTheyAreAsBoxesAreAdded) {
  EXPECT_EQ(spare_among(16, {1, 2}), (AddressRun{65'280, 255}));
  EXPECT_EQ(spare_among(16, {1, 2, 420, 9000}), (AddressRun{65'280, 255}));
  EXPECT_EQ(spare_among(16, {1, 65'535}), (AddressRun{65'280, 255}));
  EXPECT_EQ(spare_among(24, {1, 2}), (AddressRun{3, 252}));
  EXPECT_EQ(spare_among(24, {1, 250}), (AddressRun{2, 248}));
  EXPECT_EQ(spare_among(30, {1, 2}).count, 0U);
}

struct ProbedTunnel : testing::Test {
  ProbedTunnel() {
    port.address = ipv4_address(1);
    port.number = kPort;
    port.far_end = {ipv4_address(2), PortNumber{1}};
    probes.follow({{port}});
  }

  // `passes` is asked of each probe's source.
  bool passes_after(Duration time, const std::function<bool(std::uint32_t)>& passes) {
    for (const Instant end = now + time; now < end; now += 1ms) {
      for (; !answers.empty() && answers.front().first <= now; answers.pop_front())
        probes.hear(answers.front().second);
      for (const SourceProbes::Probe& probe : probes.advance({kBlock, 255}, now)) {
        const Introduction& asked = probe.introduction;
        ++sent;
        if (!passes(ipv4_number(probe.source))) continue;
        heard.push_back({.is_answer = true, .from = asked.to, .to = asked.from, .nonce = asked.nonce});
        answers.emplace_back(now + round_trip, heard.back());
      }
    }
    return probes.passing().contains(kPort);
  }

  static bool all(std::uint32_t /*source*/) { return true; }
  static bool none(std::uint32_t /*source*/) { return false; }

  TunnelPort port;
  SourceProbes probes{[] { return UINT64_MAX - 3; }};
  Instant now;
  Duration round_trip = 10ms;
  std::deque<std::pair<Instant, Introduction>> answers;
  std::vector<Introduction> heard;
  unsigned sent = 0;
};

TEST_F(ProbedTunnel, HasSpareSourcesOnlyWhileTheyAreAnswered) {
  EXPECT_FALSE(passes_after(5s, none));
  EXPECT_EQ(sent, 20U);
  EXPECT_TRUE(passes_after(100ms, all));
  probes.follow({{port}});
  EXPECT_TRUE(passes_after(10s, [](std::uint32_t source) { return source % 3 == 0; }));
  EXPECT_FALSE(passes_after(1500ms, none));
  EXPECT_FALSE(passes_after(10s, [](std::uint32_t source) { return source % 4 != 0; }));
}

TEST_F(ProbedTunnel, KeepsThemOverALongWay) {
  round_trip = 600ms;
  ASSERT_TRUE(passes_after(3s, all));
  probes.take_news();
  EXPECT_TRUE(passes_after(20s, all));
  EXPECT_FALSE(probes.take_news());
}

TEST_F(ProbedTunnel, GetsNoneByRecordingsOrFromTheTunnelThatHadItsNumber) {
  ASSERT_TRUE(passes_after(5s, all));
  ASSERT_FALSE(passes_after(2s, none));
  for (const Introduction& old : heard) probes.hear(old);
  EXPECT_TRUE(probes.passing().empty());
  ASSERT_TRUE(passes_after(1s, all));
  port.far_end = {ipv4_address(3), PortNumber{1}};
  probes.follow({{port}});
  EXPECT_TRUE(probes.passing().empty());
}

TEST(NarrowTunnels, AreLeftToTheIgpOnlyIfFullAloneAndNeverForGood) {
  std::vector<TunnelPort> ports(2);
  ports[0].number = PortNumber{1};
  ports[0].tunnel.forks = true;
  ports[1].number = PortNumber{2};
  const std::set first{PortNumber{1}};
  NarrowTunnels narrow;
  Instant now{1h};
  const auto is_left_after = [&](Duration time, const std::set<PortNumber>& full, bool has_sources = false) {
    const std::set<PortNumber> passing = has_sources ? first : std::set<PortNumber>{};
    narrow.review(ports, passing, full, now);
    return !narrow.review(ports, passing, full, now += time).empty();
  };
  EXPECT_FALSE(is_left_after(10s, {PortNumber{2}}));
  EXPECT_FALSE(is_left_after(10s, {PortNumber{1}, PortNumber{2}}));
  EXPECT_FALSE(is_left_after(10s, first, true));
  EXPECT_FALSE(is_left_after(2s, first));
  EXPECT_TRUE(is_left_after(1s, first));
  EXPECT_FALSE(is_left_after(NarrowTunnels::kFirstHold, {}));
  EXPECT_TRUE(is_left_after(3s, first));
  EXPECT_TRUE(is_left_after(NarrowTunnels::kFirstHold, {}));
  EXPECT_FALSE(is_left_after(0s, {}, true));
}

}  // namespace
}  // namespace plantain
