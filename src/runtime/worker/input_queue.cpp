#include "runtime/worker/input_queue.hpp"

#include <algorithm>
#include <utility>

namespace plantain {
namespace {

constexpr Duration kAllowedWait = 1ms;
constexpr Duration kLongestBurst = 20ms;
constexpr Duration kShortestStall = 5ms;
constexpr Duration kLongestStall = 1s;
// Enough for a worker that had a ninth of its time to spare.
constexpr int kStallsToCatchUp = 8;
// A queue without stamps is taken to grow by this part of the time for which it has stood.
constexpr int kAssumedGrowth = 16;

constexpr Duration kLongWait = 100ms;
constexpr Duration kBetweenLooks = 100ms;
constexpr Duration kHopelessWait = 600ms;
// After a stall the wait falls from the first look on.
constexpr unsigned kLooksToBeBehind = 3;

}  // namespace

void InputQueue::note_read(Duration waited, bool has_more, Instant now) {
  read_until_ = has_more ? now - waited : now;
  note_standing(waited, has_more, now);
  if (has_more && is_behind()) return;
  if (!has_more || waited < kLongWait) {
    backlog_ = {};
  } else if (now >= backlog_.last_look + kBetweenLooks) {
    const bool stands = std::exchange(backlog_.has_overflowed, false) || waited >= backlog_.least_wait;
    backlog_.standing_looks = stands ? backlog_.standing_looks + 1 : 0;
    backlog_.least_wait = backlog_.last_look == Instant{} ? waited : std::min(backlog_.least_wait, waited);
    backlog_.last_look = now;
  }
}

void InputQueue::note_unstamped_read(Duration longest_wait, bool has_more, Instant now) {
  read_until_ = has_more ? now - longest_wait : now;
  note_standing(kAllowedWait + std::max((now - excused_until_) / kAssumedGrowth, 1ns), has_more, now);
}

void InputQueue::note_standing(Duration waited, bool has_more, Instant now) {
  const Duration unread = now - std::exchange(last_read_, now);
  if (!has_more || waited <= kAllowedWait) {
    excused_until_ = now + kLongestBurst;
  } else if (unread >= kShortestStall) {
    excused_until_ = std::max(excused_until_, now + kStallsToCatchUp * std::min(unread, kLongestStall));
  }
  standing_wait_ = now < excused_until_ ? Duration{} : waited - kAllowedWait;
}

bool InputQueue::is_behind() const { return backlog_.standing_looks >= kLooksToBeBehind; }

bool InputQueue::is_hopeless(Duration waited) const { return is_behind() && waited > kHopelessWait; }

}  // namespace plantain
