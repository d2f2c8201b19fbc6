// How often a worker on a crowded host makes its rounds. All that share the cores see the same load, so they
// come to the same period, and each keeps a place in it. A path's waits are then the same for every packet,
// where those of pauses that come and go add up to a long tail (journal/rounds-by-the-clock.md).
#pragma once

#include "common/base/time.hpp"

namespace plantain {

// Lately, of the cores that a worker may use.
struct Crowding {
  double idle_share = 1;
  double switch_rate = 0;   // Each second and core.
  bool has_queued = false;  // The worker itself, for one of them.
};

class Cadence {
 public:
  explicit Cadence(unsigned place) : place_(place) {}

  // Takes one step with each new measure.
  void review(const Crowding& host);
  void stop() { period_ = {}; }
  // Zero with CPU to spare.
  Duration period() const { return period_; }
  // The worker's first turn after `began`, if it took one every `period`.
  Instant next_turn(Instant began, Duration period) const;

 private:
  unsigned place_;
  Duration period_{};
};

}  // namespace plantain
