// What a scenario will cost the hosts that run it, estimated from the scenario alone.
#pragma once

#include <array>
#include <vector>

#include "lab/scenario/scenario.hpp"

namespace plantain {

// Microseconds of CPU a second. Whole numbers, so that every host adds them up alike.
using Load = std::int64_t;

struct ExpectedLoad {
  std::vector<Load> of_router;
  std::vector<Load> of_crossing;  // By link: what each end's host pays on top if they are two hosts.
  std::vector<std::array<std::int64_t, 2>> bits;  // A second, on the wire, by link and sending side.
};

ExpectedLoad expected_load(const Scenario& scenario);

}  // namespace plantain
