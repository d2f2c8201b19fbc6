// One upgraded router places large flows on two links to another, by what those flood.
#include <gtest/gtest.h>

#include "core/balance/balancer.hpp"
#include "core/forward/stamping.hpp"

namespace plantain {
namespace {

constexpr RouterId kSource{1};
constexpr RouterId kEgress{2};
constexpr float kMegabit = 125'000;

class TwoLinks {
 public:
  // Each flow sends 10 packets of 1,250 bytes for each Mbit/s in each tick.
  TwoLinks(std::size_t flows, int mbps) : flows_(flows), mbps_(mbps) {
    keeper_.retarget(graph_, graph_, now_);
    while (keeper_.next_job() != kNever) {
      now_ = std::max(now_, keeper_.next_job());
      if (std::unique_ptr<PlanJob> job = keeper_.take_job(now_)) {
        job->run();
        keeper_.finish_job(std::move(job));
      }
    }
    run(500ms);
  }

  // Prices are in 64ths. The links have nothing but these flows, and tell no load.
  void tell(float first_mbps, std::uint16_t first_price, float second_mbps, std::uint16_t second_price) {
    balancer.hear(kSource, {{PortNumber{1}, 0, first_price, first_mbps * kMegabit},
                            {PortNumber{2}, 0, second_price, second_mbps * kMegabit}});
  }
  void run(Duration time) {
    for (const Instant end = now_ + time; now_ < end; now_ += 100ms) {
      for (std::size_t packet = 0; packet < flows_ * 10 * mbps_; ++packet) {
        const std::uint16_t size = sizes.empty() ? 1186 : sizes[packet % flows_];
        if (size > 0 && --countdown_ == 0)
          countdown_ = balancer.sampler()->add({packet % flows_, size, kEgress});
      }
      balancer.advance({graph_, graph_}, keeper_.table(), now_);
      if (std::unique_ptr<PlanJob> job = balancer.take_job(now_)) {
        job->run();
        balancer.finish_job(std::move(job));
      }
    }
  }
  void end_flows() { flows_ = 0; }

  // By flow.
  std::vector<PortNumber> ports() const {
    const PathTable& table = *balancer.table();
    std::vector<PortNumber> ports;
    ports.reserve(flows_);
    for (std::size_t flow = 0; flow < flows_; ++flow)
      ports.push_back(
          table.paths(kEgress).at(path_for(flow, {}, kSource, kEgress, table).value()).hops[0].port);
    return ports;
  }
  std::ptrdiff_t flows_on_second() const { return std::ranges::count(ports(), PortNumber{2}); }
  bool is_as_planned() const { return balancer.table() == keeper_.table(); }
  Instant now() const { return now_; }

  Balancer balancer{kSource, {}};
  std::vector<std::uint16_t> sizes;  // Of each flow's packets, if they differ. With 0 it sends none.

 private:
  static GraphPtr make_graph() {
    const auto link = [](int port) { return Link{{kSource, PortNumber(port)}, {kEgress, PortNumber(port)}}; };
    return std::make_shared<Graph>(
        Graph{std::make_shared<GraphShape>(std::vector{kSource, kEgress}, std::array{link(1), link(2)}),
              EdgeCosts(std::array<Cost, 4>{10, 20, 10, 20}),
              {Mode::kMultipath, Mode::kMultipath}});
  }

  GraphPtr graph_ = make_graph();
  PathKeeper keeper_{kSource, {}};
  std::size_t flows_;
  std::size_t mbps_;
  unsigned countdown_ = 1;
  Instant now_{};
};

TEST(FlowPlacer, NoPriceMovesLargeFlowsThatHaveRoom) {
  TwoLinks links(4, 10);
  const std::vector<PortNumber> before = links.ports();
  links.tell(100, 700, 100, 0);
  links.run(5s);
  EXPECT_EQ(links.ports(), before);
}

TEST(FlowPlacer, FlowsLeaveAThinLinkStayAwayWithNoPriceAndLeaveNothingBehind) {
  TwoLinks links(8, 4);
  ASSERT_GT(links.flows_on_second(), 0);
  links.tell(100, 0, 2, 64);
  links.run(500ms);
  EXPECT_EQ(links.flows_on_second(), 0);
  EXPECT_FALSE(links.balancer.notice().changes.empty());
  links.tell(100, 0, 2, 0);
  links.run(100s);
  EXPECT_EQ(links.flows_on_second(), 0);
  links.end_flows();
  links.run(4s);
  EXPECT_TRUE(links.is_as_planned());
  EXPECT_EQ(links.balancer.next_wake(), kNever);
}

TEST(FlowPlacer, RoomThatAnotherSourceHasJustTakenIsNotTakenAgain) {
  TwoLinks links(8, 4);
  const std::vector<PortNumber> before = links.ports();
  links.tell(100, 0, 2, 64);
  links.balancer.hear(RouterId{3}, MoveNotice{1, {{{kSource, PortNumber{1}}, 100}}}, links.now());
  links.run(400ms);
  EXPECT_EQ(links.ports(), before);
}

TEST(FlowPlacer, AFlowThatJustFillsItsLinkIsExchangedOnlyForAWayOfKnownRate) {
  for (const float second_mbps : {0.0F, 12.0F}) {
    TwoLinks links(8, 10);
    const std::vector<PortNumber> before = links.ports();
    links.sizes.resize(8);
    const std::size_t large = std::ranges::find(before, PortNumber{1}) - before.begin();
    links.sizes.at(large) = 1186;
    links.sizes.at(std::ranges::find(before, PortNumber{2}) - before.begin()) = 300;
    links.run(5s);
    LoadReport report{{PortNumber{1}, 100, 1, 10 * kMegabit}, {PortNumber{2}, 0, 0, second_mbps * kMegabit}};
    report[0].is_full = true;
    links.balancer.hear(kSource, report);
    links.run(400ms);
    EXPECT_EQ(links.ports()[large], PortNumber(second_mbps > 0 ? 2 : 1));
  }
}

// Each of these flows is too large for the first.
TEST(FlowPlacer, APairsPathLosesAtMostSixteenFlowsToPins) {
  TwoLinks links(64, 2);
  const std::ptrdiff_t planned = links.flows_on_second();
  links.tell(1, 1, 1000, 0);
  links.run(5s);
  links.tell(1, 0, 1000, 0);
  links.run(1s);
  EXPECT_EQ(links.flows_on_second(), planned + 16);
}

TEST(LinkLedger, BelievesAsMuchOfAReportAsRecentMovesCannotExplain) {
  const Address near{kSource, PortNumber{1}};
  const auto shape = std::make_shared<GraphShape>(std::vector{kSource, kEgress},
                                                  std::array{Link{near, {kEgress, PortNumber{1}}}});
  const std::array path{shape->edge_at(near)};
  LinkLedger ledger;
  const auto load_after_report = [&](std::uint8_t percent) {
    ledger.hear(kSource, {{near.port, percent, 0, 100}});
    const std::array own{LinkLedger::OwnFlow{path, 10}};
    ledger.open(shape, own, Instant{});
    return ledger[path[0]].load();
  };
  ledger.hear(kSource, {{near.port, 50, 0, 100}});
  ledger.open(shape, {}, Instant{});
  ledger.move({}, path, 10, Instant{});
  EXPECT_NEAR(load_after_report(50), 60, 0.1);
  EXPECT_NEAR(load_after_report(60), 60, 0.1);
  EXPECT_NEAR(load_after_report(90), 90, 0.1);
  EXPECT_NEAR(load_after_report(20), 30, 0.1);
}

TEST(MoveNotice, SurvivesEncodingAndIsLeftOutOfAFullAdvertisement) {
  const MoveNotice notice{200,
                          {{{RouterId{300}, PortNumber{2}}, -60}, {{RouterId{4}, PortNumber{255}}, 127}}};
  AdvertContent content;
  add_move_notice(content, notice);
  EXPECT_EQ(decode_move_notice(content), notice);
  content.items = {{.type = 99, .value = Bytes(kMaxAdvertSize - 30)}};
  add_move_notice(content, notice);
  EXPECT_EQ(content.items.size(), 1);
}

}  // namespace
}  // namespace plantain
