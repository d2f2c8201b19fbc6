// Has the kernel end a router's capture by itself when the router stands still, so that packets take the
// IGP's routes instead (rule I7).
//
// An nftables table gives every packet kLinkMark, which no capture rule takes, unless a set holds an element.
// That element expires, and only the router's own datagram to itself renews it. Renewing it by netlink would
// count as a change of the firewall, and make every other program that is loading rules begin again.
#pragma once

#include "common/base/ids.hpp"
#include "common/base/time.hpp"
#include "runtime/udp/udp_socket.hpp"

namespace plantain {

class CaptureLease {
 public:
  static constexpr Duration kLength = 600ms;

  // `socket` outlives it. Nobody else can send from its port, so nobody else can renew the lease.
  CaptureLease(RouterId router, UdpSocket& socket);
  CaptureLease(const CaptureLease&) = delete;
  // Removes the table.
  ~CaptureLease();

  // Makes the table, or puts it back. Throws std::runtime_error.
  void keep();
  // For any thread. It never waits.
  void renew() { socket_.send(Endpoint{{IpFamily::kV4, {127, 0, 0, 1}}, port_}, {}); }

 private:
  const std::string table_;
  UdpSocket& socket_;
  const std::uint16_t port_;
  bool is_made_ = false;
};

}  // namespace plantain
