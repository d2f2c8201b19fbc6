#pragma once

#include <functional>
#include <memory>
#include <thread>

#include "daemon/process/inbox.hpp"

namespace plantain {

// Runs tasks in order, off the caller's thread. The thread starts at once, since a limit on tasks might
// refuse it later. It may outlive this object, so a task must own all that it uses.
class BackgroundThread {
 public:
  // `prepare` runs first on the new thread, to name it and set its priority.
  explicit BackgroundThread(std::function<void()> prepare);
  // Finishes what was posted, but abandons a thread that is stuck, say on a dead disk.
  ~BackgroundThread();

  // An exception that escapes `task` ends the process.
  void post(std::function<void()> task) { inbox_->post(std::move(task)); }

 private:
  std::shared_ptr<Inbox> inbox_ = std::make_shared<Inbox>();
  std::thread thread_;
};

}  // namespace plantain
