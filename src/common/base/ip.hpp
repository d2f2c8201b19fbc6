// IPv4 and IPv6 addresses, prefixes and UDP endpoints.
#pragma once

#include <array>
#include <compare>
#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

namespace plantain {

enum class IpFamily : std::uint8_t { kV4 = 4, kV6 = 6 };

struct IpAddress {
  IpFamily family = IpFamily::kV4;
  std::array<std::uint8_t, 16> bytes{};  // Network order; IPv4 fills the first four.

  static std::optional<IpAddress> parse(std::string_view text);
  unsigned bits() const { return family == IpFamily::kV4 ? 32 : 128; }
  IpAddress masked(unsigned length) const;
  auto operator<=>(const IpAddress&) const = default;
};

struct IpPrefix {
  IpAddress address;  // No bit is set beyond `length`.
  std::uint8_t length = 0;

  // Refuses "10.0.0.1/8": host bits are more often a slip than meant.
  static std::optional<IpPrefix> parse(std::string_view text);
  bool contains(const IpAddress& other) const { return other.masked(length) == address; }
  auto operator<=>(const IpPrefix&) const = default;
};

struct Endpoint {
  IpAddress address;
  std::uint16_t port = 0;

  // "192.0.2.1:7000" or "[2001:db8::1]:7000".
  static std::optional<Endpoint> parse(std::string_view text);
  auto operator<=>(const Endpoint&) const = default;
};

// Where a datagram leaves its host. The kernel's routes choose whatever is not given.
struct Outlet {
  std::optional<IpAddress> address;
  unsigned interface = 0;  // The kernel's index.

  bool operator==(const Outlet&) const = default;
};

struct Destination {
  Destination() = default;
  Destination(const Endpoint& to, const Outlet& from = {}, std::uint8_t tos_byte = 0)
      : endpoint(to), outlet(from), tos(tos_byte) {}
  bool operator==(const Destination&) const = default;

  Endpoint endpoint;
  Outlet outlet;
  std::uint8_t tos = 0;
};

inline bool is_wildcard(const IpAddress& address) { return address == address.masked(0); }
bool is_loopback(const IpAddress& address);
// False for what no router may forward from or to: unspecified, loopback, link-local, multicast, broadcast
// and IPv4-mapped addresses.
bool is_routable(const IpAddress& address);
// In fe80::/10, so that it means something only together with an interface.
bool needs_interface(const IpAddress& address);

std::string to_string(const IpAddress& address);
std::string to_string(const IpPrefix& prefix);
std::string to_string(const Endpoint& endpoint);

}  // namespace plantain
