#include "core/forward/no_egress.hpp"

#include <algorithm>

#include "core/forward/prefix_table.hpp"

namespace plantain {

PacketDrop why_no_egress(const ForwardingTable& table, const IpAddress& destination, RouterId named) {
  const PrefixOwners& owners = table.prefixes->owners();
  if (owners.start.is_waiting) return PacketDrop::kRestarting;
  const RouterId owner = named != RouterId::kNone ? named : table.prefixes->owner_of(destination);
  if (owner == RouterId::kNone) {
    const bool may_be_owned = std::ranges::any_of(owners.newcomers, [&](const auto& newcomer) {
      return !newcomer.aggregates || newcomer.aggregates->find(destination) != nullptr;
    });
    return may_be_owned ? PacketDrop::kRestarting : PacketDrop::kNoPrefix;
  }
  const PrefixOwners::Standing& standing = owners.standing_of(owner);
  if (owner != table.self && !reaches(*table.routes, owner)) {
    const bool is_restarting = standing.is_expected || owners.stopped.contains(owner);
    return is_restarting ? PacketDrop::kRestarting : PacketDrop::kUnreachable;
  }
  return standing.groups.awaited || !owners.is_settled() ? PacketDrop::kRestarting : PacketDrop::kNoPrefix;
}

bool is_egress_coming(const ForwardingTable& table, const IpAddress& destination, RouterId named) {
  const PrefixOwners& owners = table.prefixes->owners();
  const RouterId owner = named != RouterId::kNone ? named : table.prefixes->owner_of(destination);
  return owners.start.is_waiting || owners.standing_of(owner).is_expected || !owners.stopped.contains(owner);
}

// A neighbour's session ends with its goodbye, which may be before the routes have changed.
bool is_way_coming(const ForwardingTable& table, RouterId egress) {
  const PrefixOwners& owners = table.prefixes->owners();
  return owners.standing_of(egress).is_expected ||
         (owners.stopped.contains(egress) && reaches(*table.routes, egress));
}

bool is_still_reading(const ForwardingTable& table, RouterId egress, const IpAddress& destination) {
  return table.prefixes->owners().standing_of(egress).groups.awaited &&
         table.prefixes->egress_for(destination, *table.routes) != egress;
}

}  // namespace plantain
