// A bit for each feature that needs every router. One is used only while all advertise it.
#pragma once

#include <cstdint>

#include "core/wire/advert.hpp"

namespace plantain {

// The router gives standby links their penalty (rule T2).
inline constexpr std::uint32_t kStandbyLinks = 1;

// It counts a drained router's drained link as two drains (rule T2).
inline constexpr std::uint32_t kAddsDrains = 1 << 4;

// Those two, and three that only 0.10.0 asks for. A router that lacks any is older, and is not supported.
inline constexpr std::uint32_t kBaseFeatures = 0x1f;

// Its bundles share flows (rule T13). It needs no other router, and only tells `show flow`.
inline constexpr std::uint32_t kSharesBundles = 1 << 9;

// It takes all links of a router that is accused for suspect (rule L16).
inline constexpr std::uint32_t kHeedsAccusations = 1 << 10;

// It is a border, so BGP chooses the exit for what it has learnt (rule T11). Only such a router sets it.
inline constexpr std::uint32_t kIsBorder = 1 << 14;

// It counts what each ingress sends it, and answers their notes (rule P11). It needs no other router.
inline constexpr std::uint32_t kCountsPairs = 1 << 11;

// Of this release.
inline constexpr std::uint32_t kFeatures = kBaseFeatures | kCountsPairs | kSharesBundles | kHeedsAccusations;

inline std::uint32_t features_of(const Advert& first_part) {
  return ByteReader(first_part.item(AdvertItem::kFeatures)).read<std::uint32_t>();
}

inline void set_features(AdvertContent& first_part, std::uint32_t features) {
  Bytes value;
  if (features != 0) append(value, features);
  first_part.set_item(AdvertItem::kFeatures, std::move(value));
}

}  // namespace plantain
