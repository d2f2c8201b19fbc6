// What the map says of the links that one direction's traffic can affect (rule B7). Answers are kept until
// costs change.
#pragma once

#include <absl/container/btree_map.h>

#include <optional>
#include <span>

#include "core/balance/displaced_routes.hpp"
#include "core/linkstate/link_advice.hpp"

namespace plantain {

constexpr bool is_costed_out(Cost cost) {
  return cost < kSuspectPenalty && (cost >= kLossyPenalty || without_penalty(cost) == kDearerCost);
}

struct LinkOnMap {
  Address link;
  Address far_end;
  Cost cost = 0;  // As configured.
  const Graph& graph;
  const OwnerSets& owner_sets;
  bool knows_all_owners = false;

  EdgeIndex edge() const { return graph.shape->edge_at(link); }
  bool is_out(Address other) const {
    const EdgeIndex its_edge = graph.shape->edge_at(other);
    return its_edge != kNoEdge && is_costed_out(graph.costs[its_edge]);
  }
};

class LinkKin {
 public:
  // `left` are the links that have just been costed out.
  void note_new_costs(std::span<const Address> left, Instant now);
  // After each reading. `overflow_began` is kNever unless it is in use and overflows.
  void follow_bequest(const LinkOnMap& map, Instant overflow_began, Instant now);

  // Whether `other` can have got its traffic, or with `both_ways` that of the other direction.
  bool is_heir(const LinkOnMap& map, Address other, bool both_ways);
  bool is_in_series(const LinkOnMap& map, Address other);
  bool may_have_alternate_path(const LinkOnMap& map, Instant now);
  // An upgraded router stands where its way round forks, and may relieve it by prices.
  bool is_steered(const LinkOnMap& map);
  // It has overflowed with the traffic of a link that is still out, and has a way round of its own.
  bool has_bequest() const { return bequeather_.has_value(); }
  bool may_get_bequest() const { return !just_left_.empty(); }

 private:
  absl::btree_map<std::pair<Address, bool>, bool> heirs_;
  absl::btree_map<Address, bool> in_series_;
  std::optional<bool> is_steered_;
  Instant lacks_way_until_{};
  absl::btree_map<Address, Instant> just_left_;
  std::optional<Address> bequeather_;
};

}  // namespace plantain
