#pragma once

#include <atomic>

#include "common/base/time.hpp"

namespace plantain {

// While it exists, its thread is in work that the router cannot do without for long. The watchdog sees one
// that never ends. There is no lock, since the control thread must wait for none of those threads.
class WatchedStep {
 public:
  explicit WatchedStep(Instant now = Instant::clock::now());
  WatchedStep(const WatchedStep&) = delete;
  WatchedStep& operator=(const WatchedStep&) = delete;
  ~WatchedStep();

  // For how long the oldest in this process has lasted.
  static Duration longest(Instant now);

 private:
  std::atomic<Instant>* began_ = nullptr;
};

}  // namespace plantain
