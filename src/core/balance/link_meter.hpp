// All that is measured of one direction of a link.
#pragma once

#include "core/balance/degradation_detector.hpp"
#include "core/balance/loss_gauge.hpp"

namespace plantain {

struct LinkMeter {
  void note(const LinkReading& reading, unsigned loss_grade, Instant now) {
    log.note(reading, now);
    gauge.note(log, loss_grade);
    shrink.note(log, now);
  }
  void note_silence() {
    log.note_silence();
    gauge.note(log, 0);
  }
  // Rule B6 need not be sure yet.
  bool seems_shrunk() const {
    return shrink.falls_short() || shrink.is_left() ||
           gauge.present().delivered < kShrunkShare * shrink.expected_rate();
  }

  DeliveryLog log;
  LossGauge gauge;
  DegradationDetector shrink;
};

}  // namespace plantain
