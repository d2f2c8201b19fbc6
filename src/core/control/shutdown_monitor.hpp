// Says when a router that has drained itself in order to stop may go (rule R7).
#pragma once

#include "core/control/control_plane.hpp"
#include "core/forward/counters.hpp"

namespace plantain {

class ShutdownMonitor {
 public:
  ShutdownMonitor(const Timers& timers, Instant now);

  // Call it at next_look().
  bool may_go(const ControlPlane& plane, const ForwardCounters& counters, Instant now);
  Instant next_look() const { return next_look_; }
  Duration longest_wait() const { return last_look_ - begun_; }

 private:
  Instant begun_;
  Instant next_look_;
  Instant last_look_;
  std::optional<std::uint64_t> carried_;  // Packets that could have gone elsewhere.
  bool counts_deliveries_ = false;
};

}  // namespace plantain
