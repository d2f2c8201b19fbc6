// Addresses as the keys of a PrefixTrie.
#pragma once

#include <algorithm>

#include "common/base/bytes.hpp"
#include "common/base/ip.hpp"

namespace plantain {

template <typename Key>
Key key_at(const std::uint8_t* bytes) {
  if constexpr (sizeof(Key) == 4) {
    return __builtin_bswap32(load<std::uint32_t>(bytes));
  } else {
    return Key{__builtin_bswap64(load<std::uint64_t>(bytes))} << 64 |
           __builtin_bswap64(load<std::uint64_t>(bytes + 8));
  }
}

template <typename Key>
Key key_of(const IpAddress& address) {
  return key_at<Key>(address.bytes.data());
}

template <typename Key>
IpAddress address_of(Key key) {
  IpAddress address{sizeof(Key) == 4 ? IpFamily::kV4 : IpFamily::kV6};
  std::ranges::reverse_copy(bytes_of(key), address.bytes.begin());
  return address;
}

template <typename Claim>
IpPrefix prefix_of(const Claim& claim) {
  return {address_of(+claim.key), claim.length};
}

}  // namespace plantain
