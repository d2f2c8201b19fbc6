// Which of a host's packets go into its router's TUN device. See docs/guide/hosts.md.
#pragma once

#include <string>
#include <vector>

#include "common/base/ip.hpp"

namespace plantain {

// The bit of the firewall mark that the links of a router with a TUN device carry. No rule captures those.
inline constexpr std::uint32_t kLinkMark = 0x20;
// Marks the rules and routes as a router's.
inline constexpr std::uint8_t kCaptureProtocol = 112;

struct CaptureSettings {
  std::vector<std::string> circuits;      // Packets that arrive on these interfaces,
  std::vector<IpAddress> host_addresses;  // and those that the host sends from these addresses
  bool device_addresses = false;          // or from the device's,
  std::vector<IpPrefix> destinations;     // if they are for these. Empty for all.

  bool is_on() const { return !circuits.empty() || !host_addresses.empty() || device_addresses; }
  bool operator==(const CaptureSettings&) const = default;
};

}  // namespace plantain
