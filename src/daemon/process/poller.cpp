#include "daemon/process/poller.hpp"

#include <sys/epoll.h>

#include <array>

namespace plantain {

Poller::Poller() : epoll_(checked(::epoll_create1(EPOLL_CLOEXEC), "epoll_create1")) {}

void Poller::watch_input(int descriptor, Sources source) {
  control(EPOLL_CTL_ADD, descriptor, EPOLLIN, source);
}

void Poller::watch_errors(int descriptor, Sources source) {
  control(EPOLL_CTL_ADD, descriptor, EPOLLERR, source);
}

void Poller::wake_on_input(int descriptor, Sources source, bool wanted) {
  control(EPOLL_CTL_MOD, descriptor, wanted ? EPOLLIN : EPOLLERR, source);
}

void Poller::control(int operation, int descriptor, std::uint32_t events, Sources source) {
  epoll_event event{.events = events, .data = {.u32 = source}};
  checked(::epoll_ctl(epoll_.get(), operation, descriptor, &event), "epoll_ctl");
}

Poller::Sources Poller::wait_until(Instant deadline) {
  std::array<epoll_event, 8> events{};
  int count = 0;
  // Linux interrupts the wait of a process that was stopped and continued. Look again, as much has come.
  do {
    const timespec timeout = timeout_until(deadline, std::chrono::steady_clock::now());
    count = ::epoll_pwait2(epoll_.get(), events.data(), events.size(), &timeout, nullptr);
  } while (count < 0 && errno == EINTR);
  if (count < 0) checked(count, "epoll_pwait2, which needs Linux 5.11");
  Sources ready = 0;
  for (int i = 0; i < count; ++i) ready |= events[i].data.u32;
  return ready;
}

}  // namespace plantain
