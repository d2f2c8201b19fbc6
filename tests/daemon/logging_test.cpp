#include "daemon/process/logging.hpp"

#include <gtest/gtest.h>

#include <csignal>
#include <thread>

namespace plantain {
namespace {

template <typename Error>
void throw_on_another_thread(const Error& error) {
  start_logging("info");
  std::thread([&] { throw error; }).join();
}

TEST(LoggingDeathTest, AThreadThatIsOutOfMemoryEndsTheRouterWithAMessageAndNoAbort) {
  GTEST_FLAG_SET(death_test_style, "threadsafe");
  EXPECT_EXIT(throw_on_another_thread(std::bad_alloc()), testing::ExitedWithCode(1), "out of memory");
  EXPECT_EXIT(throw_on_another_thread(std::logic_error("a bug")), testing::KilledBySignal(SIGABRT), "a bug");
}

}  // namespace
}  // namespace plantain
