// The kernel stamps arrivals by the wall clock, which can be stepped while they wait. This turns the stamps
// of one queue into steady time.
#pragma once

#include "common/base/time.hpp"

namespace plantain {

class ArrivalClock {
 public:
  // The thread may be held up between two clocks, so the steady one is read on both sides.
  struct Reading {
    Instant before = Instant::clock::now();
    Duration wall = std::chrono::system_clock::now().time_since_epoch();
    Instant after = Instant::clock::now();
  };

  explicit ArrivalClock(const Reading& first);

  // After each read of the queue. Returns the time now. Both count from the steady clock's epoch.
  Duration advance(const Reading& reading);
  Duration steady(Duration stamp) const;

 private:
  Duration now_;
  Duration lead_;  // Of the wall clock.
  Duration lead_before_step_;
  Duration step_after_{};  // When that was last seen.
};

}  // namespace plantain
