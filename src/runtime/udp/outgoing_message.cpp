#include "runtime/udp/outgoing_message.hpp"

#include <netinet/udp.h>

#include <algorithm>

namespace plantain {

template <typename Value>
void OutgoingMessage::add_option(msghdr& header, int level, int type, const Value& value) {
  std::uint8_t* option = options_.data() + header.msg_controllen;
  std::fill_n(option, CMSG_SPACE(sizeof value), 0);
  store(option, cmsghdr{CMSG_LEN(sizeof value), level, type});
  store(option + CMSG_LEN(0), value);
  header.msg_control = options_.data();
  header.msg_controllen += CMSG_SPACE(sizeof value);
}

msghdr OutgoingMessage::prepare(const Destination& to, const IpAddress& bound, ByteView bytes,
                                std::size_t segment_size, ByteView tail) {
  address_ = to_socket_address(to.endpoint);
  parts_ = {{{const_cast<std::uint8_t*>(bytes.data()), bytes.size()},
             {const_cast<std::uint8_t*>(tail.data()), tail.size()}}};
  msghdr header{&address_, sizeof address_, parts_.data(), tail.empty() ? 1U : 2U};
  if (segment_size != 0 && bytes.size() > segment_size)
    add_option(header, SOL_UDP, UDP_SEGMENT, static_cast<std::uint16_t>(segment_size));
  const bool is_v4 = to.endpoint.address.family == IpFamily::kV4;
  if (to.tos != 0) add_option(header, is_v4 ? SOL_IP : SOL_IPV6, is_v4 ? IP_TOS : IPV6_TCLASS, int{to.tos});
  if (to.outlet == Outlet{}) return header;

  // IP_PKTINFO with no address would override the one that the socket is bound to.
  const IpAddress source = to.outlet.address.value_or(bound);
  if (is_v4) {
    add_option(header, SOL_IP, IP_PKTINFO,
               in_pktinfo{static_cast<int>(to.outlet.interface), load<in_addr>(source.bytes.data())});
  } else {
    add_option(header, SOL_IPV6, IPV6_PKTINFO,
               in6_pktinfo{load<in6_addr>(source.bytes.data()), to.outlet.interface});
  }
  return header;
}

}  // namespace plantain
