#pragma once

#include <atomic>
#include <functional>
#include <future>
#include <memory>

#include "runtime/base/mailbox.hpp"

namespace plantain {

// Tasks for the thread that owns it. There is no lock, since the control thread would have to wait for
// one while a thread of lower priority that held it was off its core.
class Inbox {
 public:
  // Readable while tasks wait.
  int descriptor() const { return tasks_.descriptor(); }

  void post(std::function<void()> task) {
    tasks_.put(std::move(task));
    if (closed_) tasks_.take_all();
  }

  // Waits for the result, or rethrows. Throws std::future_error if the inbox closes first.
  template <typename Task>
  auto call(Task task) {
    using Result = decltype(task());
    auto packaged = std::make_shared<std::packaged_task<Result()>>(std::move(task));
    std::future<Result> result = packaged->get_future();
    post([packaged = std::move(packaged)] { (*packaged)(); });
    return result.get();
  }

  // The rest are for the owner.
  void run_waiting() {
    for (const std::function<void()>& task : tasks_.take_all()) task();
  }

  // Discards tasks, waiting and to come.
  void close() {
    closed_ = true;
    tasks_.take_all();
  }
  bool is_closed() const { return closed_; }

 private:
  Mailbox<std::function<void()>> tasks_;
  std::atomic<bool> closed_ = false;
};

}  // namespace plantain
