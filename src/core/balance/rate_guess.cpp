#include "core/balance/rate_guess.hpp"

#include <algorithm>
#include <utility>

#include "core/link/link_constants.hpp"

namespace plantain {
namespace {

constexpr double kLeastQueue = 4 * kUsualDatagram;
constexpr Duration kLeastTimeQueued = 2 * kShortestReadingInterval;
constexpr Duration kGuessLasts = 10s;
constexpr double kDisproof = 1.5;

}  // namespace

double RateGuess::rate_for(const LinkReading& reading, Instant now) {
  if (reading.rate > 0) {
    *this = {};
    return reading.rate;
  }
  const double delivered = reading.delivered_bytes - std::exchange(delivered_bytes_, reading.delivered_bytes);
  const double interval = (now - std::exchange(last_reading_, now)) / 1.0s;
  const bool has_queue = reading.queued_bytes >= kLeastQueue;
  if (now >= lasts_until_ || (!has_queue && delivered > kDisproof * guess_ * interval)) guess_ = 0;
  if (delivered <= 0 || !has_queue) {
    queued_since_ = kNever;
  } else if (queued_since_ == kNever) {
    queued_since_ = now;
    delivered_by_then_ = delivered_bytes_;
  } else if (now >= queued_since_ + kLeastTimeQueued) {
    const double seconds = (now - queued_since_) / 1.0s;
    guess_ = std::max({guess_, kSlowestLink, (delivered_bytes_ - delivered_by_then_) / seconds});
    lasts_until_ = now + kGuessLasts;
  }
  return guess_;
}

}  // namespace plantain
