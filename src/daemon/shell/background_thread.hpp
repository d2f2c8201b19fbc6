#pragma once

#include <functional>
#include <memory>
#include <thread>

#include "daemon/shell/inbox.hpp"

namespace plantain {

// Runs tasks in order, off the caller's thread. The thread starts with the first task, so one that is
// never needed costs no memory. One thread posts at a time.
class BackgroundThread {
 public:
  // `prepare` runs first on the new thread, to name it and set its priority.
  explicit BackgroundThread(std::function<void()> prepare) : prepare_(std::move(prepare)) {}
  // Finishes what was posted, but abandons a thread that is stuck, say on a dead disk.
  ~BackgroundThread();

  // An exception that escapes `task` ends the process.
  void post(std::function<void()> task);

 private:
  std::function<void()> prepare_;
  std::shared_ptr<Inbox> inbox_ = std::make_shared<Inbox>();
  std::thread thread_;
};

}  // namespace plantain
