// What a link's price says of its load (rule B2). The dearer a link is, the fuller it lets itself be, so
// links that share a load end up about equally full, and prices come to rest even where there is no room.
#pragma once

#include <algorithm>
#include <cmath>
#include <cstdint>

namespace plantain {

inline constexpr double kHighestPrice = 12;
// A link that stays dearer than this is full. Few steps lead here, since only then may a pair's floor give
// way.
inline constexpr double kPriceWhenFull = 5;
// By this price the floor is down to a twentieth, and little is left to move.
inline constexpr double kPriceOfThinFloor = kPriceWhenFull + 1.5;
// And by this to one bucket, if the link asks for that.
inline constexpr double kPriceOfLeastFloor = kPriceWhenFull + 4.15;
// From here on a path gives way to one over a link that is out (rule B7).
inline constexpr double kPriceToUseShrunkenLink = 1.5;

// A fuller link has little room to offer.
inline constexpr double kFullLoad = 0.9;
// Loads that are closer than this share of the rate count as the same.
inline constexpr double kLoadBand = 0.03;

inline std::uint8_t percent_of(double share) { return std::lround(std::clamp(100 * share, 0.0, 255.0)); }

// As a share of the link's rate.
constexpr double load_aimed_at(double price) {
  return price < kPriceWhenFull ? 0.8 + 0.028 * price : 0.94 + 0.008 * (price - kPriceWhenFull);
}

}  // namespace plantain
