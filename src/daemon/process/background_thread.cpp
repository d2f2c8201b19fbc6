#include "daemon/process/background_thread.hpp"

#include <poll.h>

#include "common/base/time.hpp"

namespace plantain {

BackgroundThread::BackgroundThread(std::function<void()> prepare)
    : thread_([inbox = inbox_, prepare = std::move(prepare)] {
        prepare();
        pollfd tasks{.fd = inbox->descriptor(), .events = POLLIN};
        while (!inbox->is_closed()) {
          ::poll(&tasks, 1, -1);
          inbox->run_waiting();
        }
      }) {}

BackgroundThread::~BackgroundThread() {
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

}  // namespace plantain
