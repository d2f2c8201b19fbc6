#include "core/forward/checksum.hpp"

#include <algorithm>

namespace plantain {
namespace {

// Each lane holds two words. Its own sum may wrap, but with the sum of its high words that gives the low
// ones'.
template <bool kCopies>
[[gnu::always_inline]] inline std::uint64_t add_lanes(ByteView bytes, std::uint8_t* to) {
  using Lanes [[gnu::vector_size(32)]] = std::uint64_t;
  Lanes whole{};
  Lanes high{};
  const std::size_t end = bytes.size() / sizeof(Lanes) * sizeof(Lanes);
#pragma GCC unroll 4
  for (std::size_t at = 0; at < end; at += sizeof(Lanes)) {
    Lanes lanes;
    std::memcpy(&lanes, &bytes[at], sizeof lanes);
    if constexpr (kCopies) std::memcpy(to + at, &lanes, sizeof lanes);
    whole += lanes;
    high += lanes >> 32;
  }
  if constexpr (kCopies) std::copy(bytes.begin() + end, bytes.end(), to + end);
  const Lanes sums = whole - (high << 32) + high;
  return add_few_words(bytes.subspan(end), sums[0] + sums[1] + sums[2] + sums[3]);
}

#ifdef __x86_64__
template <bool kCopies>
[[gnu::target("avx2")]] std::uint64_t add_wide_lanes(ByteView bytes, std::uint8_t* to) {
  return add_lanes<kCopies>(bytes, to);
}
#endif

// Not by target_clones, whose choice is made before ThreadSanitizer has started.
template <bool kCopies>
std::uint64_t add_widest_lanes(ByteView bytes, std::uint8_t* to) {
#ifdef __x86_64__
  if (__builtin_cpu_supports("avx2")) return add_wide_lanes<kCopies>(bytes, to);
#endif
  return add_lanes<kCopies>(bytes, to);
}

}  // namespace

std::uint64_t add_many_words(ByteView bytes) { return add_widest_lanes<false>(bytes, nullptr); }
std::uint64_t copy_and_add_words(ByteView bytes, std::uint8_t* to) {
  return add_widest_lanes<true>(bytes, to);
}

}  // namespace plantain
