// What a router tells systemd, if that started it. See sd_notify(3) and sd_watchdog_enabled(3).
#pragma once

#include "common/base/time.hpp"

namespace plantain {

// The sockets and the TUN device exist.
void report_ready();

// Has systemd restart a router that hangs in its control thread, a worker or a WatchedStep. It belongs to the
// control thread.
class Watchdog {
 public:
  Watchdog();

  // `overdue` is by how much the latest worker has missed its turn. Cheap enough to call at every turn.
  void feed(Duration overdue, Instant now);

 private:
  Duration interval_{};
  Instant next_ = kNever;
};

}  // namespace plantain
