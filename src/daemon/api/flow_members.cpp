#include <nlohmann/json.hpp>

#include "core/forward/bundle_table.hpp"
#include "daemon/api/topology_views.hpp"

namespace plantain {

void TopologyViews::take_members(std::uint64_t flow_hash, nlohmann::json& path) const {
  const Graph& graph = snapshot_.graph;
  const bool is_stamped = path.contains("path_id");
  const Members members = is_stamped ? Members::kWithSameLabels : Members::kAll;
  for (nlohmann::json& hop : path.at("hops")) {
    const Address named{RouterId{hop.at("router").at("id").get<std::uint16_t>()},
                        PortNumber{hop.at("port").get<std::uint8_t>()}};
    const EdgeIndex edge = graph.shape->edge_at(named);
    const auto entry = directory_.entries().find(named.router);
    if (edge == kNoEdge || entry == directory_.entries().end() || !entry->second.shares_bundles ||
        (is_stamped && !joins_legacy_routers(graph, edge)))
      continue;
    const Bundle bundle = bundle_of(graph, edge, members);
    if (bundle.size() == 1) continue;
    const BundleTable flooded(graph, graph.shape->edges()[edge].from,
                              [&](PortNumber port) { return weight_of(port, entry->second.weights); });
    const BundleTable* own = named.router == self() ? snapshot_.table->bundles.get() : nullptr;
    hop["port"] = raw((own != nullptr ? *own : flooded).member_for(flow_hash, named.port, members));
    for (const EdgeIndex member : bundle) hop["bundle"].push_back(raw(graph.shape->edges()[member].port));
  }
}

}  // namespace plantain
