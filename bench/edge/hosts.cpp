#include "edge/hosts.hpp"

#include <arpa/inet.h>
#include <fcntl.h>
#include <sched.h>

#include "lab/emulation/random.hpp"

namespace plantain {

void Host::enter() const {
  const FileDescriptor name(checked(::open(("/run/netns/" + space).c_str(), O_RDONLY | O_CLOEXEC), space));
  checked(::setns(name.get(), CLONE_NEWNET), "setns");
}

FileDescriptor Host::open_socket(int type, int family) const {
  enter();
  return FileDescriptor(checked(::socket(family, type, 0), "socket"));
}

void Host::pin_thread(std::size_t number) const {
  cpu_set_t set{};
  CPU_SET(cores[number % cores.size()], &set);
  checked(::sched_setaffinity(0, sizeof set, &set), "sched_setaffinity");
}

FileDescriptor Hosts::open_server(int type) const {
  FileDescriptor socket = server.open_socket(type);
  const sockaddr_in address{AF_INET, 0, {::inet_addr(server_address.c_str())}};
  checked(::bind(socket.get(), reinterpret_cast<const sockaddr*>(&address), sizeof address), "bind");
  return socket;
}

void Hosts::connect(const FileDescriptor& socket, const FileDescriptor& to) const {
  sockaddr address{};
  socklen_t size = sizeof address;
  checked(::getsockname(to.get(), &address, &size), "getsockname");
  checked(::connect(socket.get(), &address, size), "cannot connect to " + server_address);
}

void set_option(const FileDescriptor& socket, int level, int name, int value) {
  checked(::setsockopt(socket.get(), level, name, &value, sizeof value), "setsockopt");
}

ByteView noise_at(std::uint64_t offset, std::size_t size) {
  static const Bytes kTwoPeriods = [] {
    Bytes bytes(2 * kNoisePeriod);
    for (std::size_t at = 0; at < bytes.size(); ++at) bytes[at] = scramble(at % kNoisePeriod);
    return bytes;
  }();
  return ByteView(kTwoPeriods).subspan(offset % kNoisePeriod, size);
}

}  // namespace plantain
