#include "core/forward/bundle_table.hpp"

#include <algorithm>
#include <cmath>

#include "common/base/mixing.hpp"

namespace plantain {

BundleTable::BundleTable(const Graph& graph, NodeIndex router,
                         absl::FunctionRef<double(PortNumber)> weight_of) {
  const GraphShape& shape = *graph.shape;
  for (EdgeIndex edge = shape.first_edge(router); edge < shape.end_edge(router); ++edge) {
    has_twin_[raw(shape.edges()[edge].port)] = shape.has_twin(edge);
    for (const Members members : {Members::kAll, Members::kWithSameLabels}) {
      if (place_[raw(members)][raw(shape.edges()[edge].port)] != 0) continue;
      if (const Bundle bundle = bundle_of(graph, edge, members); bundle.size() > 1)
        add(shape, bundle, members, weight_of);
    }
  }
}

// Each router has seeds of its own, so that bundles in a row do not hash alike.
void BundleTable::add(const GraphShape& shape, const Bundle& bundle, Members members,
                      absl::FunctionRef<double(PortNumber)> weight_of) {
  std::vector<Member>& added = bundles_.emplace_back();
  for (const EdgeIndex edge : bundle) {
    const auto [router, port] = shape.near_end(edge);
    added.push_back({port, mixed(std::uint64_t{raw(router)} << 8 | raw(port)), weight_of(port)});
    place_[raw(members)][raw(port)] = bundles_.size();
  }
  const auto [least, most] = std::ranges::minmax(added, {}, &Member::weight);
  if (least.weight > 0 && least.weight < most.weight) return;
  for (Member& member : added) member.weight = 0;
}

// Weighted rendezvous hashing: the highest score wins, so when a member goes, the others' flows stay. Equal
// weights give the same order without the logarithm.
PortNumber BundleTable::member_for(std::uint64_t flow_hash, PortNumber port, Members members,
                                   const NextRouters* next_routers) const {
  const std::size_t place = place_[raw(members)][raw(port)];
  if (place == 0) return port;
  double best = -std::numeric_limits<double>::infinity();
  for (const Member& member : bundles_[place - 1]) {
    if (next_routers != nullptr && (*next_routers)[raw(member.port)] == RouterId::kNone) continue;
    const double draw = static_cast<double>((mixed(flow_hash ^ member.seed) >> 11) + 1) * 0x1p-53;
    const double score = member.weight == 0 ? draw : std::log(draw) / member.weight;
    port = score > best ? member.port : port;
    best = std::max(best, score);
  }
  return port;
}

}  // namespace plantain
