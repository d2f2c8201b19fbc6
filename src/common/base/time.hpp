// The protocol never reads a clock. Its shell passes the time in: monotonic, or virtual.
#pragma once

#include <algorithm>
#include <chrono>
#include <ctime>

namespace plantain {

using Duration = std::chrono::nanoseconds;
using Instant = std::chrono::steady_clock::time_point;

inline constexpr Instant kNever = Instant::max();

using namespace std::chrono_literals;

// The timeout for a system call that should wait from `now` until `deadline`, or not at all if that is past.
inline timespec timeout_until(Instant deadline, Instant now) {
  const Duration left = std::max(deadline, now) - now;
  return {left / 1s, (left % 1s).count()};
}

}  // namespace plantain
