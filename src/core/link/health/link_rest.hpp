// Whether a worker may leave an idle link to the control thread's pulses, and sleep (rule F14).
// IdleLinkMonitor is the other half: the two speak through LinkSession::Shared.
#pragma once

#include <utility>

#include "core/link/base/link_constants.hpp"
#include "core/wire/link_session.hpp"

namespace plantain {

class LinkRest {
 public:
  // Between the reviews and polls of a link that rests. Traffic or trouble keeps it from resting as long.
  static constexpr Duration kLength = 3s;

  void note_busy(LinkSession::Shared& shared, Instant now) {
    if (now + kLength > busy_until_ + kReviewInterval) shared.busy_until = busy_until_ = now + kLength;
  }
  // After a late answer polls go on, since the round trip may have to be learnt again.
  void note_answer(bool is_late) { was_late_ = is_late; }

  bool rests(const LinkSession::Shared& shared, Instant now) const {
    return now >= busy_until_ && !was_late_ && shared.is_watched.load(std::memory_order_relaxed);
  }
  // Whether a pulse has been missed since the last call.
  bool take_missed_pulse(const LinkSession::Shared& shared) {
    const std::uint32_t missed = shared.pulses_missed;
    return std::exchange(pulses_missed_, missed) != missed;
  }

 private:
  Instant busy_until_{};
  std::uint32_t pulses_missed_ = 0;
  bool was_late_ = false;
};

}  // namespace plantain
