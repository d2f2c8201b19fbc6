// Places a router's large flows by their size (rule B5). Prices move flows blindly, which is sound only for
// small ones. So a large flow is pinned where it is, and moves only for a way on which it will get more.
//
// The placer owns the sampler, the sizes and the ledger. The pins are each egress's SteeredSet's, and where a
// flow is, is always read from the published table.
#pragma once

#include <optional>
#include <random>

#include "core/balance/flood_allowance.hpp"
#include "core/balance/flow_census.hpp"
#include "core/balance/flow_outlook.hpp"
#include "core/balance/steered_set.hpp"
#include "core/balance/token_flows.hpp"

namespace plantain {

// A way to `egress` is wanted that has none of the links with a price here.
struct RoomQuery {
  RouterId egress{};
  std::shared_ptr<const GraphShape> shape;
  EdgePrices lacking;
};

class FlowPlacer {
 public:
  explicit FlowPlacer(RouterId self) : self_(self), random_(raw(self)), tokens_(self) {}

  void hear(RouterId origin, const LoadReport& report) { ledger_.hear(origin, report); }
  void hear(RouterId origin, const MoveNotice& notice, Instant now) {
    if (origin != self_) ledger_.hear(origin, notice, now);
  }
  // Takes the samples if they are due, and returns whether it is time to place.
  bool count(Instant now);
  // `table` was published last. Call it before prices move any bucket. Returns whether a pin has changed.
  bool place(SteeredSets& sets, const PathTable& table, const SteeringContext& context, Instant now);
  void forget();
  // For a flow that none of its ways has room for. The next call returns null.
  std::optional<RoomQuery> take_query() { return std::exchange(query_, std::nullopt); }
  bool has_query() const { return query_.has_value(); }

  const std::shared_ptr<FlowSampler>& sampler() const { return sampler_; }
  const MoveNotice& notice() const { return notice_; }
  Instant next_wake() const;

 private:
  // What is remembered of a large flow.
  struct Habit {
    double least_large = 0;  // The size that made it so.
    Instant large_at;
    Instant content_at;  // When it was last not losing.
    Instant losing_at = Instant::min();
    Instant moves_at = kNever;  // If it still wants to by then.
    Instant next_trial = Instant::min();
    int trials = 0;
    Instant next_search = Instant::min();
    int searches = 0;
    Instant moved_at = Instant::min();
    int moves_in_a_row = 0;
    double size_before_guess = 0;  // If it last left the default route for links of unknown rate.
    Instant no_guess_until = Instant::min();
  };
  struct Flow : SizedFlow {
    SteeredSet* set;
    SteeredSet::Indexes ways;  // Those that it may take.
    std::uint8_t home;         // The default route.
    std::uint8_t way;

    EdgeSpan path() const { return set->edges(way); }
  };
  struct Move {
    enum Reason : std::uint8_t { kRoom, kTrial, kShorter };

    std::uint8_t way;
    Reason reason;
    Flow* partner = nullptr;  // It takes this flow's way in exchange.
  };

  std::vector<Flow> large_flows(SteeredSets& sets, const PathTable& table, const SteeringContext& context,
                                Instant now);
  std::optional<Move> move_for(Flow& flow, const FlowOutlook& outlook, std::span<Flow> flows, Instant now);
  std::optional<Move> move_to_room(const Flow& flow, const FlowOutlook& outlook, Instant now);
  double guess_room(const Flow& flow, const FlowOutlook& outlook, Instant now) const;
  std::optional<Move> exchange(const Flow& flow, std::span<Flow> flows, bool is_losing);
  std::optional<Move> trial(const Flow& flow, const FlowOutlook& outlook, Instant now);
  bool is_due(const Flow& flow, const FlowOutlook& outlook, Move::Reason reason, Instant now);
  void ask_for_way(const Flow& flow, const FlowOutlook& outlook, const SteeringContext& context, Instant now);
  void carry_out(Flow& flow, std::uint8_t way, Instant now);
  double chance() { return std::uniform_real_distribution<double>()(random_); }

  RouterId self_;
  std::minstd_rand random_;
  std::shared_ptr<FlowSampler> sampler_ = std::make_shared<FlowSampler>();
  Instant counted_at_{};
  FlowSampler::Batch samples_;  // Of the last count, until flows are placed.
  TokenFlows tokens_;
  FlowCensus census_;
  std::vector<SizedFlow> largest_;
  LinkLedger ledger_;
  absl::btree_map<FlowKey, Habit> habits_;
  Instant next_move_ = kNever;
  std::optional<RoomQuery> query_;
  MoveNotice notice_;
  FloodAllowance allowance_;
};

}  // namespace plantain
