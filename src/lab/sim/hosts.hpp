// How the simulated machines behave, apart from what a scenario does to them.
#pragma once

#include <cstddef>
#include <cstdint>
#include <vector>

#include "lab/scenario/scenario.hpp"

namespace plantain::sim {

// The defaults are idle, healthy machines. Each use of a time draws between a quarter of it and all of it.
struct Hosts {
  Duration control_wake = 80us;  // From a datagram or a timer until the control thread runs.
  Duration data_wake = 20us;
  Duration compute = 100us;  // Before a new table takes effect.
  Duration plan_job = 2ms;
  Duration boot = 20ms;

  double stall_share = 0;  // Of wake-ups: late by up to kLongestStall.
  double hang_share = 0;   // Of events: some router's control thread hangs while its forwarding goes on.
  double late_job_share = 0;
  double replay_share = 0;  // Of datagrams: the underlay delivers a second copy up to seconds later.
  std::size_t socket_bytes = std::size_t{4} << 20;  // Of each socket, bookkeeping included.
  bool roll_keys = false;
  // One port in this many counts other traffic that nearly fills it, so that routers steer round it. 0: none.
  unsigned crowded_ports = 0;
  // Where a link is given a rate. A crowded port claims to be very fast, and would hide it from its router.
  std::vector<RouterIndex> uncrowded;
  // A third of the ports encrypt, another third turn that on and off, and keys are renewed as often as they
  // can be.
  bool encrypt = false;

  std::size_t least_routers_for_ticks = 1000;  // See lane.hpp.
  unsigned threads = 0;                        // For such a network. 0: one for each core.
};

// Of an ordinary wake-up. Longer stalls are events of the scenario.
inline constexpr Duration kLongestStall = 20ms;

// Slow, stalling machines on an underlay that replays datagrams.
Hosts draw_rough_hosts(const Scenario& scenario, bool encrypt = false);

}  // namespace plantain::sim
