// What the workers' verdicts make of one port: whether to cost its link out, and for how long (rules L4 and
// L5). The record of failures outlives a session.
#pragma once

#include <vector>

#include "common/base/time.hpp"
#include "core/link/link_verdict.hpp"

namespace plantain {

class LinkStanding {
 public:
  void begin_session();
  // Of the present session.
  void hear(const LinkVerdict& verdict, Instant now);
  // The link has lost its carrier, or its session to silence.
  void note_failure(Instant now);
  // The link is about to be advertised for the first time in this session.
  void note_return(Instant now);

  // Both are the worst that any worker says.
  Liveness liveness() const { return liveness_; }
  unsigned loss_grade() const { return loss_grade_; }
  // kNever while the link is not silent.
  Instant silent_since() const { return silent_since_; }
  bool is_held_down(Instant now) const { return now < held_until_; }

 private:
  std::vector<LinkVerdict> verdicts_;  // By worker.
  Liveness liveness_ = Liveness::kUnproven;
  unsigned loss_grade_ = 0;
  Instant silent_since_ = kNever;

  unsigned failures_ = 0;  // In a row.
  Instant last_failure_ = Instant::min();
  bool owes_hold_ = false;
  Instant held_until_{};
};

}  // namespace plantain
