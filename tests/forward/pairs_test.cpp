// Rule P11, against a record of what went in and came out.
#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include <random>

#include "core/forward/ecn.hpp"
#include "core/forward/pair_meter.hpp"
#include "core/forward/tcp_frame.hpp"
#include "forward/wired_routers.hpp"

namespace plantain {
namespace {

constexpr Duration kLink = 5ms;
constexpr std::uint8_t kVoice = 46 << 2;

// Routers 1, 2 and 3 in a line. The one in the middle has no book.
struct Pairs : testing::Test {
  struct Edge {
    PairBook book{1};
    std::optional<PairMeter> meter;
    Duration lead{};  // Of its steady clock.
  };

  Pairs() {
    start(1);
    start(3);
  }

  void start(int id) {
    auto edge = std::make_unique<Edge>();
    edge->lead = 1s * (random() % 100'000);
    network.replace(id, {.pairs = &edge->book}, edge->lead);
    edge->meter.emplace(
        edge->book, [this](RouterId) { return egress_counts; }, random(), network.now() + edge->lead);
    edges[id] = std::move(edge);
    ++generation;
    network.routers[id].connect(session_between(id, 2, generation));
    network.routers[2].connect(session_between(2, id, generation));
    install();
    pass(2 * kLink);
  }

  void install() {
    network.install();
    for (auto& [id, edge] : edges)
      edge->meter->note_routes(network.routers[id].table()->routes, network.now() + edge->lead);
  }

  void set_reach(int from, int to, bool is_reachable) {
    network.routers[from].route(to, is_reachable ? 2 : 0);
    install();
  }

  void offer(std::uint8_t tos = 0) {
    Bytes packet = ip_packet(flow_between(1, 3), 500);
    packet[1] = tos;
    store(&packet[100], are_alike ? 0 : random());
    set_ip_length(packet);
    network.inject(1, packet);
    ++offered[raw(class_of(tos))];
  }

  void pass(Duration time, int packets_a_step = 0) {
    for (; time > 0ns; time -= kLink) {
      for (int i = 0; i < packets_a_step; ++i) offer();
      for (auto& [id, edge] : edges) {
        const Instant now = network.now() + edge->lead;
        if (!edge->meter->is_due(now)) continue;
        const Duration time_of_day = network.now().time_since_epoch() + (id == 3 ? wall_error : 0ns);
        for (const auto& [to, note] : edge->meter->tick(now, time_of_day)) {
          ++notes;
          if (!is_note_lost()) network.at(id).send_pair_note(to, note);
        }
      }
      network.cross_in(kLink);
      for (const auto& each : std::exchange(network.deliveries, {}))
        arrived[raw(class_of(tos_of(each.packet)))] += each.router == 3;
    }
  }

  PairStats stats(TrafficClass traffic_class = TrafficClass::kDefault) {
    for (const PairStats& row : edges[1]->meter->stats(network.now() + edges[1]->lead)) {
      if (row.to == RouterId{3} && row.traffic_class == traffic_class) return row;
    }
    return {};
  }

  void expect_exact(TrafficClass traffic_class = TrafficClass::kDefault) {
    const PacketFates fates = stats(traffic_class).total;
    EXPECT_EQ(fates.sent(), offered[raw(traffic_class)]);
    EXPECT_EQ(fates.lost, offered[raw(traffic_class)] - arrived[raw(traffic_class)]);
    EXPECT_EQ(fates.unknown, 0);
  }

  void narrow(int from, double bytes_per_second) {
    network.routers[from].ports[from + 1].capacity = bytes_per_second;
    install();
  }

  std::mt19937 random{1};
  std::map<int, std::unique_ptr<Edge>> edges;
  WiredRouters network{3};
  std::uint8_t generation = 1;
  bool egress_counts = true;
  bool are_alike = false;
  Duration wall_error{};
  std::function<bool()> is_note_lost = [] { return false; };
  std::size_t notes = 0;
  std::array<std::uint64_t, kTrafficClasses> offered{};
  std::array<std::uint64_t, kTrafficClasses> arrived{};
};

TEST_F(Pairs, EachClassIsCountedAndTimedWithinTenSecondsAndThenNotesStop) {
  offer(kVoice);
  pass(9s, 1);
  pass(PairMeter::kMostBehind);
  for (const TrafficClass each : {TrafficClass::kDefault, TrafficClass::kExpedited}) {
    expect_exact(each);
    EXPECT_NEAR(stats(each).delay.value_or(0), 0.010, 1e-4);
  }
  notes = 0;
  pass(20s);
  EXPECT_EQ(notes, 0);
  EXPECT_EQ(network.at(2).counters().ports[1].packets_in.value(), offered[0] + 1) << "notes are no traffic";
}

TEST_F(Pairs, ClocksThatDisagreeAndPacketsThatAreAlikeGiveTheSameDelay) {
  wall_error = 3s;
  are_alike = true;
  for (int round = 0; round < 4; ++round) {
    pass(7s, 1);
    EXPECT_NEAR(stats().delay.value_or(0), 0.010, 1e-4);
  }
}

TEST_F(Pairs, AFullLinkShowsAsLossAndDelayInItsClassAlone) {
  for (const int full : {1, 2}) {
    narrow(full, 250'000.0 / full);
    for (int i = 0; i < 150; ++i) offer(kVoice), pass(100ms, 4);
    EXPECT_GT(stats().latest.lost, stats().latest.sent() / 4);
    EXPECT_GT(stats().delay.value_or(0), stats(TrafficClass::kExpedited).delay.value_or(1) + 0.005);
    pass(PairMeter::kMostBehind);
    expect_exact();
    expect_exact(TrafficClass::kExpedited);
  }
}

TEST_F(Pairs, PacketsThatAreAlikeAreTimedThroughLoss) {
  narrow(2, 125'000);
  pass(30s, 3);
  const double delay = stats().delay.value_or(0);
  EXPECT_GT(delay, 0.015);
  are_alike = true;
  pass(12s, 3);
  for (int round = 0; round < 8; ++round) {
    pass(4s, 3);
    EXPECT_NEAR(stats().delay.value_or(0), delay, delay / 2);
  }
}

TEST_F(Pairs, CutsAndLostNotesOnlyDelayTheCount) {
  is_note_lost = [this] { return random() % 3 == 0; };
  for (int step = 0; step < 60; ++step) {
    const unsigned fault = random() % 6;
    network.is_cut = [=](int from, int to) { return fault < 2 && unsigned(from + to) == 3 + 2 * fault; };
    set_reach(1, 3, fault != 2);
    pass(kLink * (random() % 800), static_cast<int>(random() % 3));
    EXPECT_LE(stats().total.lost, offered[0] - arrived[0]);
    EXPECT_LE(stats().total.delivered, arrived[0]);
  }
  network.is_cut = [](int, int) { return false; };
  is_note_lost = [] { return false; };
  set_reach(1, 3, true);
  pass(20s);
  EXPECT_GT(stats().total.lost, 1000);
  expect_exact();
}

TEST_F(Pairs, WhatIsRefusedForAnEgressOutOfReachIsLostWithoutItsWord) {
  set_reach(1, 3, false);
  pass(3s, 1);
  pass(PairMeter::kMostBehind);
  EXPECT_EQ(arrived[0], 0);
  expect_exact();
  EXPECT_EQ(notes, 0);
}

TEST_F(Pairs, AnEgressThatRestartsLeavesOnlyWhatItHadNotToldUnknown) {
  for (const Duration life : {1000ms, 9000ms, 10'500ms}) {
    const PacketFates before = stats().total;
    pass(life, 1);
    start(3);
    pass(12s, 1);
    pass(PairMeter::kMostBehind);
    EXPECT_EQ(stats().total.sent(), offered[0]);
    EXPECT_EQ(stats().total.lost, 0);
    EXPECT_GT(stats().total.unknown, before.unknown);
    EXPECT_LE(stats().total.unknown, before.unknown + 7s / kLink);
    EXPECT_FALSE(stats().total.is_loss_known());
  }
}

TEST_F(Pairs, AnEgressThatRestartsBetweenPacketsLeavesNothingUnknown) {
  narrow(2, 125'000);
  for (int life = 0; life < 2; ++life) {
    pass(3s, 3);
    pass(PairMeter::kMostBehind);
    start(3);
  }
  EXPECT_GT(stats().total.lost, 0);
  expect_exact();
}

TEST_F(Pairs, AnIngressThatRestartsIsNotCreditedWithItsLastLifesPackets) {
  narrow(2, 125'000);
  for (const bool is_seen : {true, false}) {
    pass(7s, 1);
    pass(100ms);
    set_reach(3, 1, !is_seen);
    start(1);
    set_reach(3, 1, true);
    offered = arrived = {};
    pass(20s, 3);
    pass(PairMeter::kMostBehind);
    if (is_seen) expect_exact();
  }
  const PacketFates fates = stats().total;
  EXPECT_EQ(fates.sent(), offered[0]);
  EXPECT_TRUE(fates.unknown > 0 && fates.lost > 0 && fates.delivered > 0);
  EXPECT_LE(fates.delivered, arrived[0]);
  EXPECT_LE(fates.lost, offered[0] - arrived[0]);
}

// A router that stops forwards for a while after its goodbye (rule R17).
TEST_F(Pairs, AnIngressThatRestartsIsStillCreditedWithWhatArrivedAfterItsGoodbye) {
  constexpr int kStragglers = 10;
  narrow(2, 125'000);
  pass(7s, 1);
  pass(100ms);
  set_reach(3, 1, false);
  pass(kStragglers * kLink, 1);
  pass(100ms);
  start(1);
  set_reach(3, 1, true);
  offered = arrived = {};
  pass(20s, 3);
  pass(PairMeter::kMostBehind);
  const PacketFates fates = stats().total;
  ASSERT_EQ(fates.unknown, 0);
  EXPECT_NEAR(fates.delivered, arrived[0], kStragglers);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(fates.delivered, arrived[0]), "fates.delivered");
}

TEST_F(Pairs, AnEgressThatCountsNothingIsNotAskedUntilItIsUpgraded) {
  egress_counts = false;
  pass(9s, 1);
  pass(5s);
  EXPECT_EQ(notes, 0);
  EXPECT_EQ(stats().total.unknown, offered[0]);
  EXPECT_EQ(stats().delay, std::nullopt);
  egress_counts = true;
  start(3);
  pass(20s, 1);
  EXPECT_EQ(stats().total.lost, 0);
  EXPECT_EQ(stats().latest.delivered, stats().latest.sent());
}

// It would log each question as nonsense.
TEST_F(Pairs, AnEgressThatIsRolledBackIsNotAskedAgain) {
  is_note_lost = [] { return true; };
  while (notes == 0) pass(kLink, 1);
  egress_counts = false;
  pass(10s, 1);
  pass(5s);
  EXPECT_EQ(notes, 1);
  EXPECT_EQ(stats().total.unknown, offered[0]);
}

TEST_F(Pairs, AFrameCountsAsItsSegmentsWhereverItIsCut) {
  Flow flow = flow_between(1, 3);
  flow.protocol = IPPROTO_TCP;
  for (const int frame_takers : {2, 1}) {
    ++generation;
    for (const int id : {1, 2}) {
      for (const auto& [from, to] : {std::pair(id, id + 1), std::pair(id + 1, id)}) {
        LinkSession session = session_between(from, to, generation);
        session.capabilities = id <= frame_takers ? kTakesFrames : 0;
        network.routers[from].connect(session);
      }
    }
    install();
    for (std::uint32_t step = 0; step < 200; ++step, offered[0] += 10) {
      Bytes frame = ip_packet(flow, kIpv4HeaderSize + 20 + 10'000);
      store(&frame[kIpv4HeaderSize + tcp::kSequence], random());
      frame[kIpv4HeaderSize + tcp::kDataOffset] = 5 << 4;
      frame[kIpv4HeaderSize + tcp::kFlags] = tcp::kAck;
      store_be16(&frame[kIpv4FragmentOffset], kDontFragment);
      set_ip_length(frame);
      ASSERT_TRUE(TcpFrame::make(frame, 1000));
      network.at(1).inject_frame(frame);
      pass(50ms);
    }
    pass(PairMeter::kMostBehind);
    EXPECT_GT(network.frames_delivered, 150);
    expect_exact();
    EXPECT_NEAR(stats().delay.value_or(0), 0.010, 1e-4);
  }
}

// Its egresses deliver everything, and answer at once. Each of two workers sends half.
struct ManyPairs : testing::Test {
  static constexpr std::uint16_t kEgresses = 4200;

  ManyPairs() {
    meter.note_routes(std::make_shared<RouteTable>(kEgresses + 1, DefaultRoute{PortNumber{1}}), now);
  }

  void send_to_each(std::uint64_t packets) {
    for (std::uint16_t id = 1; id <= kEgresses; ++id) {
      PairPeer& peer = book.peer(RouterId{id});
      for (PairTally& tally : peer.tallies) tally.sent[0][peer.orders[0] & 1].add(packets / 2);
    }
  }

  // Returns how many questions were asked.
  std::size_t pass(Duration time) {
    std::size_t questions = 0;
    for (const Instant end = now + time; now < end; now += 50ms) {
      if (!meter.is_due(now)) continue;
      for (const auto& [to, bytes] : meter.tick(now, {})) {
        PairPeer& peer = book.peer(to);
        PairNote answer{{micros(now), decode_pair_note(bytes).value().head.block, 1},
                        {.asked = micros(now), .heard = micros(now), .first_packet = micros(now)}};
        for (const int colour : {0, 1})
          answer.classes[0].delivered[colour] = 2 * peer.tallies[0].sent[0][colour].value();
        book.tell({PairBook::Event::Kind::kNote, &peer, {}, {.at = micros(now)}, encode_pair_note(answer)});
        ++questions;
      }
    }
    return questions;
  }

  std::ptrdiff_t pairs_with(std::uint64_t delivered) const {
    return std::ranges::count(meter.stats(now), delivered,
                              [](const PairStats& row) { return row.total.delivered; });
  }

  Instant now{1h};
  PairBook book{2};
  PairMeter meter{book, [](RouterId) { return true; }, 0, now};
};

TEST_F(ManyPairs, ThinTrafficDrawsFewNotesUntilAnOperatorAsks) {
  send_to_each(2);
  EXPECT_LE(pass(60s), 60 * 2 + 2 * kEgresses / 1000);
  meter.catch_up(RouterId{kEgresses}, now);
  EXPECT_TRUE(meter.is_catching_up());
  meter.catch_up(std::nullopt, now);
  pass(4s);
  EXPECT_FALSE(meter.is_catching_up());
  EXPECT_EQ(pairs_with(2), kEgresses);
}

TEST_F(ManyPairs, WithAThousandPacketsEachAllAreOnTime) {
  send_to_each(1000);
  EXPECT_EQ(pass(PairMeter::kMostBehind), kEgresses);
  EXPECT_EQ(pairs_with(1000), kEgresses);
}

}  // namespace
}  // namespace plantain
