// How a border's host names a packet's egress. Its device is a TAP, each router has a gateway there with a
// permanent neighbour entry, and that entry's Ethernet address ends in the router's id.
#pragma once

#include <array>

#include "common/base/ids.hpp"
#include "common/base/ip.hpp"

namespace plantain {

enum class DeviceKind : std::uint8_t { kTun, kTap };

using EthernetAddress = std::array<std::uint8_t, 6>;

struct EthernetHeader {
  EthernetAddress destination;
  EthernetAddress source;
  std::array<std::uint8_t, 2> type;
};

// What lies before the IP packet.
constexpr std::uint8_t link_header_size(DeviceKind kind) {
  return kind == DeviceKind::kTap ? sizeof(EthernetHeader) : 0;
}

// kNone gives the device's own, which Linux uses for every other gateway.
constexpr EthernetAddress ethernet_address_naming(RouterId router) {
  return {0x02, 0x70, 0, 0, std::uint8_t(raw(router) >> 8), std::uint8_t(raw(router))};
}

// It is reserved in IPv4, and link-local in IPv6.
constexpr IpAddress gateway_naming(RouterId router, IpFamily family) {
  const std::uint8_t high = raw(router) >> 8;
  const std::uint8_t low = raw(router) & 0xff;
  if (family == IpFamily::kV4) return {family, {240, 112, high, low}};
  return {family, {0xfe, 0x80, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0x01, 0x12, high, low}};
}

// Both give kNone for any other address.
constexpr RouterId router_named_by(const EthernetAddress& address) {
  const auto router = RouterId(address[4] << 8 | address[5]);
  return address == ethernet_address_naming(router) ? router : RouterId::kNone;
}
inline RouterId router_named_by(const IpAddress& gateway) {
  const std::size_t end = gateway.bits() / 8;
  const auto router = RouterId(gateway.bytes[end - 2] << 8 | gateway.bytes[end - 1]);
  return gateway == gateway_naming(router, gateway.family) ? router : RouterId::kNone;
}

}  // namespace plantain
