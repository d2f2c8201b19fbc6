// The times and sizes that several parts of a link share.
#pragma once

#include <cstddef>

#include "common/base/time.hpp"

namespace plantain {

// How long an acknowledgement waits for returning data to carry it; see journal/acknowledged-links.md.
inline constexpr Duration kAcknowledgementDelay = 4ms;
// A link looks after itself this often: it reviews its loss and frees spare memory.
inline constexpr Duration kReviewInterval = 100ms;
// After a worker's socket has overflowed, its links are not judged for this long.
inline constexpr Duration kOverloadLasts = 500ms;
// Beyond two round trips. A packet that is later still is of no use.
inline constexpr Duration kLifetime = 1s;
// Enough for 99.99% on a link that loses half, and the most that repair can multiply the load by.
inline constexpr int kMostAttempts = 16;
// What a queue is measured in where a link is too slow for time alone to do.
inline constexpr std::size_t kUsualDatagram = 1500;
// That is supported, in bytes a second.
inline constexpr double kSlowestLink = 1e6 / 8;
// A proof that a link is full counts for this long.
inline constexpr Duration kRateMemory = 10s;
// Repair hides less than this at little cost in delay.
inline constexpr double kHarmlessLoss = 0.01;

inline Duration time_to_send(double bytes, double rate) {
  return std::chrono::duration_cast<Duration>(1.0s * bytes / rate);
}

}  // namespace plantain
