#include "runtime/worker/catch_up.hpp"

#include <algorithm>
#include <cmath>
#include <utility>

#include "common/base/thread_priority.hpp"

namespace plantain {
namespace {

constexpr Duration kRaisedTime = 1s;
// About a seventh of a crowded core. Up to here the router's own priority is enough.
constexpr double kHubBytesPerSecond = 100e6;
constexpr double kStepsPerDoubling = 4;
// A control thread on the same core then still has a seventh of it.
constexpr double kMostSteps = 8;
constexpr int kStepsForTransit = 3;

}  // namespace

int nice_steps_for(double bytes_per_second) {
  if (bytes_per_second <= kHubBytesPerSecond) return 0;
  return static_cast<int>(
      std::min(kStepsPerDoubling * std::log2(bytes_per_second / kHubBytesPerSecond), kMostSteps));
}

CatchUp::CatchUp(int routers_nice) : usual_nice_(thread_nice()), routers_nice_(routers_nice) {}

void CatchUp::note_packets(Instant now, bool is_swamped, std::uint64_t passed_on, std::uint64_t all) {
  const bool is_transit =
      2 * (passed_on - std::exchange(passed_on_, passed_on)) > all - std::exchange(all_, all);
  if (is_swamped && is_transit) raised_until_ = goes_ahead_until_ = now + kRaisedTime;
}

void CatchUp::note_round(Instant now, bool is_starved, double bytes_per_second) {
  if (is_starved) raised_until_ = now + kRaisedTime;
  const int steps =
      std::max(nice_steps_for(bytes_per_second), now < goes_ahead_until_ ? kStepsForTransit : 0);
  const int wanted = now < raised_until_ ? routers_nice_ - steps : usual_nice_;
  if (std::exchange(wanted_nice_, wanted) == wanted) return;
  // A value that an operator has given the thread stands.
  if (thread_nice() != granted_nice_) return;
  // Linux refuses a value past the limit, and does not grant the nearest.
  for (int nice = wanted; nice <= usual_nice_; ++nice) {
    set_thread_nice(nice);
    if (thread_nice() == nice) break;
  }
  granted_nice_ = thread_nice();
}

}  // namespace plantain
