#include "runtime/cadence.hpp"

#include <algorithm>

#include "common/base/invariant.hpp"

namespace plantain {
namespace {

constexpr Duration kLongestPeriod = 4400us;
constexpr Duration kShortestPeriod = kLongestPeriod / 4;
// Shares of the time that the cores stand idle. They are further apart than one step moves the load.
constexpr double kLengthenBelow = 0.5;
constexpr double kShortenAbove = 0.7;
// Workers that share one are woken by the same interrupt, and find the caches warm. But they run in no
// certain order.
constexpr int kPlaces = 4;

}  // namespace

void Cadence::review(double idle_share, bool queues_for_a_core) {
  if (idle_share > kShortenAbove || !queues_for_a_core) {
    period_ = period_ > kShortestPeriod ? period_ / 2 : 0ns;
  } else if (idle_share < kLengthenBelow / 2) {
    period_ = kLongestPeriod;
  } else if (idle_share < kLengthenBelow) {
    period_ = std::clamp(2 * period_, kShortestPeriod, kLongestPeriod);
  }
}

Instant Cadence::next_turn(Instant began, Duration period) const {
  const Duration phase = period * (place_ % kPlaces) / kPlaces;
  const Instant turn = began + period - (began.time_since_epoch() + phase) % period;
  PLANTAIN_INVARIANT(turn > began && turn <= began + period);
  return turn;
}

}  // namespace plantain
