// Tells a worker that cannot keep up with its socket from one that is catching up after a stall (rule L9).
#pragma once

#include "common/base/time.hpp"

namespace plantain {

class BacklogWatch {
 public:
  // What was just read had waited so long. Returns is_behind().
  bool note_read(Duration waited, bool has_more, Instant now);
  // A full socket's backlog cannot grow.
  void note_overflow() { has_overflowed_ = true; }
  // From when a long wait has stopped falling, until the socket is empty.
  bool is_behind() const;
  // What has waited so long is better dropped, or all that follows would be too late as well.
  bool is_hopeless(Duration waited) const;

 private:
  Instant last_look_{};
  Duration least_wait_{};
  unsigned standing_looks_ = 0;  // In a row.
  bool has_overflowed_ = false;
};

}  // namespace plantain
