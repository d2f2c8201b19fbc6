// A link that delivers what fits and drops the rest. Rates are in megabytes a second.
#pragma once

#include <algorithm>

#include "core/balance/loss_teller.hpp"

namespace plantain::testing {

struct FluidLink {
  // One reading. Returns what it lost.
  double carry(double traffic, Instant now) {
    const double carried = std::min(traffic, rate);
    reading.offered_bytes += traffic * 1e5;
    reading.delivered_bytes += carried * 1e5;
    (is_stalling ? reading.undelivered_bytes : reading.refused_bytes) += (traffic - carried) * 1e5;
    reading.waits_for_pace = traffic > carried && !is_stalling;
    reading.rate = reading.waits_for_pace ? carried * 1e6 : reading.stated_rate;
    meter.note(reading, grade, now);
    return traffic - carried;
  }

  double rate = 0;
  unsigned grade = 0;
  bool is_stalling = false;
  LinkReading reading;
  LinkMeter meter;
  LossTeller teller;
};

}  // namespace plantain::testing
