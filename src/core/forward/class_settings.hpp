// How an operator wants the packets with certain DSCPs to be routed.
#pragma once

#include <array>
#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

namespace plantain {

inline constexpr std::size_t kDscpCount = 64;
// Each has paths of its own to every router.
inline constexpr std::size_t kMaxClasses = 16;

enum class PathChoice : std::uint8_t { kSpread, kShortest, kFastest };
inline constexpr std::array<std::string_view, 3> kPathChoiceWords{"spread", "shortest", "fastest"};

struct ClassSettings {
  std::vector<std::uint8_t> dscps;  // No two classes share one.
  PathChoice paths = PathChoice::kSpread;
  std::vector<std::string> avoid;  // Tags.

  bool operator==(const ClassSettings&) const = default;
};

}  // namespace plantain
