#include "lab/daemon/emulated_control_underlay.hpp"

#include "daemon/linked_sockets.hpp"
#include "support/scratch_folder.hpp"

namespace plantain {
namespace {

class EmulatedControl : public LinkedSockets {
 protected:
  void send_now(Channel channel, std::uint8_t byte) {
    conditions.set(kPort, {});
    near.send(kPort, channel, Bytes{byte});
    near.flush();
  }

  ScratchFolder folder;
  ConditionsFile conditions = ConditionsFile::create(folder.path() / "conditions");
  LinkSockets near{
      std::make_unique<EmulatedControlUnderlay>(near_underlay(), folder.path() / "conditions", 1),
      near_ports};
};

TEST_F(EmulatedControl, ADelayedDatagramLeavesWhenDue) {
  conditions.set(kPort, {.delay = 1h});
  near.send(kPort, Channel::kControl, Bytes{1});
  near.flush();
  EXPECT_LT(near.underlay().next_due(), kNever);
  near.underlay().begin_turn(in(30min), true);
  send_now(Channel::kControl, 2);
  near.underlay().begin_turn(in(2h), false);
  near.flush();
  EXPECT_EQ(arrivals(Channel::kControl, 2), (std::vector<Bytes>{{2}, {1}}));
}

TEST_F(EmulatedControl, ADelayedBeatWakesNobodyAndWaitsForABeat) {
  conditions.set(kPort, {.delay = 1h});
  near.send(kPort, Channel::kBeat, Bytes{1});
  near.flush();
  EXPECT_EQ(near.underlay().next_due(), kNever);
  near.underlay().begin_turn(in(2h), false);
  send_now(Channel::kBeat, 2);
  near.underlay().begin_turn(in(2h), true);
  near.flush();
  EXPECT_EQ(arrivals(Channel::kBeat, 2), (std::vector<Bytes>{{2}, {1}}));
}

TEST_F(EmulatedControl, ACutDropsWhatIsOnItsWayToo) {
  conditions.set(kPort, {.delay = 1h});
  near.send(kPort, Channel::kControl, Bytes{1});
  near.flush();
  conditions.set(kPort, {.cut = true});
  near.send(kPort, Channel::kControl, Bytes{2});
  near.flush();
  near.underlay().begin_turn(in(2h), true);
  send_now(Channel::kControl, 3);
  EXPECT_EQ(arrivals(Channel::kControl, 1), std::vector<Bytes>{{3}});
}

}  // namespace
}  // namespace plantain
