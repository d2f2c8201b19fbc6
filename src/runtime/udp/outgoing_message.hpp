// What sendmsg() needs to send to a Destination.
#pragma once

#include <sys/socket.h>

#include <array>

#include "runtime/base/socket_address.hpp"

namespace plantain {

class OutgoingMessage {
 public:
  // The header points into this object. `bound` is the socket's own address. With a `segment_size`, the
  // kernel cuts `bytes` into datagrams of that size. `tail` follows them.
  msghdr prepare(const Destination& to, const IpAddress& bound, ByteView bytes, std::size_t segment_size = 0,
                 ByteView tail = {});

 private:
  static constexpr std::size_t kOptionBytes =
      CMSG_SPACE(sizeof(std::uint16_t)) + CMSG_SPACE(sizeof(int)) + CMSG_SPACE(sizeof(in6_pktinfo));

  template <typename Value>
  void add_option(msghdr& header, int level, int type, const Value& value);

  SocketAddress address_;
  std::array<iovec, 2> parts_;
  alignas(cmsghdr) std::array<std::uint8_t, kOptionBytes> options_;
};

}  // namespace plantain
