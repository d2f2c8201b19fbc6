// An upgraded router's own paths, as forwarding and the operator see them. Immutable: the control
// thread makes a new table for each change, sharing what stayed the same, and any thread may read one.
#pragma once

#include <algorithm>
#include <array>
#include <bitset>
#include <memory>
#include <optional>
#include <span>
#include <string_view>
#include <vector>

#include "common/base/bytes.hpp"
#include "common/base/ids.hpp"
#include "core/routing/graph.hpp"
#include "core/wire/path_id.hpp"

namespace plantain {

class ClassTable;

inline constexpr std::size_t kMaxPaths = 8;
// Flows hash to buckets, and a bucket changes path only when its path goes or the shares change.
inline constexpr std::size_t kFlowBuckets = 64;

// The result of the search for two link-disjoint paths that legacy routers will carry.
enum class PairStatus : std::uint8_t {
  kFound,
  kNoDisjointPaths,  // Not even in the graph of clean links.
  kImpossible,       // The graph has two, but it is proven that no two are carriable.
  kUndecided,        // The search has not finished.
  kLegacyEgress,
};

// "found", "no_disjoint_paths", "impossible", "undecided" or "legacy_egress".
std::string_view name_of(PairStatus status);

struct PathInfo {
  std::vector<PathHop> hops;  // From the source; the egress is not among them.
  std::uint64_t cost = 0;
  double share = 0;          // Of the flows that enter the network here.
  double planned_share = 0;  // The same, while no link is near full.
  double transit_share = 0;  // Of those that come unstamped from another router.
  double price = 0;          // The sum of its links'.
  bool in_pair = false;      // One of the two that share no link.
  Bytes id;
};

// Large flows that have a path of their own, whatever their bucket's (rule B5).
class FlowPins {
 public:
  void add(std::uint64_t flow_hash, std::uint8_t path, bool is_transit) {
    pins_.emplace_back(flow_hash, path);
    is_near_.set(flow_hash % is_near_.size());
    has_transit_ |= is_transit;
  }
  std::optional<std::size_t> path_for(std::uint64_t flow_hash) const {
    if (!is_near_[flow_hash % is_near_.size()]) return std::nullopt;
    const auto pin = std::ranges::find(pins_, flow_hash, &Pin::first);
    return pin != pins_.end() ? std::optional(pin->second) : std::nullopt;
  }
  bool has_transit() const { return has_transit_; }

 private:
  using Pin = std::pair<std::uint64_t, std::uint8_t>;

  std::bitset<256> is_near_;  // It spares nearly every other flow the search.
  std::vector<Pin> pins_;
  bool has_transit_ = false;
};

// How prices have divided an egress's flows, in finer buckets than a plan needs.
struct FlowSteering {
  static constexpr std::size_t kBuckets = 256;
  using Buckets = std::array<std::uint8_t, kBuckets>;  // Indexes into the paths.

  static std::size_t bucket_of(std::uint64_t flow_hash) { return flow_hash / (UINT64_MAX / kBuckets + 1); }

  // Where one bucket is too much for a path, some of its flows take another.
  struct Sieve {
    std::uint8_t path = kMaxPaths;
    std::uint8_t other_path = 0;
    std::uint16_t kept = 0;  // Of 65,536.
  };

  std::size_t own_path_for(std::uint64_t flow_hash) const {
    const std::uint8_t path = own[bucket_of(flow_hash)];
    return path == sieve.path && static_cast<std::uint16_t>(flow_hash) >= sieve.kept ? sieve.other_path
                                                                                     : path;
  }

  Buckets own{};
  Sieve sieve;
  Buckets transit{};
  bool moves_transit = false;  // If not, such flows stay unstamped.
  // The default route, if its ID would keep to one member of a bundle. Flows with a legacy end take it
  // unstamped.
  std::uint8_t shared_route = kMaxPaths;
  FlowPins pins;
  std::array<float, kMaxPaths> prices{};
  std::array<float, kMaxPaths> planned_shares{};
  // Each whole path in turn. An ID does not name its routers, and an open one stops short of the egress.
  std::vector<PathHop> hops;
  std::array<std::uint16_t, kMaxPaths + 1> first_hop{};
};

// The paths to one egress.
class PathGroup {
 public:
  using Buckets = std::array<std::uint8_t, kFlowBuckets>;  // Indexes into the paths.

  struct Member {
    ByteView id;
    std::uint64_t cost = 0;
    bool in_pair = false;
  };

  PathGroup(PairStatus status, std::span<const Member> members, const Buckets& buckets);
  PathGroup(PairStatus status, std::span<const Member> members, FlowSteering steering);

  PairStatus status() const { return status_; }

  // An index into PathTable::paths(), if there are any. Uses the top bits of the hash.
  std::size_t path_for(std::uint64_t flow_hash) const {
    const std::size_t bucket = FlowSteering::bucket_of(flow_hash);
    if (!steering_) return buckets_[bucket / (FlowSteering::kBuckets / kFlowBuckets)];
    return pinned_path_for(flow_hash).value_or(steering_->own_path_for(flow_hash));
  }
  // Whether flows that come unstamped from another router should be stamped. Only load calls for that.
  bool moves_transit() const { return steering_ && steering_->moves_transit; }
  bool pins_transit() const { return steering_ && steering_->pins.has_transit(); }
  // Needs is_steered().
  std::optional<std::size_t> pinned_path_for(std::uint64_t flow_hash) const {
    return steering_->pins.path_for(flow_hash);
  }
  // Needs moves_transit().
  std::size_t transit_path_for(std::uint64_t flow_hash) const {
    return steering_->transit[FlowSteering::bucket_of(flow_hash)];
  }
  bool stays_unstamped(std::size_t path, bool is_transit) const {
    return steering_ && steering_->shared_route == path &&
           (is_transit || status_ == PairStatus::kLegacyEgress);
  }
  bool has_path(ByteView path_id) const;
  bool is_in_pair(std::size_t path) const { return (pair_mask_ >> path & 1U) != 0; }
  bool is_steered() const { return steering_ != nullptr; }
  // Needs is_steered().
  std::span<const PathHop> hops(std::size_t path) const {
    return {&steering_->hops[steering_->first_hop[path]],
            steering_->hops.data() + steering_->first_hop[path + 1]};
  }
  const Buckets& planned_buckets() const { return buckets_; }
  // Empty if there is no such path.
  ByteView id(std::size_t path) const {
    return {ids_.data() + id_start_[path], ids_.data() + id_start_[path + 1]};
  }

  std::vector<PathInfo> paths_without_hops() const;

 private:
  Buckets buckets_{};
  std::array<std::uint16_t, kMaxPaths + 1> id_start_{};
  Bytes ids_;
  std::unique_ptr<const FlowSteering> steering_;
  std::array<std::uint64_t, kMaxPaths> costs_{};
  std::uint8_t pair_mask_ = 0;
  PairStatus status_;
};

class PathTable {
 public:
  using Change = std::pair<RouterId, std::shared_ptr<const PathGroup>>;  // Null removes the egress.

  PathTable() = default;
  // Only paths() reads `shape` and `source`: it names each path's routers by following its ID's ports.
  PathTable(const PathTable& base, std::span<const Change> changes,
            std::shared_ptr<const GraphShape> shape = {}, RouterId source = {});
  PathTable(const PathTable& base, std::shared_ptr<const ClassTable> classes)
      : groups_(base.groups_), shape_(base.shape_), source_(base.source_), classes_(std::move(classes)) {}

  // Null unless the router has some.
  const ClassTable* classes() const { return classes_.get(); }

  // Null for an unknown egress, and for a legacy one unless load has moved some of its flows.
  const PathGroup* group(RouterId egress) const {
    return raw(egress) < groups_.size() ? groups_[raw(egress)].get() : nullptr;
  }

  // The encoded path ID to stamp, or empty for the default route. `flow_hash` has 64 well-mixed bits.
  ByteView path_id(RouterId egress, std::uint64_t flow_hash) const {
    const PathGroup* found = group(egress);
    return found != nullptr ? found->id(found->path_for(flow_hash)) : ByteView{};
  }

  PairStatus status(RouterId egress) const;
  std::vector<PathInfo> paths(RouterId egress) const;

 private:
  PagedArray<std::shared_ptr<const PathGroup>, 16> groups_;  // By router id.
  std::shared_ptr<const GraphShape> shape_;
  RouterId source_{};
  std::shared_ptr<const ClassTable> classes_;
};

}  // namespace plantain
