// Watches an idle link for the workers, so that they can sleep (rule F14). The control thread is awake for
// its beats anyway, and one that it sends to the data port, a pulse, shows what a poll would. The workers say
// in LinkSession::Shared whether the link is idle, and this says there whether they may rely on it.
#pragma once

#include "core/link/base/link_constants.hpp"
#include "core/wire/link_session.hpp"

namespace plantain {

// Pulses are no further apart than an idle link's polls would be.
inline constexpr Duration kPulseInterval = kReviewInterval;
// Together with waking the workers, no longer than an answer may be late before its link is quiet.
inline constexpr Duration kPulseGrace = 5ms;

// How long an idle router waits for its next beat. Neighbours whose clocks agree then pulse together, and one
// look finds them all. Those with few ports go last, and need no look at all.
Duration time_to_beat_in_step(Duration time_of_day, std::size_t ports, Duration interval);

class IdleLinkMonitor {
 public:
  void note_pulse(std::uint64_t counter, Instant arrived, Duration stated_lateness);
  // Once a beat and at next_look(), after the pulses have been read. Returns whether one is missing, so that
  // the workers must now look for themselves.
  bool review(LinkSession::Shared& workers, Instant now);
  Instant next_look() const { return hears_pulses_ ? missing_at_ : kNever; }

  // Only polls show its round trip (rule C5).
  void set_measured(bool is_measured) { is_measured_ = is_measured; }
  // Whether the link is one for pulses.
  bool is_idle(const LinkSession::Shared& workers, Instant now) const;
  // Then ours probably arrive too, and need no other beat beside them.
  bool hears_pulses() const { return hears_pulses_; }

 private:
  std::uint64_t last_counter_ = 0;
  Instant missing_at_{};
  Instant doubted_until_{};
  bool hears_pulses_ = false;
  bool is_measured_ = false;
};

}  // namespace plantain
