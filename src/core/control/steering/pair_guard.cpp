#include "core/control/steering/pair_guard.hpp"

#include <algorithm>
#include <utility>

#include "core/paths/flow_shares.hpp"

namespace plantain {
namespace {

constexpr std::size_t kBuckets = FlowSteering::kBuckets;
constexpr std::size_t kBucketsPerPlanned = kBuckets / kFlowBuckets;
constexpr std::size_t kMostKept = kPairBuckets * kBucketsPerPlanned;

std::uint64_t hash_in(std::size_t bucket) { return bucket * (UINT64_MAX / kBuckets + 1); }

// Such a change may move a legacy stretch, and a network that is changing owes no spreading.
bool has_planned_change(const Views& views) {
  return std::ranges::any_of(edges_with_other_cost(*views[kSettled], *views[kLatest]),
                             [&](EdgeIndex edge) { return is_clean(views[kLatest]->costs[edge]); });
}

}  // namespace

void PairGuard::advance(const Views& views, std::shared_ptr<const PathTable> planned,
                        std::shared_ptr<const FailedLinks> doubted) {
  if (views == views_ && planned == planned_ && doubted == doubted_) return;
  views_ = views;
  doubted_ = std::move(doubted);
  const std::shared_ptr<const PathTable> before = std::exchange(planned_, std::move(planned));
  table_ = planned_;
  if (!doubted_ || !before || has_planned_change(views)) return kept_.clear();

  const GraphShape& shape = *views[kLatest]->shape;
  for (std::size_t node = 0; node < shape.node_count() && before != planned_; ++node) {
    const RouterId egress = shape.id_of(node);
    if (before->status(egress) != PairStatus::kFound || !has_lost_pair(egress)) continue;
    if (std::optional<KeptPair> pair = pair_in(*before, egress, shape)) kept_[egress] = *std::move(pair);
  }
  absl::erase_if(
      kept_, [&](const auto& kept) { return !has_lost_pair(kept.first) || !is_only_doubted(kept.second); });
  if (kept_.empty()) return;
  std::vector<PathTable::Change> changes;
  for (const auto& [egress, pair] : kept_) changes.emplace_back(egress, lay_over_plan(egress, pair));
  table_ = std::make_shared<const PathTable>(*planned_, changes, views[kLatest]->shape, self_);
}

// The planned pair comes first in a group, but prices may have moved its floors to another.
std::optional<PairGuard::KeptPair> PairGuard::pair_in(const PathTable& table, RouterId egress,
                                                      const GraphShape& shape) {
  const std::vector<PathInfo> paths = table.paths(egress);
  std::vector<EdgePath> edges(paths.size());
  for (std::size_t path = 0; path < paths.size(); ++path) {
    for (const PathHop& hop : paths[path].hops) edges[path].push_back(shape.edge_at({hop.router, hop.port}));
  }
  std::array<std::size_t, 2> best{};
  double best_floor = 0;
  for (std::size_t a = 0; a < paths.size(); ++a) {
    for (std::size_t b = a + 1; b < paths.size(); ++b) {
      const double floor = std::min({paths[a].share, paths[b].share, double{kMostKept} / kBuckets});
      if (floor <= best_floor || share_link(shape, edges[a], edges[b])) continue;
      best_floor = floor;
      best = {a, b};
    }
  }
  if (best_floor == 0) return std::nullopt;

  KeptPair pair{{paths[best[0]], paths[best[1]]}, {edges[best[0]], edges[best[1]]}};
  pair.buckets.fill(kNoPath);
  for (const std::uint8_t member : {0, 1}) {
    for (std::size_t bucket = 0, kept = 0; bucket < kBuckets && kept < kMostKept; ++bucket) {
      if (table.group(egress)->path_for(hash_in(bucket)) != best[member]) continue;
      pair.buckets[bucket] = member;
      ++kept;
    }
  }
  return pair;
}

bool PairGuard::has_lost_pair(RouterId egress) const {
  const PairStatus status = planned_->status(egress);
  return status != PairStatus::kFound && status != PairStatus::kLegacyEgress;
}

bool PairGuard::is_only_doubted(const KeptPair& pair) const {
  const Graph& graph = *views_[kLatest];
  bool is_doubted = false;
  for (const EdgePath& path : pair.edges) {
    for (const EdgeIndex edge : path) {
      if (is_clean(graph.costs[edge])) continue;
      if (!doubted_->contains(graph.shape->near_end(edge))) return false;
      is_doubted = true;
    }
  }
  return is_doubted;
}

std::shared_ptr<const PathGroup> PairGuard::lay_over_plan(RouterId egress, const KeptPair& pair) const {
  const PathGroup& plan = *planned_->group(egress);
  const std::vector<PathInfo> planned = planned_->paths(egress);
  std::vector<const PathInfo*> paths{&pair.paths.front(), &pair.paths.back()};
  // Flows for which there is no other path take the one of the two that still works, if either does.
  std::array<std::uint8_t, kMaxPaths> slots{};
  slots.fill(clean_cost(*views_[kLatest], pair.edges[0]) == kUnusable ? 1 : 0);
  for (std::size_t index = 0; index < planned.size(); ++index) {
    const std::size_t slot = std::ranges::find(paths, planned[index].id, &PathInfo::id) - paths.begin();
    if (slot == kMaxPaths) continue;
    if (slot == paths.size()) paths.push_back(&planned[index]);
    slots[index] = slot;
  }

  FlowSteering steering{.moves_transit = plan.moves_transit()};
  PathGroup::Buckets buckets{};
  for (std::size_t bucket = 0; bucket < kBuckets; ++bucket) {
    const std::uint8_t kept = pair.buckets[bucket];
    steering.own[bucket] = kept != kNoPath ? kept : slots[plan.path_for(hash_in(bucket))];
    buckets[bucket / kBucketsPerPlanned] = steering.own[bucket];
    if (plan.moves_transit()) steering.transit[bucket] = slots[plan.transit_path_for(hash_in(bucket))];
  }
  std::vector<PathGroup::Member> members;
  for (const PathInfo* path : paths) {
    steering.prices[members.size()] = static_cast<float>(path->price);
    steering.planned_shares[members.size()] = static_cast<float>(path->planned_share);
    members.push_back({path->id, path->cost, members.size() < 2});
    steering.hops.insert(steering.hops.end(), path->hops.begin(), path->hops.end());
    steering.first_hop[members.size()] = steering.hops.size();
  }
  if (plan.is_steered() || pair.paths[0].price + pair.paths[1].price > 0)
    return std::make_shared<const PathGroup>(PairStatus::kFound, members, std::move(steering));
  return std::make_shared<const PathGroup>(PairStatus::kFound, members, buckets);
}

}  // namespace plantain
