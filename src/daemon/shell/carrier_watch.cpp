#include "daemon/shell/carrier_watch.hpp"

#include <linux/rtnetlink.h>
#include <net/if.h>
#include <sys/ioctl.h>
#include <sys/socket.h>

namespace plantain {

CarrierWatch::CarrierWatch()
    : netlink_(checked(::socket(AF_NETLINK, SOCK_RAW | SOCK_NONBLOCK | SOCK_CLOEXEC, NETLINK_ROUTE),
                       "cannot watch interfaces")) {
  const sockaddr_nl groups{.nl_family = AF_NETLINK, .nl_groups = RTMGRP_LINK};
  checked(::bind(netlink_.get(), reinterpret_cast<const sockaddr*>(&groups), sizeof groups),
          "cannot watch interfaces");
}

void CarrierWatch::discard_notices() {
  char byte = 0;
  while (::recv(netlink_.get(), &byte, sizeof byte, 0) >= 0 || errno == ENOBUFS) {
  }
}

bool CarrierWatch::has_carrier(const std::string& interface) const {
  ifreq request{};
  interface.copy(request.ifr_name, sizeof request.ifr_name - 1);
  return ::ioctl(netlink_.get(), SIOCGIFFLAGS, &request) == 0 && (request.ifr_flags & IFF_RUNNING) != 0;
}

}  // namespace plantain
