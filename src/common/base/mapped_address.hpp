// A socket on [::] knows IPv4 hosts as ::ffff:a.b.c.d, and a file may name them so. Everything else knows
// them only as IPv4, since that is what goes on the wire.
#pragma once

#include <algorithm>

#include "common/base/ip.hpp"

namespace plantain {

inline IpAddress unmapped(const IpAddress& address) {
  constexpr std::array<std::uint8_t, 12> kMapped{0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0xff, 0xff};
  const auto& bytes = address.bytes;
  if (address.family != IpFamily::kV6 || !std::equal(kMapped.begin(), kMapped.end(), bytes.begin()))
    return address;
  return {IpFamily::kV4, {bytes[12], bytes[13], bytes[14], bytes[15]}};
}

// Whether a socket that is bound to `bound` can exchange datagrams of that IP version.
inline bool serves(const IpAddress& bound, IpFamily family) {
  return bound.family == family || bound == IpAddress{IpFamily::kV6};
}

}  // namespace plantain
