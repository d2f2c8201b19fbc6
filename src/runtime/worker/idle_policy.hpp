// Decides whether a worker with empty queues sleeps. Waking an idle core is most of a hop's delay, so one
// that was given a core, and finds that nobody else wants it, stays awake while data flows.
#pragma once

#include <filesystem>

#include "common/base/time.hpp"
#include "runtime/base/settings.hpp"

namespace plantain {

// True if the calling thread is confined to one core for each worker, out of more, with no CPU quota.
bool has_dedicated_cores(unsigned workers);

// True if the process's control group, or one above it, limits its CPU time, or may.
bool has_cpu_quota(const std::filesystem::path& root = "/");

// Watches how much time an awake thread loses to others. If that is more than a little, the thread must
// sleep between packets for a while, and for longer each time that it happens again soon.
class SpareCore {
 public:
  bool is_resting(Instant now) const { return now < rest_until_; }
  // For each round that the thread would like to follow at once with another. `used` is its CPU time.
  bool may_stay_awake(Instant now, Duration used);
  void note_sleep() { is_awake_ = false; }

 private:
  bool is_awake_ = false;
  Instant last_round_{};
  Duration last_used_{};
  Duration lost_{};   // Beyond the share that is tolerated.
  Duration awake_{};  // Since the last rest.
  Duration rest_{};
  Instant rest_until_{};
};

// Belongs to the thread that constructs it.
class IdlePolicy {
 public:
  IdlePolicy(Batching batching, unsigned workers);

  // After each round. Any other thread that wants the core gets it first.
  bool stays_awake(Instant now, bool had_data);

 private:
  bool always_polls_;
  bool has_own_core_;
  Instant last_data_ = Instant::min();
  SpareCore core_;
};

}  // namespace plantain
