#include "core/link/queue/overload_watch.hpp"

#include <algorithm>
#include <cmath>
#include <utility>

#include "common/base/ids.hpp"
#include "common/base/invariant.hpp"
#include "core/link/queue/grant.hpp"

namespace plantain {
namespace {

constexpr double kOverloadedShare = 0.25;
constexpr Duration kLongestWithoutComplaint = 10s;
constexpr Duration kBacklogOfAHiccup = 600ms;
// Otherwise, a few turns of a crowded core.
constexpr Duration kAllowedBacklog = 100ms;
// A link that adds less than this to a backlog is allowed a longer one, in proportion.
constexpr double kHarmlessBytes = 16 << 10;
// The further the backlog is past what is allowed, the more hops a packet must have behind it.
constexpr double kHopsPerExcess = 2;
constexpr double kMostExcess = 4;
// Longer than a backlog grows before the neighbour complains.
constexpr Duration kRoundTripMemory = 2s;
constexpr Duration kCalmAfter = 30s;

}  // namespace

void OverloadWatch::note_behind(Instant now) {
  if (!may_shed(now)) began_ = now;
  is_lasting_ = now > began_ + kLongestHiccup;
  behind_ = now;
  sheds_until_ = now + kSheddingLasts;
}

void OverloadWatch::note_round_trip(Duration round_trip, Instant now) {
  calm_round_trip_ = std::min(calm_round_trip_, round_trip);
  recent_round_trip_ = std::min(recent_round_trip_, round_trip);
  if (now < recent_since_ + kRoundTripMemory) return;
  if (now > behind_ + kCalmAfter) calm_round_trip_ = recent_round_trip_;
  recent_round_trip_ = round_trip;
  recent_since_ = now;
}

bool OverloadWatch::sheds(Instant oldest, std::size_t bytes, Instant now) {
  if (!may_shed(now)) return was_shedding_ = false;
  const double weight = std::min(1.0, (now - std::exchange(last_look_, now)) / (kSheddingLasts / 2.0));
  shedding_share_ += (static_cast<double>(was_shedding_) - shedding_share_) * weight;
  // Shedding ends the neighbour's complaint, so it goes on while much is shed. That could also be a link
  // whose delay has grown, hence the limit.
  if (was_shedding_ && shedding_share_ > kOverloadedShare && now < behind_ + kLongestWithoutComplaint) {
    sheds_until_ = now + kSheddingLasts;
    is_lasting_ = now > began_ + kLongestHiccup;
  }
  const Duration backlog = std::max(now - oldest, calm_round_trip_) - calm_round_trip_;
  // Without complaints the limit eases, or a neighbour that gets a core only now and then would never be rid
  // of it.
  const Duration allowed =
      is_lasting_ ? std::clamp((now - behind_) / 2, kAllowedBacklog, kBacklogOfAHiccup) : kBacklogOfAHiccup;
  const double excess = backlog / std::chrono::duration<double>(allowed) *
                        std::min(1.0, static_cast<double>(bytes) / kHarmlessBytes);
  hops_refused_ = excess > kMostExcess ? kMaxHops : std::ceil(std::max(excess - 1, 0.0) * kHopsPerExcess);
  PLANTAIN_INVARIANT(hops_refused_ == 0 || backlog > kAllowedBacklog);
  return was_shedding_ = hops_refused_ > 0;
}

}  // namespace plantain
