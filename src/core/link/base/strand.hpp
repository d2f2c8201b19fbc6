// Stock routers and LAGs share traffic among equal links by its UDP ports. So a link deals its flows into
// strands, each of which leaves from a port of its own (rule L14). The receiver knows nothing of them.
#pragma once

#include <cstdint>

namespace plantain {

// kOwn is the link's usual port, which its polls take.
enum class Strand : std::uint8_t { kOwn };
inline constexpr unsigned kStrands = 256;

// A tunnel always has them. Any other link that may use more ports has them once it has found a LAG.
enum class StrandUse : std::uint8_t { kNone, kOverLag, kAlways };

// The divisor is odd, so flows that other bits of the hash sent the same way still spread.
constexpr Strand strand_of(std::uint64_t flow_hash) { return Strand(1 + flow_hash % (kStrands - 1)); }

}  // namespace plantain
