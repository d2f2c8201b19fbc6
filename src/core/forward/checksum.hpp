// The Internet checksum (RFC 1071). Sums are of words in memory order, so a result is stored unswapped.
#pragma once

#include "common/base/bytes.hpp"

namespace plantain {

// For a header.
inline std::uint64_t add_few_words(ByteView bytes, std::uint64_t sum = 0) {
  std::size_t at = 0;
  for (; at + 4 <= bytes.size(); at += 4) sum += load<std::uint32_t>(&bytes[at]);
  for (unsigned shift = 0; at < bytes.size(); ++at, shift += 8) sum += std::uint64_t{bytes[at]} << shift;
  return sum;
}

// The same sum of a payload, by vectors. The second also copies it, for little more.
std::uint64_t add_many_words(ByteView bytes);
std::uint64_t copy_and_add_words(ByteView bytes, std::uint8_t* to);

inline std::uint64_t add_words(ByteView bytes, std::uint64_t sum = 0) {
  return bytes.size() <= 64 ? add_few_words(bytes, sum) : sum + add_many_words(bytes);
}

inline std::uint16_t fold(std::uint64_t sum) {
  for (int round = 0; round < 4; ++round) sum = (sum & 0xffff) + (sum >> 16);
  return sum;
}

// 0 if `bytes` holds its own right checksum.
inline std::uint16_t internet_checksum(ByteView bytes, std::uint64_t sum = 0) {
  return ~fold(add_words(bytes, sum));
}

}  // namespace plantain
