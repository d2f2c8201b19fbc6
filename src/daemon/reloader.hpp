// Reloads on SIGHUP without holding up the control thread, which is the only caller. Its thread ends when
// the work is done: one that stayed would keep a stack and a heap from the first reload on.
#pragma once

#include <spdlog/spdlog.h>

#include <atomic>
#include <functional>
#include <future>
#include <memory>
#include <thread>

#include "base/thread_priority.hpp"
#include "base/time.hpp"

namespace plantain {

class Reloader {
 public:
  explicit Reloader(std::function<void()> reload) : reload_(std::move(reload)) {}
  // A read that hangs must not keep the router from stopping.
  ~Reloader() {
    if (finished_.valid()) finished_.wait_for(3s);
  }

  // Requests that come during a reload are all met by one more.
  void request() {
    if (requests_->fetch_add(1) != 0) return;
    std::packaged_task<void()> task([requests = requests_, reload = reload_] {
      set_up_thread("reload");
      for (unsigned met = *requests; met != 0; met = *requests -= met) reload();
    });
    finished_ = task.get_future();
    try {
      std::thread(std::move(task)).detach();
    } catch (const std::system_error& error) {
      *requests_ = 0;
      spdlog::error("cannot reload: {}", error.what());
    }
  }

 private:
  std::function<void()> reload_;
  std::shared_ptr<std::atomic<unsigned>> requests_ = std::make_shared<std::atomic<unsigned>>(0);
  std::future<void> finished_;
};

}  // namespace plantain
