#pragma once

#include "core/linkstate/database.hpp"

namespace plantain {

// Whether `part`, with its router's others in the database, is what a router advertises last when it stops:
// no link, and none coming up.
inline bool is_goodbye(const Advert& part, const Database& database) {
  for (std::uint16_t number = 0; number < kLinkParts; ++number) {
    const Advert* each = number == part.key().part ? &part : database.find({part.key().origin, number});
    if (each != nullptr && (!each->lists_nothing() || !each->item(AdvertItem::kRestarting).empty()))
      return false;
  }
  return true;
}

}  // namespace plantain
