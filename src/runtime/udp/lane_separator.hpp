// Keeps Linux from joining the datagrams of lanes that share a port, and giving them all to one worker (rule
// L15). GRO ends a run after a datagram that is shorter than the first, or before one that is longer. So a
// separator, which is shorter than any real datagram, parts two runs whether it joins the first or not.
#pragma once

#include <algorithm>

#include "core/wire/datagram.hpp"
#include "runtime/udp/udp_socket.hpp"

namespace plantain {

// Long enough that Ethernet does not pad it, since GRO lets a padded packet pass and ends no run for it.
inline constexpr std::size_t kSeparatorSize = 24;
static_assert(kSeparatorSize < kHeaderSize + kTagSize);

// Only its lane is read, to steer it.
inline std::array<std::uint8_t, kSeparatorSize> separator_beside(ByteView datagram) {
  return {kWireVersion, datagram[offsetof(DatagramHeader, kind)]};
}

// A datagram that was cut to this size is none, and must be counted as damaged.
inline bool is_separator(ByteView bytes) {
  return bytes.size() == kSeparatorSize && std::ranges::equal(bytes, separator_beside(bytes));
}

inline bool is_separator(const ReceivedMessage& message) {
  return message.segment_size == kSeparatorSize && is_separator(message.bytes.first(kSeparatorSize));
}

inline ByteView without_separator(const ReceivedMessage& message) {
  const std::size_t size = message.bytes.size();
  const bool ends_in_one = size > message.segment_size && size % message.segment_size == kSeparatorSize &&
                           is_separator(message.bytes.last(kSeparatorSize));
  return message.bytes.first(ends_in_one ? size - kSeparatorSize : size);
}

}  // namespace plantain
