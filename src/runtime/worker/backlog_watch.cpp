#include "runtime/worker/backlog_watch.hpp"

#include <algorithm>
#include <utility>

namespace plantain {
namespace {

constexpr Duration kLongWait = 100ms;
constexpr Duration kBetweenLooks = 100ms;
constexpr Duration kHopelessWait = 600ms;
// After a stall the wait falls from the first look on.
constexpr unsigned kLooksToBeBehind = 3;

}  // namespace

bool BacklogWatch::note_read(Duration waited, bool has_more, Instant now) {
  if (has_more && is_behind()) return true;
  if (!has_more || waited < kLongWait) {
    *this = {};
  } else if (now >= last_look_ + kBetweenLooks) {
    const bool stands = std::exchange(has_overflowed_, false) || waited >= least_wait_;
    standing_looks_ = stands ? standing_looks_ + 1 : 0;
    least_wait_ = last_look_ == Instant{} ? waited : std::min(least_wait_, waited);
    last_look_ = now;
  }
  return is_behind();
}

bool BacklogWatch::is_behind() const { return standing_looks_ >= kLooksToBeBehind; }

bool BacklogWatch::is_hopeless(Duration waited) const { return is_behind() && waited > kHopelessWait; }

}  // namespace plantain
