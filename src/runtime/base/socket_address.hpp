#pragma once

#include <netinet/in.h>

#include "common/base/bytes.hpp"
#include "common/base/mapped_address.hpp"

namespace plantain {

// Pass `&any` and the size of the whole union to the kernel. An IPv6 socket on [::] takes an IPv4 one too.
union SocketAddress {
  sockaddr any;
  sockaddr_in v4;
  sockaddr_in6 v6;
};

inline SocketAddress to_socket_address(const Endpoint& endpoint) {
  SocketAddress address{.v6 = {}};
  if (endpoint.address.family == IpFamily::kV4) {
    address.v4 = {AF_INET, htons(endpoint.port), load<in_addr>(endpoint.address.bytes.data())};
  } else {
    address.v6 = {AF_INET6, htons(endpoint.port), 0, load<in6_addr>(endpoint.address.bytes.data())};
  }
  return address;
}

inline Endpoint to_endpoint(const SocketAddress& address) {
  Endpoint endpoint{.port = ntohs(address.v4.sin_port)};
  if (address.any.sa_family == AF_INET6) {
    endpoint.address.family = IpFamily::kV6;
    store(endpoint.address.bytes.data(), address.v6.sin6_addr);
    endpoint.address = unmapped(endpoint.address);
  } else {
    store(endpoint.address.bytes.data(), address.v4.sin_addr);
  }
  return endpoint;
}

}  // namespace plantain
