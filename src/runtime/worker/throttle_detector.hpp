// Whether a worker stands still for most of the time that it has work, as when its machine or process is
// stopped again and again (rule L19). Waiting behind other threads is not that: they may be routers at work
// on news, and drains would be more news (journal/self-drain.md).
#pragma once

#include <absl/functional/function_ref.h>

#include <algorithm>
#include <utility>

#include "common/base/time.hpp"

namespace plantain {

class ThrottleDetector {
 public:
  // A throttled worker wakes this often, or it could not tell the end of that from a lack of traffic.
  static constexpr Duration kTick = 5ms;

  struct Round {
    Instant due;       // When its oldest datagram arrived, or its timer ran out.
    Duration pause{};  // That the worker chose before it.
    Instant ended;
  };

  // `accounted` is how long the thread has run, or waited for a core.
  void note(const Round& round, absl::FunctionRef<Duration()> accounted) {
    const Instant before = std::min(std::exchange(last_ended_, round.ended), round.ended);
    const Duration busy = std::max(round.ended - std::max(round.due, before + round.pause), 0ns);
    Duration withheld{};
    Duration rest = round.ended - before;
    if (round.ended - round.due < round.pause + kLongWait) {
      accounted_ += busy;  // Asking takes system calls.
    } else {
      const Duration total = accounted();
      withheld = busy - std::clamp(total - std::exchange(accounted_, total), 0ns, busy);
      // It may have stood still through its pause too.
      rest = std::max(rest - withheld - round.pause, 0ns);
    }
    debt_ = std::clamp(debt_ + std::min(withheld - rest, kLongestCounted), 0ns, 2 * kDebtToBegin);
    is_throttled_ = debt_ >= (is_throttled_ ? 1ns : kDebtToBegin);
  }

  bool is_throttled() const { return is_throttled_; }

 private:
  // Shorter ones are usual on a busy host, and raise no alarm (rule L3).
  static constexpr Duration kLongWait = 20ms;
  // So a stall or two, however long, are not enough.
  static constexpr Duration kLongestCounted = 120ms;
  static constexpr Duration kDebtToBegin = 250ms;

  Instant last_ended_ = kNever;
  Duration accounted_{};
  Duration debt_{};  // How much longer it has lately been withheld than not.
  bool is_throttled_ = false;
};

}  // namespace plantain
