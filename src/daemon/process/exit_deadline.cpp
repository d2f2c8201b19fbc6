#include "daemon/process/exit_deadline.hpp"

#include <sys/syscall.h>
#include <sys/time.h>
#include <unistd.h>

#include <atomic>
#include <csignal>

#include "common/base/time.hpp"

namespace plantain {
namespace {

std::atomic<int> exit_code = 0;

// Not _exit(), in which ThreadSanitizer reports the threads that have yet to be joined.
void exit_now(int /*signal*/) { ::syscall(SYS_exit_group, exit_code.load()); }

void set_timer(std::chrono::milliseconds time) {
  const itimerval timer{.it_value = {.tv_sec = time / 1s, .tv_usec = time % 1s / 1us}};
  ::setitimer(ITIMER_REAL, &timer, nullptr);
}

}  // namespace

void set_exit_deadline(std::chrono::milliseconds time, int code) {
  exit_code = code;
  std::signal(SIGALRM, exit_now);
  sigset_t alarm;
  ::sigemptyset(&alarm);
  ::sigaddset(&alarm, SIGALRM);
  ::pthread_sigmask(SIG_UNBLOCK, &alarm, nullptr);
  set_timer(time);
}

void cancel_exit_deadline() { set_timer(0ms); }

}  // namespace plantain
