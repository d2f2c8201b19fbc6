// A bit for each feature that needs every router. One is used only while all advertise it.
#pragma once

#include <cstdint>

#include "core/wire/advert.hpp"

namespace plantain {

// The router gives standby links their penalty (rule T2).
inline constexpr std::uint32_t kStandbyLinks = 1;

// It passes on jumbo packets (rule P6).
inline constexpr std::uint32_t kCarriesJumbos = 1 << 1;

// Each part that it names exists, and it says that it is restarting only while a link may come up (rules T8
// and T10). This one needs no other router.
inline constexpr std::uint32_t kEndsItsWaits = 1 << 2;

// Each of its ports is among its links or its down links. This one needs no other router either.
inline constexpr std::uint32_t kNamesAllPorts = 1 << 3;

// It counts a drained router's drained link as two drains (rule T2).
inline constexpr std::uint32_t kAddsDrains = 1 << 4;

// Its bundles share flows (rule T13). It needs no other router, and only tells `show flow`.
inline constexpr std::uint32_t kSharesBundles = 1 << 9;

// Of this release. 0.8.0 has none.
inline constexpr std::uint32_t kFeatures =
    kStandbyLinks | kCarriesJumbos | kEndsItsWaits | kNamesAllPorts | kAddsDrains | kSharesBundles;

inline std::uint32_t features_of(const Advert& first_part) {
  return ByteReader(first_part.item(AdvertItem::kFeatures)).read<std::uint32_t>();
}

inline void set_features(AdvertContent& first_part, std::uint32_t features) {
  Bytes value;
  if (features != 0) append(value, features);
  first_part.set_item(AdvertItem::kFeatures, std::move(value));
}

}  // namespace plantain
