#include "runtime/worker/cadence.hpp"

#include <algorithm>

#include "common/base/invariant.hpp"

namespace plantain {
namespace {

constexpr Duration kLongestPeriod = 4400us;
// A shorter one saves few rounds.
constexpr Duration kShortestPeriod = kLongestPeriod / 2;
// Each pair is further apart than one step moves its measure. A host that seldom switches threads is busy
// with something that fewer rounds would not relieve.
constexpr Crowding kToLengthen{.idle_share = 0.5, .switch_rate = 4000};
constexpr Crowding kToKeep{.idle_share = 0.7, .switch_rate = 1500};
// Workers that share one are woken by the same interrupt, and find the caches warm. But they run in no
// certain order.
constexpr int kPlaces = 4;

bool exceeds(const Crowding& host, const Crowding& limit) {
  return host.idle_share < limit.idle_share && host.switch_rate > limit.switch_rate;
}

}  // namespace

void Cadence::review(const Crowding& host) {
  if (!exceeds(host, kToKeep)) {
    period_ = period_ > kShortestPeriod ? period_ / 2 : 0ns;
  } else if (exceeds(host, kToLengthen) && (host.has_queued || period_ > 0ns)) {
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
