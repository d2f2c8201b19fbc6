// Rule L4.
#include "core/control/topology/false_alarm_monitor.hpp"

#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

namespace plantain {
namespace {

const Instant kNow(1h);

Duration hesitation_after(unsigned false_alarms, std::size_t routers) {
  FalseAlarmMonitor watch;
  for (unsigned alarm = 1; alarm <= false_alarms; ++alarm) {
    watch.raised({RouterId(alarm), PortNumber{1}}, kNow);
    watch.cleared({RouterId(alarm), PortNumber{1}}, kNow);
  }
  return watch.hesitation(routers, kNow);
}

TEST(FalseAlarmMonitor, AStormIsDampedHarderThanAFewAlarms) {
  EXPECT_EQ(hesitation_after(0, 60), 0ms);
  EXPECT_EQ(hesitation_after(5, 60), 5ms);
  EXPECT_EQ(hesitation_after(40, 60), 160ms);
  EXPECT_EQ(hesitation_after(1000, 420), kLongestFalseAlarm);
}

TEST(FalseAlarmMonitor, ALargeNetworkHesitatesFromTheStart) {
  EXPECT_EQ(hesitation_after(0, 420), 18ms);
  EXPECT_EQ(hesitation_after(0, 1260), 60ms);
  EXPECT_EQ(hesitation_after(0, 4200), 80ms);
}

// A known issue: a box among stock routers has dozens of tunnels, and raises an alarm on each if it is late.
TEST(FalseAlarmMonitor, StillLetsOneLateBoxHoldBackTheNewsOfEveryCut) {
  FalseAlarmMonitor watch;
  for (unsigned tunnel = 1; tunnel <= 40; ++tunnel) {
    watch.raised({RouterId{1}, PortNumber(tunnel)}, kNow);
    watch.cleared({RouterId{1}, PortNumber(tunnel)}, kNow);
  }
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(watch.hesitation(60, kNow) / 1ms, hesitation_after(1, 60) / 1ms),
                          "Which is: 160");
}

}  // namespace
}  // namespace plantain
