// An immutable snapshot of the topology. Any thread may read one.
#pragma once

#include <cstdint>
#include <cstring>
#include <limits>
#include <memory>
#include <optional>
#include <span>
#include <vector>

#include "common/base/ids.hpp"
#include "core/routing/edge_costs.hpp"
#include "core/routing/edge_labels.hpp"

namespace plantain {

// A link that should be avoided stays usable as a last resort: it carries a penalty that exceeds any
// path of kMaxHops links of the class before it. Degrees of loss share one class, as there are not bits
// enough for a class each, and each has twice the penalty of the last.
inline constexpr Cost kDrainedPenalty = Cost{1} << 33;
inline constexpr Cost kLossyPenalty = Cost{1} << 41;
inline constexpr Cost kSuspectPenalty = Cost{1} << 56;
inline constexpr Cost kUnusable = std::numeric_limits<Cost>::max();

// It is added to any other penalty. It exceeds every clean path, and a drained link exceeds it, so that a
// drain moves traffic to a standby link. There is only this one bit for it: two weigh as much as a drain.
inline constexpr Cost kStandbyPenalty = Cost{1} << 32;
static_assert(kMaxHops * kMaxLinkCost < kStandbyPenalty);

// Only such edges may be part of an explicit path.
constexpr bool is_clean(Cost cost) { return cost < kStandbyPenalty; }
constexpr Cost without_penalty(Cost cost) { return cost % kStandbyPenalty; }
// Of one edge.
constexpr bool has_standby_penalty(Cost cost) { return cost != kUnusable && (cost & kStandbyPenalty) != 0; }

using NodeIndex = std::uint16_t;
inline constexpr EdgeIndex kNoEdge = std::numeric_limits<EdgeIndex>::max();

struct Link {
  Address a;
  Address b;
};

// One direction of a link.
struct Edge {
  NodeIndex from = 0;
  NodeIndex to = 0;
  PortNumber port{};
  EdgeIndex reverse = kNoEdge;
};

// Routers, wiring and labels. A failed link keeps its edges, so the shape changes only when a router or a
// link is first seen or a port is rewired or relabelled. Nodes are in order of id, a node's edges in order of
// port.
class GraphShape {
 public:
  // Every end of `links` is in `routers`, and no port is used twice.
  GraphShape(std::vector<RouterId> routers, std::span<const Link> links, const StatedLabels& labels = {});

  std::size_t node_count() const { return ids_.size(); }
  RouterId id_of(NodeIndex node) const { return ids_[node]; }
  std::optional<NodeIndex> node_of(RouterId id) const;

  const std::vector<Edge>& edges() const { return edges_; }
  EdgeIndex first_edge(NodeIndex node) const { return first_edge_[node]; }
  EdgeIndex end_edge(NodeIndex node) const { return first_edge_[node + 1]; }
  // The router and port by which the edge leaves, and those by which it arrives.
  Address near_end(EdgeIndex edge) const { return {ids_[edges_[edge].from], edges_[edge].port}; }
  Address far_end(EdgeIndex edge) const { return near_end(edges_[edge].reverse); }
  // kNoEdge if there is none.
  EdgeIndex edge_at(Address link) const;
  EdgeIndex edge_at(NodeIndex node, PortNumber port) const;
  // Whether another link joins the same two routers.
  bool has_twin(EdgeIndex edge) const { return has_twin_[edge]; }

  const EdgeLabels& tags() const { return tags_; }
  const EdgeLabels& risk_groups() const { return risk_groups_; }
  const EdgeLabels& stock_routers() const { return stock_routers_; }

 private:
  std::vector<RouterId> ids_;
  std::vector<EdgeIndex> first_edge_;
  std::vector<Edge> edges_;
  std::vector<bool> has_twin_;
  EdgeLabels tags_;
  EdgeLabels risk_groups_;
  EdgeLabels stock_routers_;
};

struct Graph {
  std::shared_ptr<const GraphShape> shape;
  EdgeCosts costs;          // By edge; at least 1. kUnusable unless both ends list the link.
  std::vector<Mode> modes;  // By node.
  // Those of core/wire/features.hpp that every router advertises. Only the latest view keeps them.
  std::uint32_t features = 0;
};

using GraphPtr = std::shared_ptr<const Graph>;

// Comparing the vectors would go byte by byte.
inline bool have_same_modes(const Graph& a, const Graph& b) {
  return a.modes.size() == b.modes.size() &&
         (&a == &b || a.modes.empty() ||
          std::memcmp(a.modes.data(), b.modes.data(), a.modes.size() * sizeof(Mode)) == 0);
}

// In order. The graphs share one shape.
inline std::vector<EdgeIndex> edges_with_other_cost(const Graph& before, const Graph& after) {
  return after.costs.differences_from(before.costs);
}

}  // namespace plantain
