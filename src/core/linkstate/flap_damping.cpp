#include "core/linkstate/flap_damping.hpp"

#include <algorithm>
#include <utility>

#include "core/linkstate/handshake.hpp"
#include "core/linkstate/settings.hpp"

namespace plantain {
namespace {

// The hold for two points of penalty. A failure earns one.
constexpr Duration kFirstHold = 750ms;
// A link must be carrying flows again within five seconds of its repair, so failures earn no more than this.
constexpr double kMostForFailures = 4;
constexpr Duration kLongestAfterFailure = 3s;
// A link that loses again so soon after its return loses only under traffic, so that each return does harm.
constexpr Duration kRelapseWithin = 2s;
constexpr double kForRelapse = 3;
constexpr Duration kLongestAfterRelapse = 30s;
// A long link has spent part of those on coming up, and news of it travels for longer.
constexpr int kRoundTripsToReturn = 2;
constexpr Duration kShortLink = 100ms;

}  // namespace

void FlapDamping::begin_session() {
  verdicts_.clear();
  liveness_ = Liveness::kUnproven;
  loss_grade_ = 0;
  reason_ = {};
  silent_since_ = kNever;
}

void FlapDamping::hear(const LaneStatus& verdict, Instant now) {
  verdicts_.resize(verdict.workers);
  verdicts_.at(verdict.worker) = verdict;
  liveness_ = Liveness::kAlive;
  const bool was_lossy = std::exchange(loss_grade_, 0) > 0;
  for (const LaneStatus& each : verdicts_) {
    liveness_ = std::max(liveness_, each.liveness);
    loss_grade_ = std::max(loss_grade_, each.loss_grade);
  }
  reason_ = std::ranges::max(verdicts_, {}, &LaneStatus::health).reason;
  follow_loss(was_lossy, now);
  if (verdict.reason == HealthReason::kTrafficPasses)
    on_probation_until_ = std::min(on_probation_until_, now);
  if (liveness_ >= Liveness::kSilent) {
    silent_since_ = std::min(silent_since_, now);
  } else if (std::exchange(silent_since_, kNever) < now - kLongestFalseAlarm && verdict.was_cut) {
    note_failure(now);
    note_return(now, {});
  }
}

// Polls cannot show that a link which loses only under traffic is mended, so it sits out its probation.
void FlapDamping::follow_loss(bool was_lossy, Instant now) {
  if (loss_grade_ > 0 && !was_lossy && now < std::max(on_probation_until_, last_lossy_) + kRelapseWithin) {
    if (now >= std::max(on_probation_until_, held_until_)) relapses_.add(kForRelapse, now);
    has_relapsed_ = true;
  }
  if (loss_grade_ > 0 || !was_lossy) return;
  last_lossy_ = now;
  if (std::exchange(has_relapsed_, false))
    on_probation_until_ = now + relapses_.hold(kFirstHold, kLongestAfterRelapse, now);
}

void FlapDamping::note_failure(Instant now) {
  failures_.add(std::clamp(kMostForFailures - failures_.value(now), 0.0, 1.0), now);
  owed_hold_ = failures_.hold(kFirstHold, kLongestAfterFailure, now);
}

void FlapDamping::note_return(Instant now, Duration round_trip) {
  if (owed_hold_ == 0ns) return;
  const Duration spent =
      kRoundTripsToReturn * (std::clamp(round_trip, kShortLink, kLongestLink) - kShortLink);
  held_until_ = now + std::min(std::exchange(owed_hold_, {}), kLongestAfterFailure - spent);
}

bool FlapDamping::has_fallen_silent(Instant now) const { return silent_since_ < now - kLongestFalseAlarm; }

bool FlapDamping::advise(LinkAdvice advice) {
  if (advice.is_needed) held_until_ = on_probation_until_ = {};
  return std::exchange(advice_, advice) != advice;
}

}  // namespace plantain
