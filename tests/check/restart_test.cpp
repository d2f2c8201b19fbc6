#include <gmock/gmock.h>

#include "scripted_run.hpp"

namespace plantain {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

constexpr AdvertKey kOfA{RouterId{1}, 0};
constexpr AdvertKey kOfC{RouterId{3}, 0};

// Router c restarts at 1 s. Its neighbour d holds sequence 10 of c's advertisement and 20 of a's.
class Restart : public testing::Test, public ScriptedRun {
 protected:
  Restart() {
    add_event(1s, EventKind::kRestart, "c");
    store(start_router('c', -1s), kOfC, 10, -900ms);
    store(d, kOfC, 10, -800ms);
    store(d, kOfA, 20, -800ms);
  }

  static void store(ControlWriter& router, AdvertKey key, std::uint64_t sequence, Duration at,
                    std::uint32_t hash = 5) {
    router.record(AdvertStored{key, {Sequence{sequence}, hash}}, clock_at(at));
  }
  void send(AdvertKey key, std::uint64_t sequence, Duration at, std::uint32_t hash = 5) {
    c.record(AdvertSent{port('c', 'd'), key, {Sequence{sequence}, hash}}, clock_at(at));
  }
  void link_up(Duration at) {
    c.record(LinkChanged{.port = port('c', 'd'), .to = LinkStatus::kSyncing}, clock_at(at));
    d.record(LinkChanged{.port = port('d', 'c'), .to = LinkStatus::kSyncing}, clock_at(at + 1ms));
  }
  void advertise(std::uint64_t sequence, Duration at) {
    store(c, kOfC, sequence, at);
    send(kOfC, sequence, at);
    store(d, kOfC, sequence, at + 1ms);
  }
  std::vector<std::string> offences() { return check()[Promise::kRestart].offences; }

  ControlWriter& c = start_router('c', 1010ms);
  ControlWriter& d = start_router('d', -1s, AdvertTracing::kStored);
};

TEST_F(Restart, PassesARouterThatSendsOnlyWhatIsNewer) {
  link_up(1100ms);
  advertise(11, 1110ms);
  const PromiseResult result = check()[Promise::kRestart];
  EXPECT_EQ(result.checked, 2);
  EXPECT_EQ(result.violations, 0);
}

TEST_F(Restart, CatchesItsOwnOlderAdvertisementEvenIfItIsPutRightAtOnce) {
  link_up(1100ms);
  send(kOfC, 1, 1105ms);
  advertise(11, 1110ms);
  EXPECT_THAT(offences(),
              ElementsAre(HasSubstr("with sequence 1 (hash 00000005), older than the sequence 10")));
  EXPECT_EQ(check().verdict(), Verdict::kBroken);
}

TEST_F(Restart, CatchesAnotherRoutersOlderAdvertisementAndALowerHash) {
  link_up(1100ms);
  send(kOfA, 19, 1105ms);
  send(kOfA, 20, 1105ms, 4);
  send(kOfA, 20, 1105ms, 5);
  advertise(11, 1110ms);
  EXPECT_EQ(offences().size(), 2);
}

TEST_F(Restart, CatchesAnAdvertisementSentBeforeTheLinkCameUp) {
  send(kOfC, 1, 1050ms);
  link_up(1100ms);
  advertise(11, 1110ms);
  EXPECT_EQ(offences().size(), 1);
}

TEST_F(Restart, AllowsWhatTheNeighborReplacedOnlyAfterTheLinkCameUp) {
  link_up(1100ms);
  advertise(11, 1110ms);
  store(d, kOfA, 22, 1200ms);
  send(kOfA, 21, 1300ms);
  EXPECT_THAT(offences(), IsEmpty());
}

// By its own clock, d's end came up before c had started.
TEST_F(Restart, FindsTheNeighborsEndByItsSessionWhereClocksDisagree) {
  c.record(LinkChanged{.port = port('c', 'd'), .to = LinkStatus::kSyncing, .session = 7}, clock_at(1100ms));
  d.record(LinkChanged{.port = port('d', 'c'), .to = LinkStatus::kSyncing, .session = 7}, clock_at(900ms));
  store(d, kOfA, 22, 950ms);
  advertise(11, 1110ms);
  send(kOfA, 21, 1120ms);
  EXPECT_THAT(offences(), IsEmpty());
  send(kOfA, 19, 1130ms);
  EXPECT_EQ(offences().size(), 1);
}

TEST_F(Restart, ComparesWithTheNeighborsPresentLifeWhenItsEndComesUpSecond) {
  link_up(1100ms);
  advertise(11, 1110ms);
  add_event(4s, EventKind::kRestart, "d");
  ControlWriter& empty_d = start_router('d', 4010ms, AdvertTracing::kStored);
  c.record(LinkChanged{.port = port('c', 'd'), .to = LinkStatus::kSyncing}, clock_at(4100ms));
  empty_d.record(LinkChanged{.port = port('d', 'c'), .to = LinkStatus::kSyncing}, clock_at(4110ms));
  send(kOfA, 19, 4120ms);
  store(empty_d, kOfC, 11, 4130ms);
  for (ControlWriter* router : {&empty_d, &c}) store(*router, {RouterId{4}, 0}, 1, 4130ms);
  EXPECT_THAT(offences(), IsEmpty());
}

TEST_F(Restart, CatchesAnAdvertisementThatIsNotInForceAfterTwoSeconds) {
  link_up(1100ms);
  store(c, kOfC, 11, 1110ms);
  store(d, kOfC, 11, 3010ms);
  EXPECT_THAT(
      offences(),
      ElementsAre(HasSubstr("held sequence 10 (hash 00000005) of its part 0; its newest was sequence 11")));
}

TEST_F(Restart, CatchesARouterThatAdoptsItsOldAdvertisement) {
  link_up(1100ms);
  c.record(AdvertStored{kOfC, {Sequence{10}, 5}, port('c', 'd')}, clock_at(1110ms));
  EXPECT_EQ(offences().size(), 1);
}

TEST_F(Restart, CatchesAnOldAdvertisementWithTheSameSequenceButOtherContents) {
  link_up(1100ms);
  store(c, kOfC, 10, 1110ms, 4);
  EXPECT_EQ(offences().size(), 1);
  store(c, kOfC, 10, 1120ms, 5);
  EXPECT_THAT(offences(), IsEmpty());
}

TEST_F(Restart, CountsTheTwoSecondsFromWhenAPartitionHeals) {
  add_event(1s, EventKind::kPartition, "").routers = {2};
  add_event(4s, EventKind::kHeal, "");
  link_up(5900ms);
  advertise(11, 5910ms);
  EXPECT_THAT(offences(), IsEmpty());
  scenario.events.back().at = 3900ms;
  EXPECT_EQ(offences().size(), 1);
}

TEST_F(Restart, CountsTheTwoSecondsFromTheLatestThatAnOutsideRepairCanHaveBeen) {
  add_event(1s, EventKind::kPartition, "").routers = {2};
  outside_events = {{.at = 3500ms, .kind = EventKind::kHeal, .doubt = 420ms}};
  link_up(5900ms);
  advertise(11, 5910ms);
  EXPECT_THAT(offences(), IsEmpty());
  outside_events[0].doubt = 400ms;
  EXPECT_EQ(offences().size(), 1);
}

}  // namespace
}  // namespace plantain
