#include "daemon/shell/carrier_watch.hpp"

#include <net/if.h>
#include <sys/ioctl.h>

namespace plantain {

// Not by netlink, whose answer can wait for a lock of the kernel's.
bool CarrierWatch::has_carrier(const std::string& interface) const {
  ifreq request{};
  interface.copy(request.ifr_name, sizeof request.ifr_name - 1);
  return ::ioctl(descriptor(), SIOCGIFFLAGS, &request) == 0 && (request.ifr_flags & IFF_RUNNING) != 0;
}

}  // namespace plantain
