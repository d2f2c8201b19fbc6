// Rule L15: routers of several workers in a line, with datagrams handed out as Linux does.
#include <gtest/gtest.h>

#include <deque>
#include <set>

#include "core/forward/forwarder.hpp"
#include "core/wire/hello.hpp"
#include "support/static_network.hpp"

namespace plantain {
namespace {

class LineOfWorkers {
 public:
  explicit LineOfWorkers(const std::vector<unsigned>& counts, double capacity = kUnpaced)
      : routers(static_line(static_cast<int>(counts.size()))) {
    for (auto& [id, router] : routers) {
      for (LinkTerms& terms : router.ports) {
        if (!terms.session) continue;
        LinkSession session = *terms.session;
        session.lanes =
            agree_lanes(RouterId(id), counts[id - 1], session.neighbor, counts[raw(session.neighbor) - 1]);
        terms = {std::make_shared<LinkSession>(session), true, capacity};
      }
      for (unsigned index = 0; index < counts[id - 1]; ++index)
        workers[id].emplace_back(*this, LinkSettings{.worker = index, .workers = counts[id - 1]});
    }
    install();
  }

  void install() {
    for (auto& [id, router] : routers) {
      for (Worker& worker : workers[id]) {
        worker.forwarder.set_time(now_);
        worker.forwarder.install(router.table());
      }
    }
  }

  // From the first router to the last.
  void send(std::uint16_t flow_number, std::uint8_t protocol = IPPROTO_TCP, std::size_t size = 100) {
    Flow flow = flow_between(1, static_cast<int>(routers.size()));
    flow.protocol = protocol;
    flow.source_port = flow_number;
    Bytes packet = ip_packet(flow, size);
    store(&packet[size - sizeof sent], ++sent);
    workers[1][flow_number % workers[1].size()].forwarder.inject(packet);
  }

  // The workers of a router run in changing order.
  void run_for(Duration time) {
    for (const Instant end = now_ + time; now_ < end;) {
      now_ += 250us;
      for (auto& [id, all] : workers) {
        for (std::size_t turn = 0; turn < all.size(); ++turn)
          all[(turn + now_.time_since_epoch() / 250us) % all.size()].make_round(now_);
      }
    }
  }

  LinkStats stats(int id, int port) {
    LinkStats total;
    for (Worker& worker : workers[id]) worker.forwarder.add_link_stats_to(total, PortNumber(port));
    return total;
  }

  struct Worker : ForwarderShell {
    Worker(LineOfWorkers& owner, LinkSettings links) : line(owner), forwarder({links}, *this) {}

    void make_round(Instant now) {
      forwarder.set_time(now);
      for (const Bytes& datagram : std::exchange(waiting, {})) forwarder.receive(datagram);
      forwarder.advance();
    }
    std::uint64_t received(int port) const { return forwarder.counters().ports[port].packets_in.value(); }

    void send(const LinkSession& link, ByteView datagrams, std::size_t size, std::uint8_t /*tos*/) override {
      std::deque<Worker>& far = line.workers[raw(link.neighbor)];
      for_each_segment(datagrams, size, [&](ByteView datagram) {
        const unsigned lane = lane_in(load<DatagramHeader>(datagram.data()).kind);
        line.lanes_used[{raw(link.neighbor_port), raw(link.neighbor)}].insert(lane);
        if (!line.is_cut) far[lane % far.size()].waiting.emplace_back(datagram.begin(), datagram.end());
      });
    }
    void judge(const LaneStatus& verdict) override { line.verdicts.push_back(verdict); }
    void deliver(ByteView packet) override {
      const auto number = load<std::uint32_t>(packet.last(sizeof line.sent).data());
      EXPECT_LT(std::exchange(line.latest[flow_of(packet).source_port], number), number);
      ++line.delivered;
    }

    LineOfWorkers& line;
    Forwarder forwarder;
    std::vector<Bytes> waiting;
  };

  std::map<int, StaticRouter> routers;
  std::map<int, std::deque<Worker>> workers;
  std::map<std::pair<int, int>, std::set<unsigned>> lanes_used;
  std::map<std::uint16_t, std::uint32_t> latest;
  std::vector<LaneStatus> verdicts;
  std::uint32_t sent = 0;
  std::uint32_t delivered = 0;
  bool is_cut = false;

 private:
  Instant now_{1h};
};

TEST(Lanes, AnyTwoEndsHaveOneForEachWorkerOfEither) {
  for (unsigned fewer = 1; fewer < kLanes; ++fewer) {
    for (unsigned more = fewer + 1; more <= kLanes; ++more) {
      for (int id = 2; id < 40; ++id) {
        const AgreedLanes lanes = agree_lanes(RouterId{1}, fewer, RouterId(id), more);
        ASSERT_EQ(lanes.count, more);
        ASSERT_LE(lanes.first + lanes.count, kLanes);
        ASSERT_EQ(agree_lanes(RouterId(id), more, RouterId{1}, fewer).first, lanes.first);
      }
    }
  }
}

TEST(Lanes, AHelloStatesTheWorkersAndOneWithoutThemAgreesOnNone) {
  for (const std::uint8_t workers : {0, 1, 16}) {
    const Hello hello{.stage = HelloStage::kOffer,
                      .sender = {.router = RouterId{1}, .workers = workers},
                      .mtu = 1500,
                      .sent_to = ip("10.0.0.1")};
    EXPECT_EQ(decode_hello(encode_hello(hello, {})).value().sender.workers, workers);
  }
  EXPECT_EQ(agree_lanes(RouterId{1}, 4, RouterId{2}, 0).count, 0);
  EXPECT_EQ(agree_lanes(RouterId{1}, 4, RouterId{2}, 255).count, kLanes);
}

TEST(Lanes, EveryWorkerOnTheWayGetsFlowsAndEachStaysInOrder) {
  for (const std::vector<unsigned>& counts : {std::vector{1U, 4U, 1U}, {1U, 2U, 4U, 16U}, {3U, 5U, 2U, 7U}}) {
    LineOfWorkers line(counts);
    for (int round = 0; round < 8; ++round) {
      for (std::uint16_t flow = 0; flow < 500; ++flow) line.send(flow);
      line.run_for(250us);
    }
    line.run_for(20ms);
    EXPECT_EQ(line.delivered, line.sent);
    for (int id = 2; id <= std::ssize(counts); ++id) {
      for (const auto& worker : line.workers[id])
        EXPECT_GT(worker.received(id - 1) * counts[id - 1], line.sent / 3);
      EXPECT_EQ((line.lanes_used[{id - 1, id}]), (line.lanes_used[{id, id - 1}]));
      EXPECT_GT(line.stats(id - 1, id).gauges(LinkGauge::kDeliveredBytes), line.sent * 100);
    }
  }
}

TEST(Lanes, EqualEndsHaveNoMoreThanWorkers) {
  for (const unsigned workers : {1, 3}) {
    LineOfWorkers line({workers, workers});
    for (std::uint16_t flow = 0; flow < 100; ++flow) line.send(flow);
    line.run_for(20ms);
    EXPECT_EQ((line.lanes_used[{1, 2}].size()), workers);
  }
}

TEST(Lanes, WhatMayBeFragmentedKeepsToOne) {
  LineOfWorkers line({1, 4});
  for (std::uint16_t flow = 0; flow < 100; ++flow) line.send(flow, IPPROTO_UDP);
  line.run_for(20ms);
  EXPECT_EQ(std::ranges::count_if(line.workers[2], [](const auto& each) { return each.received(1) == 100; }),
            1);
}

TEST(Lanes, ShareOnePaceAndLoseNothingWithinIt) {
  constexpr double kCapacity = 1.25e6;
  LineOfWorkers line({1, 8}, kCapacity);
  for (std::uint16_t flow = 0; flow < 2000; ++flow) {
    line.send(flow % 64, IPPROTO_TCP, 900);
    line.run_for(1ms);
  }
  line.run_for(20ms);
  EXPECT_EQ(line.delivered, line.sent);
  const std::uint64_t before = line.stats(1, 2).events(LinkEvent::kBytesSent);
  for (std::uint16_t flow = 0; flow < 4000; ++flow) {
    line.send(flow % 64, IPPROTO_TCP, 900);
    line.run_for(250us);
  }
  EXPECT_NEAR(line.stats(1, 2).events(LinkEvent::kBytesSent) - before, kCapacity, kCapacity / 20);
}

TEST(Lanes, AllGiveBackWhatTheyHoldWhenTheSessionEnds) {
  LineOfWorkers line({1, 4});
  line.run_for(1ms);
  for (std::uint16_t flow = 0; flow < 100; ++flow) line.send(flow);
  line.routers[1].connect(session_between(1, 2, 2));
  line.routers[2].connect(session_between(2, 1, 2));
  line.install();
  line.run_for(100ms);
  EXPECT_EQ(line.delivered, line.sent);
}

TEST(Lanes, EachJudgesTheLink) {
  LineOfWorkers line({1, 4});
  line.run_for(300ms);
  line.verdicts.clear();
  line.is_cut = true;
  line.run_for(500ms);
  std::set<unsigned> judges;
  for (const LaneStatus& verdict : line.verdicts) {
    EXPECT_EQ(verdict.workers, 4);
    if (verdict.port == PortNumber{2} && verdict.liveness >= Liveness::kSilent) judges.insert(verdict.worker);
  }
  EXPECT_EQ(judges.size(), 4);
}

}  // namespace
}  // namespace plantain
