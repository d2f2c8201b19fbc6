// The IPv4 arithmetic of point-to-point links and of markers.
#pragma once

#include <vector>

#include "common/base/ids.hpp"
#include "common/base/ip.hpp"

namespace plantain {

inline constexpr std::uint8_t kHostLength = 32;
inline constexpr std::uint8_t kWidestLinkSubnet = 30;  // That has room for only two.
// In which a router looks for another's address, by trying them all.
inline constexpr std::uint8_t kWidestSearchedSubnet = 24;

std::uint32_t ipv4_number(const IpAddress& address);
IpAddress ipv4_address(std::uint32_t number);

// Those that an end of a link can have: the one of a /32, the two of a /31, or all but the first and last.
std::vector<IpAddress> hosts_in(const IpPrefix& subnet);

// An upgraded router advertises the address that is its id past the start of `block`.
IpPrefix marker_of(RouterId router, const IpPrefix& block);
// None if it is no marker.
RouterId marked_by(const IpPrefix& prefix, const IpPrefix& block);

}  // namespace plantain
