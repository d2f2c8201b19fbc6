// How much of the time the cores that a thread may use stand idle. A long wait for a core does not show that
// they are full: waking an idle virtual core counts as waiting too, and takes milliseconds on a busy
// hypervisor.
#pragma once

#include <sched.h>

#include <cstdint>
#include <istream>
#include <optional>

#include "common/base/time.hpp"

namespace plantain {

// Since the host started.
struct CoreTicks {
  std::int64_t idle = 0;
  std::int64_t all = 0;       // With what a hypervisor took, during which the cores had work.
  std::int64_t switches = 0;  // Between threads, on any core.
};

// From the text of /proc/stat.
CoreTicks ticks_of(const cpu_set_t& cores, std::istream& statistics);

// From the text of /proc/loadavg, which counts the threads of the whole host.
bool is_run_queue_long(std::istream& load, long own_cores, long all_cores);
// Whether very many threads want the calling thread's cores at this moment. Unlike the idle share, that is
// known at once.
bool is_run_queue_long();

class IdleMeter {
 public:
  // From 0 to 1, lately, for the calling thread. It measures only while it is asked, so at first it is null.
  // Cores that cannot be seen, or that a quota withholds, count as full.
  std::optional<double> idle_share(Instant now);
  // Each second and core, over the same time. Those of other cores cannot be told apart, and count too.
  double switch_rate() const { return switch_rate_; }
  // When it last looked.
  Instant measured() const { return last_look_; }

 private:
  Instant last_look_ = Instant::min();
  CoreTicks last_;
  double switch_rate_ = 0;
  std::optional<bool> has_quota_;
  std::optional<double> share_;
};

}  // namespace plantain
