// Runs a Worker: it waits, reads the clock, and does what a Scheduler says.
#pragma once

#include <thread>

#include "runtime/worker/worker.hpp"
#include "runtime/worker/worker_lateness.hpp"

namespace plantain {

class WorkerThread {
 public:
  // They must be made in order of `index`, which is also their place in the sockets' group.
  WorkerThread(const DataPlaneSettings& settings, unsigned index, const RewireWorker& rewire,
               WorkerMail& mail);
  ~WorkerThread();

  Worker& worker() { return worker_; }
  WorkerLateness& lateness() { return lateness_; }
  bool is_throttled() const { return is_throttled_.load(std::memory_order_relaxed); }

 private:
  void run();
  Instant read_round(Scheduler& scheduler);
  void wait_for_work(Instant due, Scheduler& scheduler) const;
  bool pause_until(Instant end, bool may_be_woken) const;

  const DataPlaneSettings& settings_;
  unsigned index_;
  WorkerMail& mail_;
  Worker worker_;
  WorkerLateness lateness_;
  std::atomic<bool> is_throttled_ = false;
  std::atomic<bool> stopping_ = false;
  std::thread thread_;
};

}  // namespace plantain
