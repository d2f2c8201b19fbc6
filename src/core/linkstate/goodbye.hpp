#pragma once

#include "core/linkstate/lsdb.hpp"
#include "core/wire/down_links.hpp"

namespace plantain {

// What a router's parts for links say of it.
enum class Presence : std::uint8_t {
  kLinked,   // It lists a link, or one is coming up.
  kShutOut,  // It runs, and has only links that are down.
  kStopped,  // What a router advertises last.
};

// By `part`, and its router's others in the database.
inline Presence presence_of(const Advert& part, const Lsdb& database) {
  Presence presence = Presence::kStopped;
  for (std::uint16_t number = 0; number < kLinkParts; ++number) {
    const Advert* each = number == part.key().part ? &part : database.find({part.key().origin, number});
    if (each == nullptr) continue;
    if (!each->lists_nothing() || !each->item(AdvertItem::kRestarting).empty()) return Presence::kLinked;
    if (!each->item(kDownLinksItem).empty()) presence = Presence::kShutOut;
  }
  return presence;
}

inline bool is_goodbye(const Advert& part, const Lsdb& database) {
  return presence_of(part, database) == Presence::kStopped;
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
