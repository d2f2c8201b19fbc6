#include "core/linkstate/idle_link_monitor.hpp"

#include <algorithm>

#include "common/base/invariant.hpp"

namespace plantain {
namespace {

// After a lost pulse, for polls to measure the loss.
constexpr Duration kDoubtLasts = 30s;

}  // namespace

Duration time_to_beat_in_step(Duration time_of_day, std::size_t ports, Duration interval) {
  const Duration phase = 2 * kPulseGrace / (static_cast<int>(ports) + 2);
  return interval - ((time_of_day - phase) % interval + interval) % interval;
}

void IdleLinkMonitor::note_pulse(std::uint64_t counter, Instant arrived, Duration stated_lateness) {
  if (counter <= last_counter_) return;
  if (counter > last_counter_ + 1) doubted_until_ = arrived + kDoubtLasts;
  last_counter_ = counter;
  missing_at_ = arrived + kPulseInterval + kPulseGrace + stated_lateness;
}

bool IdleLinkMonitor::review(LinkSession::Shared& workers, Instant now) {
  hears_pulses_ = is_idle(workers, now) && now < missing_at_;
  PLANTAIN_INVARIANT(next_look() > now);
  const bool is_missing =
      workers.is_watched.exchange(hears_pulses_) && !hears_pulses_ && now >= workers.busy_until.load();
  if (is_missing) ++workers.pulses_missed;
  return is_missing;
}

bool IdleLinkMonitor::is_idle(const LinkSession::Shared& workers, Instant now) const {
  return !is_measured_ && now >= std::max(doubted_until_, workers.busy_until.load());
}

}  // namespace plantain
