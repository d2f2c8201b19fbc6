#include <gtest/gtest.h>

#include "control/fake_network.hpp"

namespace plantain {
namespace {

// All that reaches router 0 while the network starts.
std::vector<Flight> start_and_record(FakeNetwork& net) {
  std::vector<Flight> recorded;
  net.lose = [&](const Flight& flight) {
    if (flight.to == 0 && flight.channel != Channel::kData) recorded.push_back(flight);
    return false;
  };
  net.start_all();
  net.lose = [](const Flight&) { return false; };
  return recorded;
}

TEST(Session, WrongKeyBringsNothingUp) {
  FakeNetwork net(2, {{0, 1}});
  net[1].settings.keys[0].secret[5] = 1;
  net.start_all();
  EXPECT_TRUE(net[0].seen<LinkChanged>().empty());
  EXPECT_EQ(net[0].seen<DatagramRejected>().at(0).reason, Rejection::kBadTag);
}

TEST(Session, MismatchedPortsBringNothingUp) {
  FakeNetwork net(2, {{0, 1}, {0, 1}});
  std::swap(net[1].settings.ports[0].neighbor_port, net[1].settings.ports[1].neighbor_port);
  net.start_all();
  EXPECT_TRUE(net[0].seen<LinkChanged>().empty());
  EXPECT_EQ(net[0].seen<DatagramRejected>().at(0).reason, Rejection::kUnknownSender);
}

TEST(Session, ReplayOfAWholeConversationChangesNothingEvenAfterARestart) {
  FakeNetwork net(2, {{0, 1}});
  const std::vector<Flight> recorded = start_and_record(net);
  for (int life = 0; life < 2; ++life) {
    net[0].events.clear();
    net[0].inbox.insert(net[0].inbox.end(), recorded.begin(), recorded.end());
    net.run(1s);
    EXPECT_TRUE(net[0].seen<LinkChanged>().empty());
    EXPECT_TRUE(net[0].seen<AdvertStored>().empty());
    EXPECT_EQ(net[0].seen<DatagramRejected>().size(), recorded.size());
    net.start(0);
    net.run(1s);
  }
}

TEST(Session, ReplayIsCountedAtAPortWithNoSessionOrNoCarrier) {
  FakeNetwork net(2, {{0, 1}});
  const std::vector<Flight> recorded = start_and_record(net);
  net[1].plane.reset();
  for (const bool carrier : {true, false}) {
    net.start(0);
    net[0].plane->set_carrier(PortNumber{1}, carrier, net.now());
    net[0].inbox.assign(recorded.begin(), recorded.end());
    net.run(1s);
    EXPECT_TRUE(net[0].seen<LinkChanged>().empty());
    EXPECT_EQ(net[0].seen<DatagramRejected>().size(), recorded.size());
  }
}

// Both control ports pass nothing from now on, and the data port loses that share.
Duration session_lasts_without_beats(double data_loss) {
  FakeNetwork net(2, {{0, 1}});
  net.carries_data = true;
  net.start_all();
  net.lose = [&](const Flight& flight) { return flight.channel != Channel::kData || net.chance(data_loss); };
  return net.run_until([&] { return net[0].status(1) == LinkStatus::kDown; }, 10s);
}

TEST(Session, OutlastsItsBeatsForAWhileIfDataCrossesALinkThatDrops) {
  const Duration lasted = session_lasts_without_beats(0.3);
  EXPECT_GT(lasted, 3s);
  EXPECT_LT(lasted, 3500ms);
}

TEST(Session, EndsWithItsBeatsIfAllDataPassesOrNone) {
  for (const double data_loss : {0, 1}) EXPECT_LT(session_lasts_without_beats(data_loss), 1s) << data_loss;
}

TEST(Session, OutlastsAQueueOfASecondThatFillsAtOnce) {
  FakeNetwork net(2, {{0, 1}});
  net.carries_data = true;
  net.start_all();
  // What leaves in 90 ms, between two beats, arrives over 1.2 s.
  bool has_beaten = false;
  net.lose = [&](const Flight& flight) {
    has_beaten |= flight.from == 1 && flight.channel == Channel::kBeat;
    return false;
  };
  net.run(2s);
  has_beaten = false;
  net.run_until([&] { return has_beaten; }, 1s);
  for (int step = 0; step < 90; ++step) {
    net.delay += 12ms;
    net.run(1ms);
  }
  net.run(3s);
  EXPECT_EQ(net[0].plane->ports()[0].counters.times_down, 0U);
}

TEST(Session, KeysRollWithoutOneRejectedDatagram) {
  FakeNetwork net(2, {{0, 1}});
  net.start_all();
  net[0].events.clear();
  const SharedKey old_key = net[0].settings.keys[0];
  const SharedKey new_key{KeyId{2}, {7}};
  for (const auto& keys :
       std::vector<std::vector<SharedKey>>{{old_key, new_key}, {new_key, old_key}, {new_key}}) {
    for (const std::size_t i : {0, 1}) {
      net[i].settings.keys = keys;
      net.apply_settings(i);
      net.run(1s);
    }
  }
  EXPECT_TRUE(net[0].events.empty());
  EXPECT_EQ(net[0].plane->table()->ports->at(1).session->send_key.id, KeyId{2});
}

TEST(Session, ALinksOwnKeyOpensNoOtherPort) {
  FakeNetwork net(3, {{0, 1}, {0, 2}});
  const SharedKey shared = net[0].settings.keys[0];
  const SharedKey first{KeyId{3}, {3}};
  const SharedKey second{KeyId{4}, {4}};
  net[0].settings.keys = {shared, first, second};
  net[0].settings.ports[0].key_ids = {first.id};
  net[0].settings.ports[1].key_ids = {second.id};
  net[1].settings.keys = {first};
  for (const SharedKey& tried : {shared, first, second}) {
    net[2].settings.keys = {tried, second};
    net.start_all();
    EXPECT_EQ(net[0].status(1), LinkStatus::kUp);
    EXPECT_EQ(net[0].status(2), tried == second ? LinkStatus::kUp : LinkStatus::kDown);
  }
  net[0].settings.ports[1].key_ids = {shared.id};
  net.apply_settings(0);
  net.run(1s);
  EXPECT_EQ(net[0].status(2), LinkStatus::kDown);
  EXPECT_EQ(net[0].plane->ports()[0].counters.times_down, 0U);
}

TEST(Session, LastsThoughOneEndIsFarQuickerToGiveUp) {
  for (const Duration dead : {20ms, 30ms, 45ms, 70ms}) {
    FakeNetwork net(2, {{0, 1}});
    net[0].settings.timers.dead = dead;
    net.start(0);
    net.start(1);
    net.run(5s);
    EXPECT_EQ(net[0].status(1), LinkStatus::kUp);
    for (const LinkChanged& change : net[0].seen<LinkChanged>())
      ASSERT_NE(change.to, LinkStatus::kDown) << dead / 1ms;
  }
}

TEST(Session, RewiredPortWaitsForOldPathIdsToDieOut) {
  FakeNetwork net(2, {{0, 1}});
  net.start_all();
  net[1].settings.id = RouterId{9};
  net.start(1);
  const Duration wait = net.run_until([&] { return net[0].route_to(8) == 1; }, 5s);
  EXPECT_GE(wait, Timers{}.dead);
  EXPECT_LT(wait, 1s);
  EXPECT_EQ(net[0].seen<PortRewired>().size(), 1U);
}

TEST(Session, OpensAtNeitherEndIfOneNamesAnotherRouter) {
  FakeNetwork net(2, {{0, 1}});
  net[0].settings.ports[0].neighbor_id = RouterId{9};
  net.start(0);
  net.start(1);
  net.run(5s);
  EXPECT_TRUE(net[0].seen<LinkChanged>().empty());
  EXPECT_TRUE(net[1].seen<LinkChanged>().empty());
  ASSERT_FALSE(net[0].seen<WrongNeighbor>().empty());
  EXPECT_EQ(net[0].seen<WrongNeighbor>().front().heard, net[1].settings.id);
}

TEST(Session, OutlastsTheNamingOfItsNeighborButNotOfAnother) {
  FakeNetwork net(2, {{0, 1}});
  net.start_all();
  const auto name = [&](RouterId id) {
    net[0].events.clear();
    net[0].settings.ports[0].neighbor_id = id;
    net.apply_settings(0);
    net.run(2s);
  };
  for (const RouterId id : {net[1].settings.id, RouterId::kNone}) {
    name(id);
    EXPECT_TRUE(net[0].seen<LinkChanged>().empty());
  }
  name(RouterId{9});
  ASSERT_EQ(net[0].seen<LinkChanged>().size(), 1U);
  EXPECT_EQ(net[0].seen<LinkChanged>().front().to, LinkStatus::kDown);
  name(net[1].settings.id);
  EXPECT_EQ(net[0].route_to(1), 1);
}

TEST(Session, RestartedRouterIsHeldBackOnlyIfItsNeighborDoesNotKnowIt) {
  FakeNetwork net(3, {{0, 1}, {1, 2}});
  net.start_all();
  const auto time_to_rejoin = [&] {
    return net.run_until([&] { return net[0].route_to(2) == 1 && net[2].route_to(0) == 1; }, 1s);
  };
  net.start(0);
  net.run(1ms);
  EXPECT_LT(time_to_rejoin(), 15ms);
  net.start(0);
  net.start(1);
  net.run(1ms);
  EXPECT_GE(time_to_rejoin(), Timers{}.ordering_lead());
}

TEST(Session, OwnHellosThatAreReflectedRaiseNoAlarmButATwinNextDoorDoes) {
  FakeNetwork net(2, {{0, 1}});
  std::vector<Flight> sent;
  net.lose = [&](Flight flight) {
    flight.from = 1;
    sent.push_back(flight);
    net[0].inbox.push_back(flight);
    return true;
  };
  for (int life = 0; life < 2; ++life) {
    net.start(0);
    net[0].inbox.assign(sent.begin(), sent.end());
    net.run(1s);
    EXPECT_FALSE(net[0].seen<DatagramRejected>().empty());
    EXPECT_TRUE(net[0].seen<DuplicateId>().empty());
    EXPECT_TRUE(net[0].seen<LinkChanged>().empty());
  }
  net.lose = [](const Flight&) { return false; };
  net[1].settings.id = net[0].settings.id;
  net.start_all();
  EXPECT_FALSE(net[0].seen<DuplicateId>().empty());
  EXPECT_TRUE(net[0].seen<LinkChanged>().empty());
}

}  // namespace
}  // namespace plantain
