// What a router tells the operator about itself. No route depends on it.
#pragma once

#include <array>

#include "core/wire/advert.hpp"

namespace plantain {

// In part 0.
inline constexpr std::uint8_t kProfileItem = 34;

struct RouterProfile {
  std::array<std::uint8_t, 3> release{};
  std::uint32_t settings_digest = 0;  // Of those that all routers should share.

  Bytes encode() const {
    Bytes value;
    append(value, release, settings_digest);
    return value;
  }

  static std::optional<RouterProfile> of(const Advert& first_part) {
    ByteReader reader(first_part.item(kProfileItem));
    const RouterProfile profile{reader.read<decltype(release)>(), reader.read<std::uint32_t>()};
    return reader.ok() ? std::optional(profile) : std::nullopt;
  }
};

}  // namespace plantain
