#include "lab/runner/fit.hpp"

#include <gtest/gtest.h>

namespace plantain {
namespace {

TEST(UsualFitting, SpacesSmallPacketsOnlyAtRatesWhereThatHelps) {
  Scenario scenario;
  scenario.capacity.emplace();
  scenario.traffic.size = 64;
  scenario.traffic.pps = 20'000;
  EXPECT_EQ(usual_fitting(scenario).bundle_wait, 0s);
  scenario.traffic.pps = 400'000;
  EXPECT_EQ(usual_fitting(scenario).bundle_wait, kBundleWait);
}

}  // namespace
}  // namespace plantain
