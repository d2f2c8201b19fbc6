#include "lab/runner/change_cost.hpp"

#include <gtest/gtest.h>

namespace plantain {
namespace {

UsageSlice busy(Duration length, double cpu) {
  return {{.time = Instant(length), .control_seconds = cpu, .adverts_stored = 1}};
}

UsageSlice lull(double cpu) { return {{.time = Instant(1s), .control_seconds = cpu}, true}; }

ControlCpu cpu_of(const std::vector<UsageSlice>& slices) {
  return change_cost(slices).cpu.value_or(ControlCpu{-1s, -1s});
}

TEST(ChangeCost, IsWhatExceedsTheQuietRate) {
  const ControlCpu cpu = cpu_of({busy(10s, 35), lull(3), lull(3)});
  EXPECT_EQ(cpu.above_quiet, 5s);
  EXPECT_EQ(cpu.doubt, 0s);
}

TEST(ChangeCost, IsDoubtfulWhenTheQuietRateVaries) {
  EXPECT_EQ(cpu_of({busy(10s, 35), lull(2.5), lull(3.5)}).doubt, 10s);
}

TEST(ChangeCost, CountsAStormOrASearchInALullAsCost) {
  UsageSlice storm = lull(9);
  storm.used.adverts_stored = 400;
  UsageSlice search = lull(4);
  search.used.planner_seconds = 1;
  EXPECT_EQ(cpu_of({busy(10s, 35), search, storm, lull(3), lull(3)}).above_quiet, 12s);
}

TEST(ChangeCost, IsUnknownWithoutQuietTime) {
  UsageSlice storm = lull(9);
  storm.used.adverts_stored = 400;
  EXPECT_FALSE(change_cost(std::vector{busy(10s, 35)}).cpu);
  EXPECT_FALSE(change_cost(std::vector{busy(10s, 35), storm, storm, lull(3)}).cpu);
}

}  // namespace
}  // namespace plantain
