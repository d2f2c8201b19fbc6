#include "core/igp/reachable.hpp"

namespace plantain {

void keep_reachable(std::vector<IgpRouter>& routers, LanMembers lans, const std::string& self) {
  using Vertex = std::pair<std::string, bool>;  // Whether it is a LAN, which in OSPF may share a router's id.
  std::map<Vertex, std::set<Vertex>> listed;
  for (IgpRouter& router : routers) {
    std::erase_if(router.links,
                  [&](const IgpLink& link) { return link.is_lan && !lans[link.to].contains(router.id); });
    for (const IgpLink& link : router.links) {
      listed[{router.id, false}].emplace(link.to, link.is_lan);
      if (link.is_lan) listed[{link.to, true}].emplace(router.id, false);
    }
  }
  std::set<Vertex> reached{{self, false}};
  for (std::vector<Vertex> pending{{self, false}}; !pending.empty();) {
    const Vertex near = std::move(pending.back());
    pending.pop_back();
    for (const Vertex& far : listed[near]) {
      if (listed[far].contains(near) && reached.insert(far).second) pending.push_back(far);
    }
  }
  std::erase_if(routers, [&](const IgpRouter& router) { return !reached.contains({router.id, false}); });
}

}  // namespace plantain
