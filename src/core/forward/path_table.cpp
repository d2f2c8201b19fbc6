#include "core/forward/path_table.hpp"

#include <algorithm>

namespace plantain {
namespace {

// Negative for the path that they leave.
double sifted_to(std::size_t path, const FlowSteering& steering) {
  const FlowSteering::Sieve& sieve = steering.sieve;
  const double moved = static_cast<double>(std::ranges::count(steering.own, sieve.path)) /
                       FlowSteering::kBuckets * (1 - sieve.kept / 65536.0);
  return path == sieve.path ? -moved : path == sieve.other_path ? moved : 0;
}

}  // namespace

std::string_view name_of(PairStatus status) {
  constexpr std::array kNames{"found", "no_disjoint_paths", "impossible", "undecided", "legacy_egress"};
  return kNames.at(raw(status));
}

PathGroup::PathGroup(PairStatus status, std::span<const Member> members, const Buckets& buckets)
    : status_(status) {
  if (members.empty()) return;
  buckets_ = buckets;
  for (std::size_t path = 0; path < kMaxPaths; ++path) {
    const Member member = path < members.size() ? members[path] : Member{};
    id_start_[path + 1] = id_start_[path] + member.id.size();
    costs_[path] = member.cost;
    if (member.in_pair) pair_mask_ |= 1U << path;
  }
  ids_.reserve(id_start_.back());
  for (const Member& member : members) ids_.insert(ids_.end(), member.id.begin(), member.id.end());
}

PathGroup::PathGroup(PairStatus status, std::span<const Member> members, FlowSteering steering)
    : PathGroup(status, members, Buckets{}) {
  steering_ = std::make_unique<const FlowSteering>(std::move(steering));
}

bool PathGroup::has_path(ByteView path_id) const {
  for (std::size_t path = 0; path < kMaxPaths; ++path) {
    if (std::ranges::equal(id(path), path_id)) return true;
  }
  return false;
}

std::vector<PathInfo> PathGroup::paths_without_hops() const {
  std::vector<PathInfo> paths;
  for (std::size_t path = 0; path < kMaxPaths && !id(path).empty(); ++path) {
    const auto share_in = [path](const auto& buckets) {
      return static_cast<double>(std::ranges::count(buckets, path)) / static_cast<double>(buckets.size());
    };
    paths.push_back({
        .cost = costs_[path],
        .share = steering_ ? share_in(steering_->own) + sifted_to(path, *steering_) : share_in(buckets_),
        .planned_share = steering_ ? steering_->planned_shares[path] : share_in(buckets_),
        .transit_share = moves_transit() ? share_in(steering_->transit) : 0,
        .price = steering_ ? steering_->prices[path] : 0,
        .in_pair = is_in_pair(path),
        .id = {id(path).begin(), id(path).end()},
    });
  }
  return paths;
}

PathTable::PathTable(const PathTable& base, std::span<const Change> changes,
                     std::shared_ptr<const GraphShape> shape, RouterId source)
    : groups_(base.groups_), shape_(std::move(shape)), source_(source) {
  for (const auto& [egress, paths] : changes) {
    groups_.grow(raw(egress) + 1);
    groups_.set(raw(egress), paths);
  }
}

PairStatus PathTable::status(RouterId egress) const {
  const PathGroup* found = group(egress);
  return found != nullptr ? found->status() : PairStatus::kLegacyEgress;
}

std::vector<PathInfo> PathTable::paths(RouterId egress) const {
  const PathGroup* found = group(egress);
  if (found == nullptr) return {};
  std::vector<PathInfo> paths = found->paths_without_hops();
  for (std::size_t index = 0; index < paths.size(); ++index) {
    PathInfo& path = paths[index];
    if (found->is_steered()) {
      path.hops.assign(found->hops(index).begin(), found->hops(index).end());
      continue;
    }
    path.hops = decode_path_id(path.id).value().hops;
    RouterId router = source_;
    for (PathHop& hop : path.hops) {
      hop.router = router;
      router = shape_->id_of(shape_->edges()[shape_->edge_at({router, hop.port})].to);
    }
  }
  return paths;
}

}  // namespace plantain
