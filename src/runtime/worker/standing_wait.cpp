#include "runtime/worker/standing_wait.hpp"

#include <algorithm>
#include <utility>

namespace plantain {
namespace {

constexpr Duration kAllowedWait = 1ms;
constexpr Duration kLongestBurst = 20ms;
// Senders that have filled the queue keep it from empty for all but an instant of each round trip, however
// long they make that. So for a while, less passes for a burst.
constexpr Duration kLongestBurstWhenFull = 2ms;
constexpr Duration kFullFor = 500ms;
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
    excused_until_ = now + (now < last_stood_ + kFullFor ? kLongestBurstWhenFull : kLongestBurst);
  } else if (unread >= kShortestStall) {
    excused_until_ = std::max(excused_until_, now + kStallsToCatchUp * std::min(unread, kLongestStall));
  }
  excess_ = now < excused_until_ ? Duration{} : waited - kAllowedWait;
  if (excess_ > 0ns) last_stood_ = now;
}

void StandingWait::note_unstamped_read(bool has_more, Instant now) {
  note_read(kAllowedWait + std::max((now - excused_until_) / kAssumedGrowth, 1ns), has_more, now);
}

}  // namespace plantain
