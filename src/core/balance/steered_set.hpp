// The paths to one egress, of which some have a price: the planned ones, the default route and detours. One
// that a change breaks lies dormant, so the shares come back with it.
#pragma once

#include <absl/container/btree_map.h>

#include <limits>
#include <memory>
#include <optional>
#include <vector>

#include "core/balance/bucket_dealer.hpp"
#include "core/balance/detour_search.hpp"
#include "core/paths/held_path.hpp"

namespace plantain {

struct SteeringContext : PathContext {
  NodeIndex source = 0;
  std::shared_ptr<const EdgePrices> prices;
  double cost_per_price = 1;
};

// After follow_plan(), consider(), hold() or inherit(), judge the context's new stretches and call recheck().
class SteeredSet {
 public:
  using Indexes = absl::InlinedVector<std::uint8_t, kMostOffers>;

  explicit SteeredSet(std::uint64_t seed) : own_(seed), transit_(seed >> 16U) {}

  // `planned` is null for a legacy egress.
  void follow_plan(const PathGroup* planned, SteeringContext& context);
  // Takes those that are better than what it has.
  void consider(const Detours& found, SteeringContext& context);
  // Takes it whatever its price, and returns its index.
  std::size_t hold(const EdgePath& path, SteeringContext& context);
  // Takes the paths that `old` held in another shape.
  void inherit(const SteeredSet& old, const Renumbering& renumber, SteeringContext& context);
  // Call it after consider(), whether or not the search found anything.
  void note_search() { wants_search_ = false; }
  // A link has come back, or its cost or price has fallen.
  void note_good_news();
  // Strikes out what is not carriable. Returns whether any path has come, gone or changed its cost.
  bool recheck(const SteeringContext& context);
  // Divides the flows anew, if paths or prices have changed. Returns whether group() has.
  bool share(const SteeringContext& context);
  void clear(StretchBook& stretches);

  // Null while the plan serves as it is.
  const std::shared_ptr<const PathGroup>& group() const { return group_; }
  // If neither, there is nothing worth keeping.
  bool has_priced_path() const;
  bool keeps_flow_off_plan() const;
  // Whether its flows have come to meet a price since the last search, its best paths have become dearer, the
  // default route has changed, or a path is full and there is good news. Any other search would move flows
  // that are well where they are.
  bool wants_search() const { return wants_search_ && meets_price_; }

  // The paths that a large flow may be pinned to, the default route first. They last until the set is edited.
  Indexes ways(const SteeringContext& context) const;
  const EdgePath& edges(std::uint8_t way) const { return held_[way].edges; }
  // kNoPath if none has this ID.
  std::uint8_t way_with(ByteView path_id) const;
  bool is_detour(std::uint8_t way) const;
  // A pin outlasts prices, and lies dormant with its path. Flows are named by own_draw().
  void pin(std::uint64_t draw, bool is_transit, std::uint8_t way);
  // Returns whether it was pinned.
  bool unpin(std::uint64_t draw);
  bool is_pinned(std::uint64_t draw) const { return pins_.contains(draw); }
  // Only so many flows may be taken off a pair's paths that the rest still spread.
  bool may_pin(std::uint64_t draw) const;

  // Those that the pair needs to spread, and that a few hundred flows could all miss.
  Indexes thin_ways() const;
  // That flow takes the way for as long as it is thin, unless it is pinned. Returns whether that is new.
  bool give_token(std::uint8_t way, std::optional<std::uint64_t> draw);
  // Only this part of its buckets' flows takes the way, for as long as it is thin. Returns whether that is
  // new.
  bool sift(std::uint8_t way, double kept);

 private:
  struct Candidate : HeldPath {
    Cost cost = kUnusable;  // Unless it is carriable in both views.
    double price = 0;
    double planned_share = 0;
    bool in_planned_pair = false;
    bool is_carrier = false;
    bool was_default = false;         // At the last search.
    std::uint16_t disjoint_from = 0;  // A bit for each candidate.
    bool is_thin = false;
    std::optional<std::uint64_t> token;
    double kept = 1;
  };
  struct Pin {
    std::uint8_t way;
    bool is_transit;
  };
  struct Division {
    Indexes carriers;  // The default route first.
    Shares own;
    Shares transit;
  };

  // Cost and price together, in units of price.
  struct Burdens {
    double best_path = std::numeric_limits<double>::infinity();
    double best_pair = std::numeric_limits<double>::infinity();
  };

  Burdens burdens(const SteeringContext& context) const;
  void note_burdens(const SteeringContext& context);
  void find_partners(std::size_t index, const GraphShape& shape);
  void drop_worst(SteeringContext& context);
  std::uint8_t planned_way(std::uint64_t draw, const Pin& pin) const;
  bool thins_pair(std::uint64_t draw, const Pin& pin) const;
  bool has_pin_on(std::size_t way) const;
  Indexes usable() const;
  bool would_meet_price(const Indexes& usable) const;
  Indexes::const_iterator shortest(const Indexes& indexes) const;
  Division divide(Indexes carriers, const SteeringContext& context) const;
  Division divide_among_few(Indexes carriers, const SteeringContext& context) const;
  void mark_thin_ways(const Division& division);
  std::shared_ptr<const PathGroup> make_group(const Division& division, const Graph& graph) const;

  std::vector<Candidate> held_;
  PairStatus status_ = PairStatus::kLegacyEgress;
  std::size_t planned_risks_ =
      0;  // The planned pair shares so many risk groups, and no other may share more.
  PathGroup::Buckets planned_buckets_{};      // Indexes into held_, or kNoPath if there is no plan.
  absl::btree_map<std::uint64_t, Pin> pins_;  // By own_draw().
  BucketDealer own_;
  BucketDealer transit_;
  std::shared_ptr<const PathGroup> group_;
  bool is_edited_ = true;
  bool meets_price_ = true;
  Burdens least_burdens_;  // Since the last search.
  bool wants_search_ = true;
};

using SteeredSets = absl::btree_map<RouterId, SteeredSet>;

}  // namespace plantain
