#include "runtime/worker/standing_wait.hpp"

#include <algorithm>
#include <utility>

namespace plantain {
namespace {

constexpr Duration kAllowedWait = 3ms;
constexpr Duration kLongestBurst = 20ms;
constexpr Duration kShortestStall = 5ms;
constexpr Duration kLongestStall = 1s;
// Enough for a worker that had a ninth of its time to spare.
constexpr int kStallsToCatchUp = 8;
// A queue without stamps is taken to grow by this part of the time for which it has stood.
constexpr int kAssumedGrowth = 16;

}  // namespace

void StandingWait::note_read(Duration waited, bool has_more, Instant now) {
  const Duration unread = now - std::exchange(last_read_, now);
  if (!has_more || waited <= kAllowedWait) {
    excused_until_ = now + kLongestBurst;
  } else if (unread >= kShortestStall) {
    excused_until_ = std::max(excused_until_, now + kStallsToCatchUp * std::min(unread, kLongestStall));
  }
  excess_ = now < excused_until_ ? Duration{} : waited - kAllowedWait;
}

void StandingWait::note_unstamped_read(bool has_more, Instant now) {
  note_read(kAllowedWait + std::max((now - excused_until_) / kAssumedGrowth, 1ns), has_more, now);
}

}  // namespace plantain
