// What the workers' indirect probes and other routers' advertisements prove of one session's link (rules L11
// and L12).
#pragma once

#include <algorithm>
#include <vector>

#include "core/link/base/lane_status.hpp"
#include "core/link/base/link_constants.hpp"
#include "core/wire/advert.hpp"

namespace plantain {

class LinkFindings {
 public:
  void hear(const LaneStatus& verdict, Instant now) {
    findings_.resize(verdict.workers);
    findings_.at(verdict.worker) = verdict.finding;
    strongest_ = std::ranges::max(findings_);
    found_ = strongest_ == Finding::kNone ? kNever : std::min(found_, now);
  }
  // Another router has advertised that the neighbour is lost.
  void note_accusation(Instant now) { accused_ = now; }
  // Whether the far end's alarm serves for both. This end's answer may come a while after that has ended.
  void note_far_alarm(bool stands, Instant answer_due) {
    far_alarm_until_ = stands ? kNever : std::min(far_alarm_until_, answer_due);
  }
  Instant far_alarm_until() const { return far_alarm_until_; }

  bool is_cut() const { return strongest_ == Finding::kCut; }
  // However soon that was, unlike the proof.
  bool was_turned_back() const {
    return strongest_ == Finding::kTurnedBack || strongest_ == Finding::kLostByOthers;
  }

  FailureProof proof(Liveness liveness) const {
    if (strongest_ == Finding::kCut) return FailureProof::kCut;
    // A host is often late to all its neighbours at once, so the first to speak waits for its own timer.
    const bool is_first = strongest_ == Finding::kLostByOthers && liveness >= Liveness::kSilent;
    return is_first || found_ < accused_ + kReviewInterval ? FailureProof::kRouterLost : FailureProof::kNone;
  }

 private:
  std::vector<Finding> findings_;  // By worker.
  Finding strongest_{};
  Instant found_ = kNever;
  Instant accused_ = Instant::min();
  Instant far_alarm_until_{};
};

}  // namespace plantain
