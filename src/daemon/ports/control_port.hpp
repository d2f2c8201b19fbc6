// The control port or the beat port, as two sockets. The kernel puts what comes from the neighbours'
// addresses into one and all else into the other, so that no stranger can crowd a neighbour out.
#pragma once

#include "runtime/udp/udp_socket.hpp"

namespace plantain {

// Of a port that more sockets are to join. Throws std::system_error if it is taken.
UdpSocket first_to_share(const Endpoint& local, UdpOptions options = {});

struct ControlPort {
  // Throws std::system_error, naming the address.
  explicit ControlPort(const Endpoint& local);

  void set_neighbors(std::span<const IpAddress> addresses);

  UdpSocket for_neighbors;  // First, since the kernel numbers them in the order of their binding.
  UdpSocket for_strangers;
};

}  // namespace plantain
