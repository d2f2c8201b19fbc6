// How long the packets in one of a worker's inputs wait for no better reason than that their senders send too
// much (rule P7). A burst is no such reason, and nor is a stall of this host.
#pragma once

#include "common/base/time.hpp"

namespace plantain {

class StandingWait {
 public:
  // One follows each read. The second is for a queue that does not stamp its packets.
  void note_read(Duration waited, bool has_more, Instant now);
  void note_unstamped_read(bool has_more, Instant now);
  // Beyond what is allowed.
  Duration excess() const { return excess_; }

 private:
  Duration excess_{};
  Instant last_read_{};
  Instant excused_until_{};
  Instant last_stood_ = Instant::min();
};

}  // namespace plantain
