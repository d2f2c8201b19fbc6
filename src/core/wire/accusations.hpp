// One router's word that another is lost, which stands for the alarms of all its neighbours (rule L16).
#pragma once

#include <absl/container/inlined_vector.h>

#include "core/wire/advert.hpp"

namespace plantain {

// In part 0, which has room for so many beside all else.
inline constexpr std::uint8_t kAccusationsItem = 33;
inline constexpr std::size_t kMostAccusations = 4;

struct Accusation {
  RouterId router{};
  Sequence sequence{};  // Of that router's part 0. Any other version of it is the answer.

  bool operator==(const Accusation&) const = default;
};

inline void set_accusations(AdvertContent& first_part, std::span<const Accusation> accusations) {
  Bytes value;
  for (const Accusation& each : accusations) append(value, each.router, each.sequence);
  first_part.set_item(kAccusationsItem, std::move(value));
}

inline absl::InlinedVector<Accusation, kMostAccusations> accusations_in(const Advert& part) {
  absl::InlinedVector<Accusation, kMostAccusations> accusations;
  if (part.key().part != 0) return accusations;
  for (ByteReader reader(part.item(kAccusationsItem));
       !reader.at_end() && accusations.size() < kMostAccusations;) {
    const Accusation each{reader.read<RouterId>(), reader.read<Sequence>()};
    if (reader.ok()) accusations.push_back(each);
  }
  return accusations;
}

}  // namespace plantain
