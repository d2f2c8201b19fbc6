// The protocol is one datagram. libsystemd would add five libraries to every router, and has no archive.
#include "daemon/process/service_manager.hpp"

#include <spdlog/spdlog.h>
#include <sys/socket.h>
#include <sys/un.h>

#include <cstdlib>

#include "common/base/file_descriptor.hpp"
#include "daemon/process/watched_step.hpp"

namespace plantain {
namespace {

// systemd suggests two. With more, a busy host may lose one or be late with it.
constexpr int kFeedsPerTimeout = 4;
// Other threads wait for the kernel or for a core, and the router forwards meanwhile.
constexpr int kTimeoutsForAStep = 3;

// False if it could not be sent.
bool notify(std::string_view state, int flags) {
  const char* name = std::getenv("NOTIFY_SOCKET");
  if (name == nullptr) return true;
  sockaddr_un address{.sun_family = AF_UNIX};
  const std::size_t length = std::string_view(name).copy(address.sun_path, sizeof address.sun_path);
  if (name[0] == '@') address.sun_path[0] = '\0';  // An abstract address.

  const FileDescriptor socket(::socket(AF_UNIX, SOCK_DGRAM | SOCK_CLOEXEC, 0));
  return socket &&
         ::sendto(socket.get(), state.data(), state.size(), flags,
                  reinterpret_cast<const sockaddr*>(&address), offsetof(sockaddr_un, sun_path) + length) >= 0;
}

// 0 if it holds none.
std::int64_t number_in(const char* variable) {
  const char* text = std::getenv(variable);
  return text != nullptr ? std::strtoll(text, nullptr, 10) : 0;
}

}  // namespace

void report_ready() {
  if (!notify("READY=1", 0))
    spdlog::warn("cannot tell systemd that the router is ready: {}", std::generic_category().message(errno));
}

Watchdog::Watchdog() {
  const std::int64_t watched = number_in("WATCHDOG_PID");
  const std::chrono::microseconds timeout(number_in("WATCHDOG_USEC"));
  if (timeout <= 0us || (watched != 0 && watched != ::getpid())) return;
  interval_ = std::min<std::chrono::microseconds>(timeout, 1h) / kFeedsPerTimeout;
  next_ = {};
}

void Watchdog::feed(Duration overdue, Instant now) {
  if (now < next_ || overdue > interval_) return;
  if (WatchedStep::longest(now) > kTimeoutsForAStep * kFeedsPerTimeout * interval_) return;
  next_ = now + interval_;
  notify("WATCHDOG=1", MSG_DONTWAIT);
}

}  // namespace plantain
