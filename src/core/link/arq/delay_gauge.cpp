#include "core/link/arq/delay_gauge.hpp"

#include <algorithm>
#include <utility>

namespace plantain {

Duration DelayGauge::measure(const Transit& transit, const DelayGauge& slowest, Instant now) {
  const std::uint32_t one_way = transit.arrival_microseconds - transit.sent.time_since_epoch() / 1us;
  const Duration round_trip = now - transit.sent - transit.held;
  if (!least_) {
    last_ = std::clamp(slowest.beyond_least(round_trip), 0ns, slowest.lasting());
    least_ = {static_cast<std::uint32_t>(one_way - last_ / 1us), round_trip - last_};
  }
  least_->round_trip = std::min(least_->round_trip, round_trip);
  // What does not lengthen the round trip is no delay, but one clock running faster than the other.
  const Duration delay = std::clamp<Duration>(static_cast<std::int32_t>(one_way - least_->one_way) * 1us, 0ns,
                                              round_trip - least_->round_trip);
  least_->one_way = one_way - delay / 1us;
  before_last_ = std::exchange(last_, delay);
  return delay;
}

}  // namespace plantain
