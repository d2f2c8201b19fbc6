#include "daemon/process/logging.hpp"

#include <spdlog/sinks/base_sink.h>
#include <spdlog/spdlog.h>
#include <unistd.h>

#include <atomic>
#include <cstdlib>
#include <exception>
#include <mutex>
#include <utility>

#include "common/base/thread_priority.hpp"
#include "daemon/process/background_thread.hpp"

namespace plantain {
namespace {

// spdlog's own asynchronous logger joins its thread at exit, however long that is stuck in a write.
class BackgroundSink final : public spdlog::sinks::base_sink<std::mutex> {
  static constexpr std::size_t kMaxWaitingLines = 1024;

  void sink_it_(const spdlog::details::log_msg& message) override {
    if (*waiting_ >= kMaxWaitingLines) {
      ++dropped_;
      return;
    }
    spdlog::memory_buf_t line;
    if (dropped_ > 0)
      fmt::format_to(std::back_inserter(line), "[{} lines were lost]\n", std::exchange(dropped_, 0));
    formatter_->format(message, line);
    ++*waiting_;
    writer_.post([waiting = waiting_, text = fmt::to_string(line)] {
      [[maybe_unused]] const ssize_t nowhere_to_report = ::write(STDERR_FILENO, text.data(), text.size());
      --*waiting;
    });
  }

  void flush_() override {}

  std::shared_ptr<std::atomic<std::size_t>> waiting_ = std::make_shared<std::atomic<std::size_t>>(0);
  std::size_t dropped_ = 0;
  BackgroundThread writer_{[] { set_up_thread("log"); }};
};

const std::terminate_handler abort_as_usual = std::get_terminate();

// On any thread. It is no fault of the program, and a core dump would keep its sockets open for seconds.
[[noreturn]] void end_if_out_of_memory() {
  try {
    if (std::current_exception()) throw;
  } catch (const std::bad_alloc&) {
    constexpr std::string_view kLine = "cannot go on: out of memory (std::bad_alloc)\n";
    [[maybe_unused]] const ssize_t nowhere_to_report = ::write(STDERR_FILENO, kLine.data(), kLine.size());
    ::_exit(EXIT_FAILURE);
  } catch (...) {
    abort_as_usual();
  }
  abort_as_usual();
  std::abort();
}

}  // namespace

void start_logging(const std::string& level) {
  std::set_terminate(end_if_out_of_memory);
  spdlog::set_default_logger(std::make_shared<spdlog::logger>("", std::make_shared<BackgroundSink>()));
  spdlog::set_pattern("%Y-%m-%dT%H:%M:%S.%fZ %l: %v", spdlog::pattern_time_type::utc);
  spdlog::set_level(spdlog::level::from_str(level));
}

}  // namespace plantain
