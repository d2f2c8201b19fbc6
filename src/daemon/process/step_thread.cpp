#include "daemon/process/step_thread.hpp"

#include <poll.h>
#include <spdlog/spdlog.h>

#include "daemon/process/watched_step.hpp"

namespace plantain {
namespace {

constexpr Duration kRetryInterval = 100ms;

int milliseconds_until(Instant then) {
  if (then == kNever) return -1;
  return std::chrono::ceil<std::chrono::milliseconds>(std::max(then - Instant::clock::now(), Duration{}))
      .count();
}

}  // namespace

StepThread::StepThread(const char* name, ThreadPriority priority, std::function<Rest()> step)
    : thread_([this, name, priority, held = std::move(step)] {
        set_up_thread(name, priority);
        run(held);
      }) {}

StepThread::~StepThread() {
  stop_.put({});
  thread_.join();
}

void StepThread::run(const std::function<Rest()>& step) {
  std::string last_complaint;
  while (stop_.take_all().empty()) {
    Rest rest;
    try {
      const WatchedStep watched;
      rest = step();
    } catch (const std::runtime_error& error) {
      if (std::exchange(last_complaint, error.what()) != error.what())
        spdlog::error("{}; trying again", error.what());
      rest = {Instant::clock::now() + kRetryInterval};
    }
    std::array<pollfd, 2> sources{{{stop_.descriptor(), POLLIN}, {rest.descriptor, POLLIN}}};
    ::poll(sources.data(), sources.size(), milliseconds_until(rest.until));
  }
}

}  // namespace plantain
