#include "core/link/overload_watch.hpp"

#include <algorithm>

namespace plantain {
namespace {

// A few turns of a crowded core.
constexpr Duration kAllowedBacklog = 50ms;
// A link that adds less than this to a backlog is not its cause.
constexpr std::size_t kHarmlessBytes = 64 << 10;
constexpr Duration kRoundTripMemory = 30s;

}  // namespace

void OverloadWatch::note_round_trip(Duration round_trip, Instant now) {
  const bool is_forgotten = now > std::max(calm_measured_, behind_) + kRoundTripMemory;
  if (round_trip > calm_round_trip_ && !is_forgotten) return;
  calm_round_trip_ = round_trip;
  calm_measured_ = now;
}

bool OverloadWatch::sheds(Instant oldest, std::size_t bytes, Instant now) const {
  return may_shed(now) && bytes > kHarmlessBytes && now - oldest - kAllowedBacklog > calm_round_trip_;
}

}  // namespace plantain
