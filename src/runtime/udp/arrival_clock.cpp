#include "runtime/udp/arrival_clock.hpp"

#include <utility>

namespace plantain {

ArrivalClock::ArrivalClock(const Reading& first)
    : now_(first.after.time_since_epoch()), lead_(first.wall - now_), lead_before_step_(lead_) {}

Duration ArrivalClock::advance(const Reading& reading) {
  constexpr Duration kLeastStep = 1ms;
  const Instant unstepped{reading.wall - lead_};
  if (unstepped < reading.before - kLeastStep || unstepped > reading.after + kLeastStep) {
    lead_before_step_ = std::exchange(lead_, reading.wall - reading.after.time_since_epoch());
    step_after_ = now_;
  }
  return now_ = reading.wall - lead_;
}

// A stamp is from before the step unless it names a time since.
Duration ArrivalClock::steady(Duration stamp) const {
  const Duration since_step = stamp - lead_;
  return since_step >= step_after_ && since_step <= now_ ? since_step : stamp - lead_before_step_;
}

}  // namespace plantain
