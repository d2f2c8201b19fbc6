#include "daemon/ports/carrier_monitor.hpp"

#include <net/if.h>
#include <sys/ioctl.h>
#include <sys/socket.h>

#include "common/base/file_descriptor.hpp"

namespace plantain {

std::optional<unsigned> interface_index(const std::string& name) {
  const FileDescriptor socket(::socket(AF_INET, SOCK_DGRAM | SOCK_CLOEXEC, 0));
  if (!socket) return std::nullopt;
  unsigned index = 0;
  socklen_t size = sizeof index;
  const std::string device =
      name.substr(0, name.find(':'));  // It may be an address's label, such as "eth0:1".
  ::setsockopt(socket.get(), SOL_SOCKET, SO_BINDTODEVICE, device.data(), device.size());
  ::getsockopt(socket.get(), SOL_SOCKET, SO_BINDTOIFINDEX, &index, &size);
  return index;
}

// Not by netlink, whose answer can wait for a lock of the kernel's.
bool CarrierMonitor::has_carrier(const std::string& interface) const {
  if (interface_index(interface) == 0U) return false;
  ifreq request{};
  interface.copy(request.ifr_name, sizeof request.ifr_name - 1);
  return ::ioctl(descriptor(), SIOCGIFFLAGS, &request) == 0 && (request.ifr_flags & IFF_RUNNING) != 0;
}

}  // namespace plantain
