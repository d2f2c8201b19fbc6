#include "core/igp/area_borders.hpp"

#include <span>

#include "common/input/input_error.hpp"
#include "core/igp/link_addresses.hpp"

namespace plantain {
namespace {

RouterId marker_in(std::span<const IgpPrefix> prefixes, const IpPrefix& markers) {
  for (const IgpPrefix& each : prefixes) {
    if (const RouterId id = marked_by(each.prefix, markers); id != RouterId::kNone) return id;
  }
  return RouterId::kNone;
}

// Level 1 has its borders' markers anyway, so each side forgets the other's. False if it has no box inside.
bool part_from_borders(IgpArea& area, RouterId self, const IpPrefix& markers) {
  bool has_inner_box = false;
  bool is_self_border = false;
  for (const IgpRouter& router : area.routers) {
    const RouterId id = marker_in(router.prefixes, markers);
    has_inner_box |= id != RouterId::kNone && !router.is_border;
    is_self_border |= id == self && router.is_border;
  }
  for (IgpRouter& router : area.routers) {
    if (has_inner_box && router.is_border != is_self_border)
      std::erase_if(router.prefixes, [&](const IgpPrefix& each) {
        return marked_by(each.prefix, markers) != RouterId::kNone;
      });
  }
  return has_inner_box;
}

}  // namespace

std::vector<std::string> mark_borders(IgpArea& area, RouterId self, const IpPrefix& markers) {
  if (area.kind == AreaKind::kBackbone) return {};
  const bool is_level = area.kind == AreaKind::kLevelOne;
  std::vector<std::string> stock;
  for (const IgpRouter& router : area.routers) {
    if (router.is_border &&
        marker_in(is_level ? router.prefixes : router.own_elsewhere, markers) == RouterId::kNone)
      stock.push_back(router.name.empty() ? router.id : printable(router.name));
  }
  if (!stock.empty())
    return !is_level || part_from_borders(area, self, markers) ? stock : std::vector<std::string>{};
  // An OSPF border's marker is in the backbone, so its other areas see only a summary of it.
  for (IgpRouter& router : area.routers) {
    for (const IgpPrefix& own : router.own_elsewhere) {
      if (marked_by(own.prefix, markers) != RouterId::kNone) router.prefixes.push_back(own);
    }
  }
  return {};
}

}  // namespace plantain
