// A crowded host gives each worker an equal share of a core, and a hub needs more. So a worker that falls
// behind for want of a core takes back, for a while, the priority that the router was started with, and more
// if it carries much. Linux allows that with CAP_SYS_NICE, or as far as RLIMIT_NICE goes.
#pragma once

#include "common/base/time.hpp"

namespace plantain {

// By how many nice steps a thread that moves so much must outrank the others to get its share.
int nice_steps_for(double bytes_per_second);

// Belongs to the thread that constructs it.
class CatchUp {
 public:
  // The thread's present nice value is its usual one.
  explicit CatchUp(int routers_nice);

  // Before note_round(), with the worker's packets so far. On a swamped host, one that mostly passes them on
  // goes ahead of those that admit more, which would only wait for it.
  void note_packets(Instant now, bool is_swamped, std::uint64_t passed_on, std::uint64_t all);
  void note_round(Instant now, bool is_starved, double bytes_per_second);

 private:
  int usual_nice_;
  int routers_nice_;
  int wanted_nice_ = usual_nice_;
  int granted_nice_ = usual_nice_;
  Instant raised_until_{};
  Instant goes_ahead_until_{};
  std::uint64_t passed_on_ = 0;
  std::uint64_t all_ = 0;
};

}  // namespace plantain
