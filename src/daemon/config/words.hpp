// How the configuration spells each enumerator, in the order of its enum.
#pragma once

#include <array>
#include <string_view>

namespace plantain {

template <std::size_t Count>
using Words = std::array<std::string_view, Count>;

inline constexpr Words<2> kModeWords = {"legacy", "multipath"};
inline constexpr Words<4> kBatchingWords = {"adaptive", "never", "always", "poll"};
inline constexpr Words<2> kSourceCheckWords = {"feasible", "off"};
inline constexpr Words<2> kIgpWords = {"ospf", "isis"};
inline constexpr Words<3> kTracingWords = {"none", "stored", "stored_and_sent"};

}  // namespace plantain
