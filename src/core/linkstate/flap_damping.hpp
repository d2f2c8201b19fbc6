// What the workers' verdicts make of one port: whether to cost its link out, and for how long (rules L4 and
// L5). Its penalties, for failures and for relapses, outlive a session.
#pragma once

#include <algorithm>
#include <vector>

#include "common/base/decaying_penalty.hpp"
#include "core/link/base/lane_status.hpp"
#include "core/linkstate/link_advice.hpp"

namespace plantain {

class FlapDamping {
 public:
  void begin_session();
  // Of the present session.
  void hear(const LaneStatus& verdict, Instant now);
  // The link has lost its carrier, or its session to silence.
  void note_failure(Instant now);
  // The link is about to be advertised for the first time in this session.
  void note_return(Instant now, Duration round_trip);
  // Returns whether it has changed.
  bool advise(LinkAdvice advice);

  // All three are the worst that any worker says.
  Liveness liveness() const { return liveness_; }
  unsigned loss_grade() const { return loss_grade_; }
  HealthReason reason() const { return reason_; }
  bool is_withdrawn() const { return std::ranges::any_of(verdicts_, &LaneStatus::is_withdrawn); }
  // kNever while the link is not silent.
  Instant silent_since() const { return silent_since_; }
  // For longer than a false alarm lasts.
  bool has_fallen_silent(Instant now) const;
  bool is_held_down(Instant now) const { return now < std::max(held_until_, on_probation_until_); }
  bool is_held_for_failure(Instant now) const { return now < held_until_; }
  const LinkAdvice& advice() const { return advice_; }

 private:
  void follow_loss(bool was_lossy, Instant now);

  std::vector<LaneStatus> verdicts_;  // By worker.
  Liveness liveness_ = Liveness::kUnproven;
  unsigned loss_grade_ = 0;
  HealthReason reason_{};
  Instant silent_since_ = kNever;

  DecayingPenalty failures_{30s};
  DecayingPenalty relapses_{30s};
  Duration owed_hold_{};  // For its last failure.
  Instant held_until_{};
  Instant last_lossy_ = Instant::min();
  bool has_relapsed_ = false;
  Instant on_probation_until_ = Instant::min();
  LinkAdvice advice_;
};

}  // namespace plantain
