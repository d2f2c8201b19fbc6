#include "daemon/host/supervisor.hpp"

#include <net/if.h>
#include <netinet/in.h>
#include <poll.h>
#include <spdlog/spdlog.h>
#include <sys/prctl.h>
#include <sys/socket.h>
#include <sys/un.h>
#include <sys/wait.h>

#include <array>

#include "daemon/process/helper_process.hpp"
#include "runtime/base/capture_settings.hpp"
#include "runtime/base/kernel_settings.hpp"
#include "runtime/fib/border_table.hpp"

namespace plantain {
namespace {

constexpr std::chrono::milliseconds kSignInterval = 100ms;
constexpr Duration kRestartDelay = 1s;
constexpr Duration kLongestExit = 1s;
constexpr Duration kExitPollInterval = 5ms;

struct SignOfLife {
  Supervisor::Order order;
  std::int64_t device = 0;
  std::array<char, IF_NAMESIZE> device_name{};
};

// An abstract address, so each network namespace has its own. The device cannot tell, since a service manager
// may keep that open. None if `use` fails.
FileDescriptor presence_socket(std::string_view device, decltype(::connect) use) {
  sockaddr_un address{AF_UNIX};
  fmt::format_to_n(&address.sun_path[1], sizeof address.sun_path - 1, "{}/{}", kSupervisorName, device);
  FileDescriptor socket(::socket(AF_UNIX, SOCK_DGRAM | SOCK_CLOEXEC, 0));
  if (use(socket.get(), reinterpret_cast<const sockaddr*>(&address), sizeof address) < 0) return {};
  return socket;
}

// Whether it comes true in that time.
bool wait_for(const std::function<bool()>& condition, Duration time) {
  for (Duration waited{}; !condition(); waited += kExitPollInterval) {
    if (waited >= time) return false;
    std::this_thread::sleep_for(kExitPollInterval);
  }
  return true;
}

bool hears_router_within(std::chrono::milliseconds time) {
  pollfd router{STDIN_FILENO, POLLIN};
  return ::poll(&router, 1, static_cast<int>(time.count())) > 0;
}

void withdraw(const SignOfLife& last, const std::function<bool()>& is_called_off) {
  const RouterId router = last.order.router;
  const int device = static_cast<int>(last.device);
  if (last.order.is_border) return fence_single_addresses(router, device, is_called_off);
  for (const std::uint32_t table : {capture_table_of(router), inward_bypass_of(router)})
    remove_routers_routes_by(device, table, is_called_off);
}

// The backstop of docs/guide/bgp.md ends a border's iBGP sessions when its host sends nothing with the links'
// mark. That is for when this process cannot act, so it sends such a datagram to itself while it waits.
void hold_off_backstop() {
  const FileDescriptor socket(::socket(AF_INET, SOCK_DGRAM | SOCK_CLOEXEC, 0));
  sockaddr_in address{.sin_family = AF_INET, .sin_addr = {htonl(INADDR_LOOPBACK)}};
  auto* const name = reinterpret_cast<sockaddr*>(&address);
  socklen_t size = sizeof address;
  ::setsockopt(socket.get(), SOL_SOCKET, SO_MARK, &kLinkMark, sizeof kLinkMark);
  if (::bind(socket.get(), name, size) == 0 && ::getsockname(socket.get(), name, &size) == 0)
    ::sendto(socket.get(), "", 0, MSG_DONTWAIT, name, size);
}

// Silence is counted in short waits, so a pause of the whole host is only one of them.
SignOfLife watch_until_router_ends() {
  SignOfLife last;
  for (Duration silence{};;) {
    if (hears_router_within(kSignInterval)) {
      if (::recv(STDIN_FILENO, &last, sizeof last, 0) <= 0) return last;
      silence = {};
    } else if (silence < last.order.patience) {
      if (last.order.is_border) hold_off_backstop();
      if ((silence += kSignInterval) < last.order.patience) continue;
      withdraw(last, [] { return hears_router_within(0ms); });
      ::send(STDIN_FILENO, "", 1, MSG_DONTWAIT | MSG_NOSIGNAL);
    }
  }
}

}  // namespace

// The router may give up its address after the socket. If that stays taken, the routes are its successor's.
int run_supervisor() try {
  ::prctl(PR_SET_NAME, kSupervisorName.data());
  const SignOfLife last = watch_until_router_ends();
  if (last.order.is_border) hold_off_backstop();
  const auto has_router = [&] { return bool(presence_socket(last.device_name.data(), ::connect)); };
  if (!wait_for(std::not_fn(has_router), kLongestExit) || wait_for(has_router, last.order.grace)) return 0;
  withdraw(last, has_router);
  // The bypass may have more throws than a router has time to remove as it ends.
  if (!last.order.is_border)
    remove_routes(
        routers_routes(inward_bypass_of(last.order.router), [](const FoundRoute& /*found*/) { return true; }),
        has_router);
  return 0;
} catch (const std::exception& error) {
  std::fprintf(stderr, "%s: %s\n", kSupervisorName.data(), error.what());
  return 1;
}

void Supervisor::guard(const Order& order) {
  new_order_.put(order);
  thread_.wake();
}

void Supervisor::send_sign(const FileDescriptor& socket) const {
  SignOfLife sign{order_, device_->index()};
  device_->name().copy(sign.device_name.data(), sign.device_name.size() - 1);
  ::send(socket.get(), &sign, sizeof sign, MSG_DONTWAIT | MSG_NOSIGNAL);
}

StepThread::Rest Supervisor::step() {
  if (const auto news = new_order_.take()) order_ = *news;
  if (!presence_) presence_ = presence_socket(device_->name(), ::bind);
  if (!socket_) socket_ = start_process();
  char notice = 0;
  const ssize_t size = ::recv(socket_.get(), &notice, 1, MSG_DONTWAIT);
  if (size >= 0) routes_removed_();
  if (size == 0) {
    socket_ = {};
    ::waitpid(process_, nullptr, 0);
    spdlog::warn("{} has ended; starting it again", kSupervisorName);
    return {Instant::clock::now() + kRestartDelay};
  }
  if (size > 0) spdlog::warn("the router stood still, so its routes were removed; putting them back");
  send_sign(socket_);
  return {Instant::clock::now() + kSignInterval, socket_.get()};
}

FileDescriptor Supervisor::start_process() {
  const std::string failure = fmt::format("cannot start {}", kSupervisorName);
  std::array<int, 2> ends{};
  checked(::socketpair(AF_UNIX, SOCK_SEQPACKET | SOCK_CLOEXEC, 0, ends.data()), failure);
  FileDescriptor own(ends[0]);
  const FileDescriptor far(ends[1]);
  send_sign(own);
  process_ = start_helper(kSupervisorName, {far.get(), STDERR_FILENO, STDERR_FILENO});
  return own;
}

}  // namespace plantain
