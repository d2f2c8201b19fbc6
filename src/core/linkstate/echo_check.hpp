// Asks the control thread of a neighbour whose workers have stopped answering (rule L17). On a crowded host
// it is nearly always a worker that is late, and the control thread that is not. So an echo spares a false
// alarm (journal/echoes.md).
#pragma once

#include "common/base/time.hpp"

namespace plantain {

class EchoCheck {
 public:
  // Before any of the questions below. The link is in question until it answers or is costed out.
  void follow(bool is_in_question, Instant now);
  Instant next_request() const { return next_request_; }
  void note_request(Instant now);
  void hear_echo(bool are_workers_late, Instant now);

  // The neighbour's process runs.
  bool is_answered(Instant now) const;
  // Until then the silence is its workers', and not the link's.
  Instant excused_until() const { return excused_until_; }

 private:
  bool is_in_question_ = false;
  Instant next_request_ = kNever;
  Instant answered_ = Instant::min();
  Instant excused_until_ = Instant::min();
};

}  // namespace plantain
