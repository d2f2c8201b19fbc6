// A rate to price a link by while its own is still being found, which takes a second on a slow one (rule B1):
// what it has delivered from a queue that stood. A wrong guess moves flows for a while, and drops nothing.
#pragma once

#include "core/balance/link_reading.hpp"

namespace plantain {

class RateGuess {
 public:
  // Call it with each reading. The reading's own rate goes first; 0 if there is none and no guess.
  double rate_for(const LinkReading& reading, Instant now);

 private:
  Instant last_reading_{};
  double delivered_bytes_ = 0;
  Instant queued_since_ = kNever;
  double delivered_by_then_ = 0;
  double guess_ = 0;
  Instant lasts_until_ = Instant::min();
};

}  // namespace plantain
