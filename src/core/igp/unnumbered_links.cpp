#include "core/igp/unnumbered_links.hpp"

#include <xxhash.h>

#include <algorithm>

#include "core/igp/link_addresses.hpp"

namespace plantain {

IpPrefix alias_of(const std::string& from, const std::string& to, std::uint32_t rank) {
  const std::string ends = from + ' ' + to;
  return {ipv4_address(XXH3_64bits_withSeed(ends.data(), ends.size(), rank) >> 40), kHostLength};
}

IpAddress on_the_wire(const IpAddress& end, RouterId router, const IpPrefix& markers) {
  return is_alias(end) ? marker_of(router, markers).address : end;
}

AliasedLinks deal_adjacencies(const IgpMap& map, RouterId self, std::vector<IgpAdjacency> adjacencies,
                              const AliasedLinks& before) {
  if (!map.upgraded().contains(self)) return {};
  const std::vector<IgpMap::ArcIndex>& own = map.routers()[map.upgraded().at(self)].out;
  for (const IgpMap::ArcIndex index : own) {
    const IgpMap::Arc& arc = map.arcs()[index];
    const std::optional<IpPrefix>& far = map.arcs()[arc.reverse].address;
    if (arc.alias || !arc.address || !far) continue;
    std::erase_if(adjacencies, [&](const IgpAdjacency& each) { return far->contains(each.address); });
  }
  AliasedLinks links;
  for (const bool keeps : {true, false}) {
    for (const IgpMap::ArcIndex index : own) {
      const IgpMap::Arc& arc = map.arcs()[index];
      if (!arc.alias || links.contains(*arc.alias) || (keeps && !before.contains(*arc.alias))) continue;
      const auto found = std::ranges::find_if(adjacencies, [&](const IgpAdjacency& each) {
        return each.neighbor == map.routers()[arc.to].id && (each.area.empty() || each.area == map.area()) &&
               (each.costs.empty() || std::ranges::count(each.costs, arc.cost) > 0) &&
               (!keeps || each.interface == before.at(*arc.alias).interface);
      });
      if (found == adjacencies.end()) continue;
      links[*arc.alias] = *found;
      adjacencies.erase(found);
    }
  }
  return links;
}

}  // namespace plantain
