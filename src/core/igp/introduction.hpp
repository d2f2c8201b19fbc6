// The datagram by which a tunnel's ends learn what the IGP cannot tell them: each other's port number and, in
// IS-IS, which of a subnet's two addresses is the router's (rule I4).
#pragma once

#include <span>

#include "common/base/ip.hpp"
#include "core/wire/hello.hpp"

namespace plantain {

// Added to the UDP port of `listen`.
inline constexpr std::uint16_t kIntroductionPortOffset = 3;

struct Introduction {
  bool is_answer = false;
  PortNumber port{};  // The sender's.
  RouterId sender{};
  RouterId receiver{};
  IpAddress from;
  IpAddress to;
  std::uint64_t nonce = 0;  // The asker's.

  bool operator==(const Introduction&) const = default;
};

Bytes encode_introduction(const Introduction& introduction, const SharedKey& key);
// Null unless one of the keys has signed it.
std::optional<Introduction> decode_introduction(ByteView datagram, std::span<const SharedKey> keys);

}  // namespace plantain
