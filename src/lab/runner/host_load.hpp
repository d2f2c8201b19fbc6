// How busy a host's cores were during a run, whoever used them. The lab's main thread samples it.
#pragma once

#include <deque>

#include "lab/check/run.hpp"

namespace plantain {

// Clock ticks since boot.
struct CpuTimes {
  double total = 0;
  double idle = 0;
  double stolen = 0;  // By the hypervisor. It counts as busy.
};

// Summed over the cores that this process may use.
CpuTimes read_cpu_times();

class HostLoad {
 public:
  // Several times a second.
  void note(const CpuTimes& times, Instant now);

  bool was_saturated() const;
  // From a second that was nearly saturated until one that left plenty.
  bool is_full() const { return is_full_; }
  // The seconds in which a hypervisor took half of the CPU or more.
  std::vector<Spell> starved(Instant zero) const;
  void add_stats(HostStats& stats) const;

 private:
  std::deque<std::pair<Instant, CpuTimes>> last_second_;
  double busiest_ = 0;  // Shares of any one second.
  double most_stolen_ = 0;
  bool is_full_ = false;
  std::vector<std::pair<Instant, Instant>> starved_;
};

}  // namespace plantain
