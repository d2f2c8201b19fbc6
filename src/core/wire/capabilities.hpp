// A bit for each optional feature of a link. A session uses those that both its ends have.
#pragma once

#include <cstdint>

namespace plantain {

// Bits 0, 1 and 4 to 13. Every neighbour has them, so nothing here asks. But 0.10.0 does, so they are sent.
inline constexpr std::uint64_t kBaseCapabilities = 0x3ff3;

// It reads veiled items (rule S9).
inline constexpr std::uint64_t kReadsVeiled = 1 << 20;

// It takes a run of TCP segments as one record (rule P10).
inline constexpr std::uint64_t kTakesFrames = 1 << 22;

// Of this release.
inline constexpr std::uint64_t kCapabilities = kBaseCapabilities | kReadsVeiled | kTakesFrames;

}  // namespace plantain
