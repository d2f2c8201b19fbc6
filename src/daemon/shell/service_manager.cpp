// The protocol is one datagram. libsystemd would add five libraries to every router, and has no archive.
#include "daemon/shell/service_manager.hpp"

#include <spdlog/spdlog.h>
#include <sys/socket.h>
#include <sys/un.h>

#include <cstdlib>

#include "common/base/file_descriptor.hpp"

namespace plantain {

void report_ready() {
  const char* name = std::getenv("NOTIFY_SOCKET");
  if (name == nullptr) return;
  sockaddr_un address{.sun_family = AF_UNIX};
  const std::size_t length = std::string_view(name).copy(address.sun_path, sizeof address.sun_path);
  if (name[0] == '@') address.sun_path[0] = '\0';  // An abstract address.

  constexpr std::string_view kReady = "READY=1";
  const FileDescriptor socket(checked(::socket(AF_UNIX, SOCK_DGRAM | SOCK_CLOEXEC, 0), "socket"));
  if (::sendto(socket.get(), kReady.data(), kReady.size(), 0, reinterpret_cast<const sockaddr*>(&address),
               offsetof(sockaddr_un, sun_path) + length) < 0) {
    spdlog::warn("cannot tell systemd that the router is ready: {}", std::generic_category().message(errno));
  }
}

}  // namespace plantain
