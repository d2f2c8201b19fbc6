#include "core/igp/link_addresses.hpp"

#include <endian.h>

#include "common/base/bytes.hpp"

namespace plantain {

std::uint32_t ipv4_number(const IpAddress& address) {
  return be32toh(load<std::uint32_t>(address.bytes.data()));
}

IpAddress ipv4_address(std::uint32_t number) {
  IpAddress address;
  store(address.bytes.data(), htobe32(number));
  return address;
}

std::vector<IpAddress> hosts_in(const IpPrefix& subnet) {
  if (subnet.length == kHostLength) return {subnet.address};
  const std::uint32_t margin = subnet.length <= kWidestLinkSubnet ? 1 : 0;
  std::vector<IpAddress> hosts;
  for (std::uint32_t offset = margin; offset + margin < 1U << (kHostLength - subnet.length); ++offset)
    hosts.push_back(ipv4_address(ipv4_number(subnet.address) + offset));
  return hosts;
}

IpPrefix marker_of(RouterId router, const IpPrefix& block) {
  return {ipv4_address(ipv4_number(block.address) + raw(router)), kHostLength};
}

RouterId marked_by(const IpPrefix& prefix, const IpPrefix& block) {
  if (prefix.length != kHostLength || !block.contains(prefix.address)) return RouterId::kNone;
  const std::uint32_t offset = ipv4_number(prefix.address) - ipv4_number(block.address);
  return offset <= UINT16_MAX ? static_cast<RouterId>(offset) : RouterId::kNone;
}

}  // namespace plantain
