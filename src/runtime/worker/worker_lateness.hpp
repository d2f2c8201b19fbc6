// How late one worker answers its neighbours, for the control thread to state (rule L9). The worker notes
// what it can. But one that gets no core notes nothing, so it also says when it will next be back.
#pragma once

#include <atomic>

#include "common/base/time.hpp"

namespace plantain {

class WorkerLateness {
 public:
  // For the worker, after each round: what it read was answered so `late` for want of CPU. Returns whether
  // that is so much worse than lately that the control thread should hear of it at once.
  bool note_round(Instant now, Duration late, Instant next_round);

  // For a thread that is about to wake it. One that sleeps on idle links has promised no round.
  void expect_round(Instant now);

  // For any thread. The worst of the last second or two.
  Duration recent() const { return recent_.load(std::memory_order_relaxed); }
  // By how much it has missed its next round, if that is more than a busy host's usual.
  Duration overdue(Instant now) const;

 private:
  Instant period_began_{};
  Duration worst_of_period_{};
  Duration told_{};
  std::atomic<Duration> recent_{};
  std::atomic<Instant> next_round_ = kNever;
};

}  // namespace plantain
