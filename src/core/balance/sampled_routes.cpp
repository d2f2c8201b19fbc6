#include "core/balance/sampled_routes.hpp"

#include <algorithm>
#include <map>
#include <utility>

#include "core/routing/route_tree.hpp"

namespace plantain {
namespace {

constexpr Duration kReckoningInterval = 1s;

// The packet's prefix is not sampled, so it may be any that its egress shares.
absl::btree_set<EdgeIndex> edges_towards(RouterId egress, const RouteTree& tree, const GraphShape& shape,
                                         const OwnerSets& sets) {
  absl::btree_set<EdgeIndex> edges;
  const auto distance_to = [&](RouterId owner) {
    const std::optional<NodeIndex> node = shape.node_of(owner);
    return node ? tree[*node].distance : kUnusable;
  };
  const auto add_route_to = [&](RouterId owner) {
    if (distance_to(owner) == kUnusable) return;
    for (const EdgeIndex edge : tree.route_to(shape, *shape.node_of(owner))) edges.insert(edge);
  };
  add_route_to(egress);
  for (const std::vector<RouterId>& owners : sets) {
    if (std::ranges::count(owners, egress) > 0) add_route_to(std::ranges::min(owners, {}, distance_to));
  }
  return edges;
}

}  // namespace

void SampledRoutes::note(std::span<const FlowSample> samples, Address link, const Graph& graph,
                         const OwnerSets& sets, Instant now) {
  // A new sampler takes packets in a row, which may be one flow's burst.
  if (!std::exchange(has_stride_, has_stride_ || !samples.empty())) return;
  samples_.insert(samples_.end(), samples.begin(), samples.end());
  if (samples_.size() < kSamples) return;
  samples_.erase(samples_.begin(), samples_.end() - kSamples);
  if (now < next_reckoning_) return;
  next_reckoning_ = now + kReckoningInterval;
  reckon(link, graph, sets);
  samples_.clear();
}

void SampledRoutes::reckon(Address link, const Graph& graph, const OwnerSets& sets) {
  shares_.reset();
  const GraphShape& shape = *graph.shape;
  const EdgeIndex left = shape.edge_at(link);
  if (left == kNoEdge) return;
  Graph without = graph;
  without.costs.set(left, kUnusable);

  std::map<RouterId, std::map<RouterId, double>> bytes_by_ends;
  double total = 0;
  for (const FlowSample& sample : samples_) {
    const TrailView trail = sample.trail.view();
    bytes_by_ends[trail.hops() > 0 ? trail[0].router : link.router][sample.egress] += sample.size;
    total += sample.size;
  }
  absl::btree_map<Address, double> shares;
  for (const auto& [ingress, bytes_by_egress] : bytes_by_ends) {
    const std::optional<NodeIndex> source = shape.node_of(ingress);
    if (!source) return;
    const RouteTree tree(without, *source);
    for (const auto& [egress, bytes] : bytes_by_egress) {
      for (const EdgeIndex edge : edges_towards(egress, tree, shape, sets))
        shares[shape.near_end(edge)] += bytes / total;
    }
  }
  shares_ = std::move(shares);
}

double SampledRoutes::share_over(Address other) const {
  if (!shares_) return 1;
  const auto found = shares_->find(other);
  return found != shares_->end() ? found->second : 0;
}

}  // namespace plantain
