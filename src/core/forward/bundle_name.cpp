#include "core/forward/bundle_name.hpp"

#include <algorithm>

#include "core/routing/bundle.hpp"
#include "core/routing/recent_costs.hpp"
#include "core/wire/path_id.hpp"

namespace plantain {

PortNumber bundle_name_for(const Record& record, PortNumber routed, const ForwardingTable& table) {
  const PathIdView id(record.path_id);
  const std::size_t hop = record.header.hops - std::size_t{record.header.stamp.hop};
  if (!id.is_readable() || hop >= id.hops() || id[hop].port == routed || !table.recent_costs) return routed;
  const RecentCosts& recent = *table.recent_costs;
  const GraphShape& shape = *recent.latest->shape;
  const EdgeIndex own = shape.edge_at({table.self, routed});
  const EdgeIndex named = shape.edge_at({table.self, id[hop].port});
  if (own == kNoEdge || named == kNoEdge || !id.is_legacy(hop) || !id.is_legacy(hop + 1) ||
      !are_alike(shape, own, named, Members::kWithSameLabels))
    return routed;
  const Cost cost = recent.latest->costs[own];
  const auto had_that_cost = [&](const FormerCost& former) {
    return former.edge == named && former.cost == cost;
  };
  return recent.latest->costs[named] == cost || std::ranges::any_of(recent.former, had_that_cost)
             ? id[hop].port
             : routed;
}

}  // namespace plantain
