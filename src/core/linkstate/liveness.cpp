#include "core/linkstate/liveness.hpp"

#include <algorithm>
#include <utility>

namespace plantain {
namespace {

// Other routers time a suspicion by two floods, and the first may be the slower.
constexpr Duration kProbation = kLongestFalseAlarm + 50ms;

}  // namespace

// The extra silence that slower beats than ours account for, one lost beat included.
Duration Liveness::slack(const Timers& timers) const {
  return 2 * std::max(interval_ - timers.beat, Duration{});
}

// Measured from beat to beat: on a crowded machine it is mostly flooding that ends a silence.
void Liveness::hear_beat(const Timers& timers, Duration interval, bool none_missing, Instant now) {
  if (none_missing) patience_.learn(timers, now - last_beat_ - slack(timers), now);
  if (std::exchange(awaits_beat_, false)) probation_until_ = none_missing ? now : suspected_ + kProbation;
  last_beat_ = now;
  interval_ = interval;
}

void Liveness::hear(bool neighbor_is_deaf, Instant now) {
  heard_ = now;
  if (!neighbor_is_deaf) heard_both_ways_ = now;
  deaf_ = false;
  if (std::exchange(silent_, false)) {
    awaits_beat_ = true;
    probation_until_ = now + 2 * interval_;
  }
  hinted_ = hint_is_fresh_;
  accused_ = false;
}

void Liveness::judge(const Timers& timers, Duration own_lateness, Duration least_patience, Instant now) {
  heard_ = std::min(heard_ + own_lateness, now);
  heard_both_ways_ = std::min(heard_both_ways_ + own_lateness, now);
  hint_is_fresh_ = false;
  deaf_ = now - heard_ >= timers.suspect + slack(timers);
  const Duration allowance = std::max(patience_.allowance(timers, now), least_patience);
  // With a second witness, one beat that is overdue is enough.
  const Duration lost_beat = accused_ && allowance == timers.suspect ? std::max(interval_, timers.beat) : 0s;
  if (!silent_ && !awaits_beat_) suspected_ = now;
  silent_ = now - heard_ >= std::max(allowance + slack(timers) - lost_beat, interval_ + timers.beat);
  dead_ = now - heard_both_ways_ >= timers.dead;
}

}  // namespace plantain
