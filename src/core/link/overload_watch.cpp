#include "core/link/overload_watch.hpp"

#include <utility>

namespace plantain {
namespace {

// Shedding ends the neighbour's complaint, so it outlasts that, but not the two seconds in which delivery
// must return.
constexpr Duration kSheddingLasts = 1s;
// A few turns of a crowded core.
constexpr Duration kAllowedBacklog = 50ms;
// A link that adds less than this to a backlog is not its cause.
constexpr std::size_t kHarmlessBytes = 64 << 10;
constexpr Duration kRoundTripMemory = 30s;

}  // namespace

void OverloadWatch::note_overloaded(bool is_behind, Instant now) {
  if (now > std::exchange(said_, now) + kOverloadLasts) began_ = now;
  if (is_behind || is_swamped(now)) sheds_until_ = now + kSheddingLasts;
}

void OverloadWatch::note_round_trip(Duration round_trip, Instant now) {
  const bool is_forgotten = now > std::max(calm_measured_, sheds_until_) + kRoundTripMemory;
  if (round_trip > calm_round_trip_ && !is_forgotten) return;
  calm_round_trip_ = round_trip;
  calm_measured_ = now;
}

bool OverloadWatch::is_swamped(Instant now) const {
  return said_ > began_ + kOverloadLasts * 5 / 4 && now < said_ + kOverloadLasts / 2;
}

bool OverloadWatch::sheds(Instant oldest, std::size_t bytes, Instant now) const {
  return may_shed(now) && bytes > kHarmlessBytes && now - oldest - kAllowedBacklog > calm_round_trip_;
}

}  // namespace plantain
