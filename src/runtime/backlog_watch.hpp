// Tells a worker that cannot keep up with its socket from one that is catching up after a stall (rule L9).
#pragma once

#include "common/base/time.hpp"

namespace plantain {

class BacklogWatch {
 public:
  // What was just read had waited so long. Returns whether the worker is falling ever further behind.
  bool note_read(Duration waited, bool has_more, Instant now);
  // A full socket's backlog cannot grow.
  void note_overflow() { has_overflowed_ = true; }

 private:
  Instant last_look_{};
  Duration last_wait_{};
  unsigned rises_ = 0;  // In a row.
  bool has_overflowed_ = false;
};

}  // namespace plantain
