// Operators give a link this cost before they work on it, so no tunnel crosses it.
#pragma once

#include <cstdint>

namespace plantain {

inline constexpr std::uint32_t kLargestOspfCost = 0xffff;
// With wide metrics. RFC 5305 keeps a link of the next one out of the routes.
inline constexpr std::uint32_t kLargestIsisCost = 0xff'fffe;

}  // namespace plantain
