// What load says of a link (rules B6 and B7).
#pragma once

#include "core/link/base/link_terms.hpp"
#include "core/wire/advert.hpp"

namespace plantain {

enum class Remedy : std::uint8_t {
  kNone,
  kDearer,      // Default routes leave it, in this direction. It stays clean for explicit paths.
  kLastResort,  // It is advertised as lossy, so everything leaves it, both ways.
};

// Routers know it by this value, and install it at once (rule O1). The largest cost would drain the link.
inline constexpr std::uint32_t kDearerCost = 16'777'000;
static_assert(kDearerCost < kMaxLinkCost);

struct LinkAdvice {
  Remedy remedy{};
  ProbeOrder probe;
  bool has_shrunk = false;
  bool had_grade = false;  // Lately.
  bool is_needed = false;  // It is held down for failures, and its way round loses.

  bool operator==(const LinkAdvice&) const = default;
};

}  // namespace plantain
