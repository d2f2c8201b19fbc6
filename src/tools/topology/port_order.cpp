#include "tools/topology/port_order.hpp"

namespace plantain {

PortOrder order_by_port(std::span<const TopologyLink> links, std::size_t routers) {
  std::vector<std::vector<std::size_t>> waiting(routers);  // The lowest port last.
  for (std::size_t link = 0; link < links.size(); ++link) {
    for (const RouterIndex end : {links[link].a, links[link].b}) waiting[end].push_back(link);
  }
  for (RouterIndex router = 0; router < routers; ++router)
    std::ranges::sort(waiting[router], std::greater(),
                      [&](std::size_t link) { return links[link].port_at(router); });

  PortOrder order;
  const auto is_next_at = [&](RouterIndex end, std::size_t link) {
    return !waiting[end].empty() && waiting[end].back() == link;
  };
  const auto take = [&](std::size_t link) {
    for (const RouterIndex end : {links[link].a, links[link].b}) std::erase(waiting[end], link);
    order.links.push_back(link);
  };
  while (order.links.size() < links.size()) {
    const std::size_t before = order.links.size();
    for (std::size_t link = 0; link < links.size(); ++link) {
      if (is_next_at(links[link].a, link) && is_next_at(links[link].b, link)) take(link);
    }
    if (order.links.size() > before) continue;
    order.fits = false;
    take(std::ranges::find_if(waiting, [](const auto& own) { return !own.empty(); })->back());
  }
  return order;
}

}  // namespace plantain
