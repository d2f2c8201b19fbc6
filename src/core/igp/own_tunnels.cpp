#include "core/igp/own_tunnels.hpp"

#include <algorithm>

namespace plantain {
namespace {

std::vector<Tunnel> tunnels_in(const IgpMap& map, std::set<RouterId> absent, RouterId self) {
  std::vector<Tunnel> tunnels = choose_tunnels(map, self);
  std::erase_if(absent, [&](RouterId id) { return !map.upgraded().contains(id); });
  if (absent.empty()) return tunnels;
  for (Tunnel& tunnel : choose_tunnels(map.with_stock(absent), self)) {
    if (std::ranges::count(tunnels, tunnel.ends, &Tunnel::ends) == 0) tunnels.push_back(std::move(tunnel));
  }
  return tunnels;
}

// Null if the map has no such link.
const IgpMap::Arc* arc_at(const TunnelEnd& end, const IgpMap& map) {
  if (!map.upgraded().contains(end.router)) return nullptr;
  for (const IgpMap::ArcIndex index : map.routers()[map.upgraded().at(end.router)].out) {
    if (map.arcs()[index].end() == end.address) return &map.arcs()[index];
  }
  return nullptr;
}

void add_surcharges(std::vector<LocalTunnel>& tunnels, const IgpMap& map,
                    const std::function<std::uint32_t(const std::string&)>& index_of) {
  for (LocalTunnel& local : std::exchange(tunnels, {})) {
    TunnelEnd& end = local.tunnel.ends[0];
    if (const IgpMap::Arc* const arc = arc_at(end, map); arc != nullptr && arc->is_unnumbered) {
      const auto& surcharges = map.routers()[arc->from].surcharges;
      const auto found = surcharges.find(index_of(local.interface));
      if (found == surcharges.end()) continue;
      end.cost = std::min<Cost>(end.cost + found->second, kMaxLinkCost - 1);
    }
    tunnels.push_back(std::move(local));
  }
}

void share_first_links(std::vector<LocalTunnel>& tunnels) {
  std::map<std::string, std::set<std::string>> names;  // By interface.
  for (const LocalTunnel& local : tunnels) names[local.interface].insert(local.tunnel.links.front());
  for (LocalTunnel& local : tunnels) {
    const std::string& common = *names[local.interface].begin();
    if (std::ranges::count(local.tunnel.links, common) == 0) local.tunnel.links.push_back(common);
  }
}

}  // namespace

std::vector<Tunnel> own_tunnels(const std::vector<const IgpMap*>& maps, const std::set<RouterId>& absent,
                                RouterId self) {
  const auto preferred = std::ranges::find(maps, AreaKind::kLevelOne, &IgpMap::kind);
  const auto is_in_preferred = [&](const TunnelEnd& end) { return arc_at(end, **preferred) != nullptr; };
  std::vector<Tunnel> tunnels;
  for (const IgpMap* const map : maps) {
    for (Tunnel& tunnel : tunnels_in(*map, absent, self)) {
      if (preferred == maps.end() || map == *preferred || !std::ranges::all_of(tunnel.ends, is_in_preferred))
        tunnels.push_back(std::move(tunnel));
    }
  }
  return tunnels;
}

void fit_to_interfaces(std::vector<LocalTunnel>& tunnels, const IgpMap& map,
                       const std::function<std::uint32_t(const std::string&)>& index_of) {
  add_surcharges(tunnels, map, index_of);
  share_first_links(tunnels);
}

}  // namespace plantain
