// The ICMP and ICMPv6 errors that a router owes for packets that it cannot carry (RFC 1812, RFC 4443).
#pragma once

#include <array>
#include <optional>

#include "core/forward/ip_packet.hpp"

namespace plantain {

enum class IcmpError : std::uint8_t { kNoRoute, kNoHost, kTtlExpired, kTooBig, kCount };

using IcmpBuffer = std::array<std::uint8_t, 1280>;

// All of these need a packet for which ip_packet_size() is not 0.
bool is_icmp_error(ByteView packet);
// False for an error, and for any fragment but the first.
bool may_draw_icmp_error(ByteView packet);
// If `packet` is an error on its way to the sender of the packet that it quotes: where that one was going.
std::optional<IpAddress> quoted_destination(ByteView packet);
ByteView write_icmp_error(IcmpError error, ByteView about, const IpAddress& source, std::size_t mtu,
                          IcmpBuffer& buffer);

// Each kind of error, and each group of senders, has an allowance of its own, so that one customer's scan
// does not silence another's path MTU discovery.
class IcmpAllowance {
 public:
  static constexpr unsigned kPerRefill = 20;

  bool take(IcmpError error, ByteView about);
  bool is_full() const { return is_full_; }
  void refill() { *this = {}; }

 private:
  static constexpr std::size_t kGroups = 32;

  std::array<std::array<std::uint8_t, kGroups>, std::size_t(IcmpError::kCount)> taken_{};
  bool is_full_ = true;
};

}  // namespace plantain
