// What the waits of its packets tell of one of a worker's inputs. A burst is no overload, and nor is catching
// up after a stall of this host.
#pragma once

#include "common/base/time.hpp"

namespace plantain {

class InputQueue {
 public:
  // One follows each read, whose last packet had waited so long. A queue without stamps knows only a bound.
  void note_read(Duration waited, bool has_more, Instant now);
  void note_unstamped_read(Duration longest_wait, bool has_more, Instant now);
  void note_empty(Instant when) { read_until_ = when; }
  // A full socket's backlog cannot grow.
  void note_overflow() { backlog_.has_overflowed = true; }

  // All that came before this has been read.
  Instant read_until() const { return read_until_; }
  // How much too long packets wait for no better reason than that their senders send too much (rule P7).
  Duration standing_wait() const { return standing_wait_; }
  // From when a long wait has stopped falling, until the queue is empty (rule L9).
  bool is_behind() const;
  // What has waited so long is better dropped, or all that follows would be too late as well.
  bool is_hopeless(Duration waited) const;

 private:
  void note_standing(Duration waited, bool has_more, Instant now);

  Instant read_until_{};
  Instant last_read_{};
  Instant excused_until_{};
  Duration standing_wait_{};
  struct {
    Instant last_look{};
    Duration least_wait{};
    unsigned standing_looks = 0;  // In a row.
    bool has_overflowed = false;
  } backlog_;
};

}  // namespace plantain
