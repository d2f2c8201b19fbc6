// A thread for work that the kernel can keep waiting, and may refuse. A step that throws std::runtime_error
// is logged and tried again.
#pragma once

#include <functional>
#include <thread>

#include "common/base/thread_priority.hpp"
#include "runtime/base/mailbox.hpp"

namespace plantain {

class StepThread {
 public:
  // The next step comes at this time, or once the descriptor is readable, or after wake().
  struct Rest {
    Instant until = kNever;
    int descriptor = -1;
  };

  StepThread(const char* name, ThreadPriority priority, std::function<Rest()> step);
  ~StepThread();

  void wake() { stop_.ring(); }

 private:
  void run(const std::function<Rest()>& step);

  Mailbox<char> stop_;
  std::thread thread_;
};

}  // namespace plantain
