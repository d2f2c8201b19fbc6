#include "core/link/health/link_health.hpp"

#include <utility>

#include "common/base/invariant.hpp"

namespace plantain {

using enum HealthReason;

LinkHealth::Step LinkHealth::step_by_loss(const HealthEvidence& evidence) const {
  if (evidence.is_class_shut_out) return {Health::kLossy, kClassShutOut};
  if (evidence.loss_grade > 0) {
    const bool goes_on = while_heard_.health == Health::kLossy && while_heard_.reason != kClassShutOut;
    return goes_on ? while_heard_ : Step{Health::kLossy, evidence.is_full ? kLossWhileFull : kLoss};
  }
  if (while_heard_.health == Health::kSound) return while_heard_;
  return evidence.carries_traffic ? Step{Health::kSound, kTrafficPasses}
                                  : Step{Health::kOnProbation, kPollsPass};
}

LinkHealth::Step LinkHealth::step_by_silence(const HealthEvidence& evidence) const {
  if (evidence.liveness == verdict_.liveness) return {verdict_.health, verdict_.reason};
  return {evidence.liveness == Liveness::kDead ? Health::kDead : Health::kSilent,
          evidence.do_other_lanes_pass ? kLaneShutOut : kNoAnswer};
}

bool LinkHealth::weigh(const HealthEvidence& evidence) {
  PLANTAIN_INVARIANT(evidence.liveness != Liveness::kUnproven || verdict_.health == Health::kUnproven);
  if (verdict_.liveness != Liveness::kAlive && while_heard_.health != Health::kLossy)
    while_heard_.reason = kAnswered;
  while_heard_ = step_by_loss(evidence);
  const Step step = evidence.liveness == Liveness::kAlive ? while_heard_ : step_by_silence(evidence);

  LaneStatus next = verdict_;
  next.health = step.health;
  next.reason = step.reason;
  next.liveness = liveness_of(step.health);
  next.was_cut = evidence.was_cut;
  next.is_withdrawn = evidence.is_withdrawn;
  next.loss_grade = evidence.is_class_shut_out ? kWorstLossGrade : evidence.loss_grade;
  PLANTAIN_INVARIANT(next.liveness != Liveness::kAlive ||
                     (next.health == Health::kLossy) == (next.loss_grade > 0));
  PLANTAIN_INVARIANT(next.health == Health::kUnproven || next.reason != kNone);
  return std::exchange(verdict_, next) != next;
}

}  // namespace plantain
