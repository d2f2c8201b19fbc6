#include "core/igp/area_borders.hpp"

#include <algorithm>

#include "core/igp/link_addresses.hpp"

namespace plantain {

std::vector<std::string> mark_borders(IgpArea& area, const IpPrefix& markers) {
  const auto is_marker = [&](const IpPrefix& prefix) {
    return marked_by(prefix, markers) != RouterId::kNone;
  };
  std::vector<std::string> stock;
  for (const IgpRouter& router : area.routers) {
    if (router.is_border && std::ranges::none_of(router.own_elsewhere, is_marker)) stock.push_back(router.id);
  }
  if (!stock.empty()) return stock;
  for (IgpRouter& router : area.routers) {
    for (const IpPrefix& prefix : router.own_elsewhere) {
      if (is_marker(prefix)) router.prefixes.push_back({prefix});
    }
  }
  return {};
}

}  // namespace plantain
