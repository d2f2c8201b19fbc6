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

// The routers that a part with links says are restarting (rule R15).
inline std::vector<RouterId> restarting_in(const Advert& part) {
  std::vector<RouterId> routers;
  for (ByteReader item(part.item(AdvertItem::kRestarting)); !item.at_end();)
    routers.push_back(item.read<RouterId>());
  std::erase(routers, RouterId::kNone);
  return routers;
}

}  // namespace plantain
