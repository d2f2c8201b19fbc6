#include "daemon/shell/background_thread.hpp"

#include <poll.h>

#include "common/base/time.hpp"

namespace plantain {

BackgroundThread::~BackgroundThread() {
  if (!thread_.joinable()) return;
  const auto finished = std::make_shared<std::promise<void>>();
  const std::future<void> done = finished->get_future();
  inbox_->post([inbox = inbox_.get(), finished] {
    inbox->close();
    finished->set_value();
  });
  if (done.wait_for(3s) == std::future_status::ready) {
    thread_.join();
  } else {
    thread_.detach();
  }
}

void BackgroundThread::post(std::function<void()> task) {
  inbox_->post(std::move(task));
  if (thread_.joinable()) return;
  thread_ = std::thread([inbox = inbox_, prepare = prepare_] {
    prepare();
    pollfd tasks{.fd = inbox->descriptor(), .events = POLLIN};
    while (!inbox->is_closed()) {
      ::poll(&tasks, 1, -1);
      inbox->run_waiting();
    }
  });
}

}  // namespace plantain
