#include "daemon/process/keeper.hpp"

#include <poll.h>
#include <spdlog/spdlog.h>
#include <sys/prctl.h>
#include <sys/socket.h>
#include <sys/syscall.h>
#include <sys/un.h>
#include <sys/wait.h>

#include <array>
#include <csignal>
#include <cstring>
#include <fstream>
#include <optional>

#include "daemon/process/helper_process.hpp"

namespace plantain {
namespace {

// The keeper's own descriptors.
constexpr int kRouter = STDIN_FILENO;
constexpr int kListener = STDOUT_FILENO;
constexpr std::size_t kMostDescriptors = 253;  // Linux's limit for one message.
constexpr timeval kLongestAnswer{.tv_sec = 1};
const char* const kFailure = "cannot start plantain-keep";

// One byte, and the descriptors.
struct Message {
  char byte = 0;
  iovec data{&byte, 1};
  alignas(cmsghdr) std::array<char, CMSG_SPACE(kMostDescriptors * sizeof(int))> control{};
  msghdr header{
      .msg_iov = &data, .msg_iovlen = 1, .msg_control = control.data(), .msg_controllen = control.size()};
};

bool send_descriptors(int socket, const std::vector<int>& descriptors) {
  Message message;
  const std::size_t size = std::min(descriptors.size(), kMostDescriptors) * sizeof(int);
  cmsghdr* const rights = CMSG_FIRSTHDR(&message.header);
  rights->cmsg_len = CMSG_LEN(size);
  rights->cmsg_level = SOL_SOCKET;
  rights->cmsg_type = SCM_RIGHTS;
  std::copy_n(reinterpret_cast<const unsigned char*>(descriptors.data()), size, CMSG_DATA(rights));
  message.header.msg_controllen = CMSG_SPACE(size);
  return ::sendmsg(socket, &message.header, MSG_DONTWAIT | MSG_NOSIGNAL) > 0;
}

// False at the end of the connection, and then `descriptors` stay.
bool receive_descriptors(int socket, std::vector<FileDescriptor>& descriptors) {
  Message message;
  if (::recvmsg(socket, &message.header, MSG_CMSG_CLOEXEC) <= 0) return false;
  descriptors.clear();
  const cmsghdr* const rights = CMSG_FIRSTHDR(&message.header);
  for (std::size_t at = 0; rights != nullptr && CMSG_LEN(at) < rights->cmsg_len; at += sizeof(int)) {
    int descriptor = 0;
    std::memcpy(&descriptor, CMSG_DATA(rights) + at, sizeof descriptor);
    descriptors.emplace_back(descriptor);
  }
  return true;
}

// Its process, if it is of this user: anybody may bind an abstract address, or connect to one.
std::optional<pid_t> own_users_peer(const FileDescriptor& connection) {
  ucred peer{};
  socklen_t size = sizeof peer;
  if (::getsockopt(connection.get(), SOL_SOCKET, SO_PEERCRED, &peer, &size) != 0 || peer.uid != ::geteuid())
    return std::nullopt;
  return peer.pid;
}

// Returns once it has closed all that it held.
void kill_keeper(pid_t keeper) {
  const FileDescriptor process(static_cast<int>(::syscall(SYS_pidfd_open, keeper, 0)));
  std::string name;
  std::getline(std::ifstream(fmt::format("/proc/{}/comm", keeper)), name);
  if (name != kKeeperName || ::syscall(SYS_pidfd_send_signal, process.get(), SIGKILL, nullptr, 0) != 0)
    return;
  spdlog::warn("the last life's plantain-keep did not answer, and was killed");
  pollfd end{process.get(), POLLIN};
  ::poll(&end, 1, kLongestAnswer.tv_sec * 1000);
}

// `call` is bind or connect.
int at_address(int (*call)(int, const sockaddr*, socklen_t), const FileDescriptor& socket,
               const std::string& name) {
  sockaddr_un address{.sun_family = AF_UNIX};
  const std::size_t length = name.copy(&address.sun_path[1], sizeof address.sun_path - 1);
  return call(socket.get(), reinterpret_cast<const sockaddr*>(&address),
              offsetof(sockaddr_un, sun_path) + 1 + length);
}

// The end of the connection tells the next life that the address is free, and that no copy is left.
void hand_over(std::vector<FileDescriptor>&& kept, const FileDescriptor& next_life) {
  ::close(kListener);
  std::vector<int> numbers;
  numbers.reserve(kept.size());
  for (const FileDescriptor& each : kept) numbers.push_back(each.get());
  send_descriptors(next_life.get(), numbers);
  kept.clear();
}

// A service manager that has told both processes to stop is waiting for both.
void unblock_signals() {
  sigset_t ending;
  ::sigemptyset(&ending);
  ::sigaddset(&ending, SIGTERM);
  ::pthread_sigmask(SIG_UNBLOCK, &ending, nullptr);
}

}  // namespace

int run_keeper() {
  ::listen(kListener, SOMAXCONN);  // Again, since a client's peer is the process that last listened.
  ::prctl(PR_SET_NAME, kKeeperName.data());
  std::vector<FileDescriptor> kept;
  for (Instant ended = kNever;;) {
    const bool has_ended = ended != kNever;
    std::array<pollfd, 2> sources{{{has_ended ? -1 : kRouter, POLLIN}, {kListener, POLLIN}}};
    const Duration lasts = kept.size() > 1 ? Keeper::kOthersLast : Keeper::kFirstLasts;
    const Duration left = has_ended ? std::max(ended + lasts - Instant::clock::now(), Duration{}) : -1ms;
    if (::poll(sources.data(), sources.size(), static_cast<int>(left / 1ms)) == 0) {
      if (kept.size() <= 1) return 0;
      kept.resize(1);
    } else if (sources[0].revents != 0) {
      if (receive_descriptors(kRouter, kept)) continue;
      ended = Instant::clock::now();
      unblock_signals();
    } else if (const FileDescriptor asker(::accept(kListener, nullptr, nullptr));
               has_ended && own_users_peer(asker)) {
      hand_over(std::move(kept), asker);
      return 0;
    }
  }
}

Keeper::Keeper(const std::string& name) : address_(std::string(kKeeperName) + '/' + name) {}

std::vector<FileDescriptor> Keeper::inherit() const {
  const FileDescriptor socket(::socket(AF_UNIX, SOCK_SEQPACKET | SOCK_CLOEXEC, 0));
  for (const int option : {SO_SNDTIMEO, SO_RCVTIMEO})
    ::setsockopt(socket.get(), SOL_SOCKET, option, &kLongestAnswer, sizeof kLongestAnswer);
  std::vector<FileDescriptor> descriptors;
  const auto keeper = at_address(::connect, socket, address_) == 0 ? own_users_peer(socket) : std::nullopt;
  if (!keeper) return {};
  while (receive_descriptors(socket.get(), descriptors)) continue;
  // One that is frozen would hold the device and the address for good.
  if (pollfd closed{socket.get(), POLLRDHUP}; ::poll(&closed, 1, 0) == 0) kill_keeper(*keeper);
  return descriptors;
}

bool Keeper::is_running() {
  if (socket_ && ::waitpid(process_, nullptr, WNOHANG) != 0) socket_ = {};
  return static_cast<bool>(socket_);
}

void Keeper::keep(const std::vector<int>& descriptors) {
  if (!is_running()) start_process();
  checked(send_descriptors(socket_.get(), descriptors) ? 0 : -1, "cannot reach plantain-keep");
}

// It may not hold the router's log open.
void Keeper::start_process() {
  std::array<int, 2> ends{};
  checked(::socketpair(AF_UNIX, SOCK_SEQPACKET | SOCK_CLOEXEC, 0, ends.data()), kFailure);
  FileDescriptor own(ends[0]);
  const FileDescriptor far(ends[1]);
  const FileDescriptor listener(
      checked(::socket(AF_UNIX, SOCK_SEQPACKET | SOCK_CLOEXEC | SOCK_NONBLOCK, 0), kFailure));
  checked(at_address(::bind, listener, address_), kFailure + (" at @" + address_));
  checked(::listen(listener.get(), SOMAXCONN), kFailure);
  process_ = start_helper(kKeeperName, {far.get(), listener.get()});
  socket_ = std::move(own);
}

}  // namespace plantain
