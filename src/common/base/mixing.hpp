#pragma once

#include <cstdint>

namespace plantain {

// MurmurHash3's finalizer: each bit of the result depends on all that are given.
constexpr std::uint64_t mixed(std::uint64_t bits) {
  bits = (bits ^ bits >> 33) * 0xFF51'AFD7'ED55'8CCD;
  bits = (bits ^ bits >> 33) * 0xC4CE'B9FE'1A85'EC53;
  return bits ^ bits >> 33;
}

}  // namespace plantain
