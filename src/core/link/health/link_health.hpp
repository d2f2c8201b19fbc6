// The state machine of one direction's health (rules L3 and L5), as one worker sees it. The watches gather
// evidence and decide nothing; this owns the state, and is the only source of verdicts.
//
//   unproven --answer--> sound --loss--> lossy --polls pass--> on probation --traffic passes--> sound
//                                        lossy --traffic passes--> sound;  on probation --loss--> lossy
//   any of those three --no answer--> silent --no answer--> dead;  an answer ends either
#pragma once

#include "core/link/base/lane_status.hpp"

namespace plantain {

struct HealthEvidence {
  Liveness liveness = Liveness::kUnproven;
  bool was_cut = false;
  bool is_withdrawn = false;
  bool do_other_lanes_pass = false;
  bool is_class_shut_out = false;
  unsigned loss_grade = 0;
  bool is_full = false;
  bool carries_traffic = false;  // Enough to show the loss that it last had.
};

class LinkHealth {
 public:
  // `start` names the port, the session and the worker.
  explicit LinkHealth(const LaneStatus& start) : verdict_(start) {}

  // Returns whether the verdict has changed.
  bool weigh(const HealthEvidence& evidence);
  const LaneStatus& verdict() const { return verdict_; }

 private:
  struct Step {
    Health health;
    HealthReason reason;
  };

  Step step_by_loss(const HealthEvidence& evidence) const;
  Step step_by_silence(const HealthEvidence& evidence) const;

  LaneStatus verdict_;
  Step while_heard_{Health::kSound, HealthReason::kAnswered};  // A silence interrupts this, and no more.
};

}  // namespace plantain
