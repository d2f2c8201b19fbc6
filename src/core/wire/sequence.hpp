// The order of sequence numbers (rule R8): a line that ends in a circle, so that every number has a newer
// one. Routers start far down the line and stay there. Only a false advertisement or summary takes one
// further.
#pragma once

#include <compare>
#include <cstdint>

#include "common/base/ids.hpp"

namespace plantain {

inline constexpr std::uint64_t kCircleStart = std::uint64_t{3} << 62;

constexpr bool is_on_circle(Sequence sequence) { return raw(sequence) >= kCircleStart; }

// Greater is newer. On the circle that is the one less than half a turn ahead, as in RFC 1982.
constexpr std::strong_ordering compare_sequences(Sequence a, Sequence b) {
  const auto lead = static_cast<std::int64_t>((raw(a) - raw(b)) << 2);
  if (is_on_circle(a) && is_on_circle(b) && lead != INT64_MIN) return lead <=> 0;
  return a <=> b;
}

// `steps` is less than half a turn.
constexpr Sequence advanced(Sequence sequence, std::uint64_t steps) {
  return Sequence{(raw(sequence) + steps) | (is_on_circle(sequence) ? kCircleStart : 0)};
}

}  // namespace plantain
