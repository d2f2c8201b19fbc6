#include "core/balance/flow_placer.hpp"

#include <absl/algorithm/container.h>

#include "common/base/invariant.hpp"
#include "core/balance/link_pricer.hpp"
#include "core/balance/price_scale.hpp"
#include "core/forward/stamping.hpp"

namespace plantain {
namespace {

// For each count. Even at rest, a flow that can fill a link by itself must be known before the link has a
// price.
constexpr std::size_t kSamplesWhileBusy = 1024;
constexpr std::size_t kSamplesAtRest = kSamplesWhileBusy / 32;
// A flow is large above this share of the slowest link on its ways.
constexpr double kLargeShare = 0.05;
// A flow's moves, trials and searches each double the wait for the next, this many times.
constexpr int kMostDoublings = 7;

}  // namespace

bool FlowPlacer::count(Instant now) {
  if (now < counted_at_ + kShortestReadingInterval) return now >= next_move_;
  const std::size_t wanted = ledger_.has_busy_link() || !habits_.empty() ? kSamplesWhileBusy : kSamplesAtRest;
  samples_ = sampler_->take(wanted);
  census_.count(samples_, now - std::exchange(counted_at_, now));
  largest_ = census_.largest();
  return true;
}

void FlowPlacer::forget() {
  habits_.clear();
  samples_ = {};
  tokens_.forget();
  next_move_ = kNever;
  query_.reset();
}

Instant FlowPlacer::next_wake() const {
  return habits_.empty() ? kNever : std::min(counted_at_ + LinkPricer::kInterval, next_move_);
}

std::vector<FlowPlacer::Flow> FlowPlacer::large_flows(SteeredSets& sets, const PathTable& table,
                                                      const SteeringContext& context, Instant now) {
  const GraphShape& shape = *context.views[kLatest]->shape;
  std::vector<Flow> flows;
  for (const SizedFlow& sized : largest_) {
    const auto entry = sets.find(sized.key.egress);
    if (entry == sets.end()) continue;
    Flow flow{sized, &entry->second, entry->second.ways(context), 0, 0};
    if (flow.ways.empty()) continue;
    flow.way = flow.home = flow.ways[0];
    const TrailView trail = flow.trail.view();
    if (const auto slot = path_for(flow.key.hash, trail, self_, flow.key.egress, table))
      flow.way = flow.set->way_with(table.group(flow.key.egress)->id(*slot));
    const auto is_barred = [&](std::uint8_t way) {
      return std::ranges::any_of(flow.set->edges(way),
                                 [&](EdgeIndex edge) { return trail.contains(shape.near_end(edge).router); });
    };
    flow.ways.erase(std::remove_if(flow.ways.begin(), flow.ways.end(), is_barred), flow.ways.end());
    if (!absl::c_linear_search(flow.ways, flow.way)) continue;
    for (const std::uint8_t way : flow.ways) {
      for (const EdgeIndex edge : flow.set->edges(way)) {
        const double rate = ledger_.told(shape.near_end(edge)).rate;
        if (rate > 0 && flow.size > kLargeShare * rate)
          habits_.try_emplace(flow.key, Habit{.content_at = now}).first->second.least_large =
              kLargeShare * rate;
      }
    }
    const auto habit = habits_.find(flow.key);
    if (habit == habits_.end()) continue;
    // A link's learnt rate is forgotten, but the flow is no smaller for that.
    if (2 * flow.size > habit->second.least_large) habit->second.large_at = now;
    flows.push_back(std::move(flow));
  }
  return flows;
}

// A link of unknown rate is taken to be like the bottleneck, so a flow that has its link to itself stays,
// unless it goes on sending more than that carries.
double FlowPlacer::guess_room(const Flow& flow, const FlowOutlook& outlook, Instant now) const {
  const Habit& habit = habits_.at(flow.key);
  if (now < habit.no_guess_until) return 0;
  return now > habit.content_at + 2 * kTimeToReport ? kUnlimited : outlook.bottleneck().rate();
}

// Sources that choose at one time should not all choose alike.
std::optional<FlowPlacer::Move> FlowPlacer::move_to_room(const Flow& flow, const FlowOutlook& outlook,
                                                         Instant now) {
  std::optional<Move> best;
  double most = 0;
  for (const std::uint8_t way : flow.ways) {
    const double room =
        outlook.room_on(flow.set->edges(way), way == flow.home ? kUnlimited : guess_room(flow, outlook, now));
    if (way == flow.way || !outlook.is_gain(room)) continue;
    const double appeal = room * (1 + chance() * LinkPrice::kCoarseness);
    if (appeal > most) best = {way, Move::kRoom};
    most = std::max(most, appeal);
  }
  return best;
}

// With a smaller flow, if both then fit, and their fuller way is clearly emptier than the flow's is now.
std::optional<FlowPlacer::Move> FlowPlacer::exchange(const Flow& flow, std::span<Flow> flows,
                                                     bool is_losing) {
  // TCP keeps any link full, and must not be sent on a guess.
  const auto is_doubtful = [&](EdgeIndex edge) {
    return !is_losing && ledger_[edge].rate() == 0 && !absl::c_linear_search(flow.path(), edge);
  };
  std::optional<Move> best;
  double least = std::min(fullness_of(flow.path(), ledger_) - kLoadBand, 1.0);
  for (Flow& other : flows) {
    if (other.set != flow.set || other.size >= flow.size || other.way == flow.way ||
        !absl::c_linear_search(flow.ways, other.way) || !absl::c_linear_search(other.ways, flow.way) ||
        !flow.set->may_pin(own_draw(other.key.hash, self_)) || std::ranges::any_of(other.path(), is_doubtful))
      continue;
    ledger_.shift(flow.path(), other.path(), flow.size - other.size);
    const double fullness = std::max(fullness_of(flow.path(), ledger_), fullness_of(other.path(), ledger_));
    ledger_.shift(other.path(), flow.path(), flow.size - other.size);
    if (fullness < least) best = {other.way, Move::kRoom, &other};
    least = std::min(least, fullness);
  }
  return best;
}

// A way with no room may still give more: TCP shares it, and small flows and other sources' make way. A flow
// that only wants more may try the default route, where it belongs. One that loses packets though prices have
// done their best may try any way that could hold it.
std::optional<FlowPlacer::Move> FlowPlacer::trial(const Flow& flow, const FlowOutlook& outlook, Instant now) {
  const Habit& habit = habits_.at(flow.key);
  const LinkPrice& bottleneck = outlook.bottleneck().told;
  if (now < habit.next_trial) return std::nullopt;
  if (outlook.is_losing() ? bottleneck.price() < kPriceWhenFull
                          : !bottleneck.is_full || now < habit.losing_at + kRefusalMemory + kTimeToReport)
    return std::nullopt;
  SteeredSet::Indexes hopeful;
  for (const std::uint8_t way : flow.ways) {
    const double hope = outlook.hope_on(flow.set->edges(way), way == flow.home);
    if (way != flow.way && outlook.is_gain(hope) &&
        (way == flow.home || (outlook.is_losing() && hope > flow.size)))
      hopeful.push_back(way);
  }
  if (hopeful.empty()) return std::nullopt;
  return Move{hopeful[random_() % hopeful.size()], Move::kTrial};
}

std::optional<FlowPlacer::Move> FlowPlacer::move_for(Flow& flow, const FlowOutlook& outlook,
                                                     std::span<Flow> flows, Instant now) {
  // TCP shows within a few round trips that a guess was wrong, long before the link has learnt its rate.
  Habit& habit = habits_.at(flow.key);
  if (now < habit.moved_at + kRefusalMemory && 2 * flow.size < habit.size_before_guess &&
      flow.ways[0] == flow.home && flow.way != flow.home) {
    habit.no_guess_until = now + kTimeToReport * (1 << kMostDoublings);
    return Move{flow.home, Move::kRoom};
  }
  if (outlook.is_held_back()) {
    std::optional<Move> move = move_to_room(flow, outlook, now);
    if (!move && (outlook.is_losing() || outlook.bottleneck().told.is_full))
      move = exchange(flow, flows, outlook.is_losing());
    return move ? move : trial(flow, outlook, now);
  }
  if (!flow.set->is_detour(flow.way) || flow.ways[0] != flow.home) return std::nullopt;
  const double room = outlook.room_on(flow.set->edges(flow.home), 0);
  if (room * load_aimed_at(0) < flow.size * (1 + LinkPrice::kCoarseness)) return std::nullopt;
  return Move{flow.home, Move::kShorter};
}

// Other sources may be about to make the same move. Each waits a random time, so that the first one's notice
// is heard: the longer, the more often the flow has just moved, and very long where nothing is amiss.
bool FlowPlacer::is_due(const Flow& flow, const FlowOutlook& outlook, Move::Reason reason, Instant now) {
  Habit& habit = habits_.at(flow.key);
  const bool is_alone = outlook.bottleneck().rest < flow.size / 2;
  const int doublings = now < habit.moved_at + 2 * kTimeToReport ? habit.moves_in_a_row : 0;
  const Duration longest = reason == Move::kShorter ? kTimeToReport * (1 << kMostDoublings)
                           : is_alone               ? 0s
                                                    : kTimeToReport / 2 * (1 << doublings);
  if (habit.moves_at > now + longest)
    habit.moves_at = now + std::chrono::duration_cast<Duration>(chance() * longest);
  if (habit.moves_at > now) next_move_ = std::min(next_move_, habit.moves_at);
  return habit.moves_at <= now;
}

// Prices find the cheapest alternate paths, which may all be too thin.
void FlowPlacer::ask_for_way(const Flow& flow, const FlowOutlook& outlook, const SteeringContext& context,
                             Instant now) {
  Habit& habit = habits_.at(flow.key);
  if (query_ || now < habit.next_search) return;
  habit.next_search = now + kTimeToReport * (1 << habit.searches);
  habit.searches = std::min(habit.searches + 1, kMostDoublings);
  const auto& shape = context.views[kLatest]->shape;
  const double guess = guess_room(flow, outlook, now);
  query_ = {flow.key.egress, shape, EdgePrices(shape->edges().size())};
  for (EdgeIndex edge = 0; edge < query_->lacking.size(); ++edge) {
    if (!outlook.is_gain(outlook.room_on({&edge, 1}, guess)) ||
        flow.trail.view().contains(shape->near_end(edge).router))
      query_->lacking[edge] = kHighestPrice;
  }
}

void FlowPlacer::carry_out(Flow& flow, std::uint8_t way, Instant now) {
  PLANTAIN_INVARIANT(way != flow.way && absl::c_linear_search(flow.ways, way));
  ledger_.move(flow.path(), flow.set->edges(way), flow.size, now);
  flow.way = way;
  flow.set->pin(own_draw(flow.key.hash, self_), flow.trail.view().hops() != 0, way);
  Habit& habit = habits_.at(flow.key);
  habit.moves_at = kNever;
  const bool is_again = now < std::exchange(habit.moved_at, now) + 2 * kTimeToReport;
  habit.moves_in_a_row = is_again ? std::min(habit.moves_in_a_row + 1, kMostDoublings) : 0;
  habit.searches = 0;
  habit.size_before_guess = 0;
  habit.content_at = now;
  habit.next_trial = now + kTimeToReport * (1 << habit.trials);
}

bool FlowPlacer::place(SteeredSets& sets, const PathTable& table, const SteeringContext& context,
                       Instant now) {
  next_move_ = kNever;
  const auto rate_of = [&](EdgeSpan path) {
    double least = kUnlimited;
    for (const EdgeIndex edge : path) {
      if (const double rate = ledger_.told(context.views[kLatest]->shape->near_end(edge)).rate; rate > 0)
        least = std::min(least, rate);
    }
    return least;
  };
  bool changed = tokens_.count(std::exchange(samples_, {}), sets, table, rate_of, now);
  if (largest_.empty() && habits_.empty()) return changed;
  std::vector<Flow> flows = large_flows(sets, table, context, now);
  absl::erase_if(habits_, [&](const auto& entry) {
    if (now < entry.second.large_at + kRefusalMemory) return false;
    if (const auto set = sets.find(entry.first.egress); set != sets.end())
      changed |= set->second.unpin(own_draw(entry.first.hash, self_));
    return true;
  });
  std::erase_if(flows, [this](const Flow& flow) { return !habits_.contains(flow.key); });

  std::vector<LinkLedger::OwnFlow> own;
  own.reserve(flows.size());
  for (const Flow& flow : flows) own.push_back({flow.path(), flow.size});
  ledger_.open(context.views[kLatest]->shape, own, now);
  for (Flow& flow : flows) {
    const std::uint64_t draw = own_draw(flow.key.hash, self_);
    if (!flow.set->may_pin(draw)) {
      changed |= flow.set->unpin(draw);
      continue;
    }
    if (!flow.set->is_pinned(draw)) {
      flow.set->pin(draw, flow.trail.view().hops() != 0, flow.way);
      changed = true;
    }
    const FlowOutlook outlook(ledger_, flow.path(), flow.size);
    Habit& habit = habits_.at(flow.key);
    (outlook.is_losing() ? habit.losing_at : habit.content_at) = now;
    const std::optional<Move> move = move_for(flow, outlook, flows, now);
    if (!move) habit.moves_at = kNever;
    if (!move && outlook.is_held_back()) ask_for_way(flow, outlook, context, now);
    if (!move || !is_due(flow, outlook, move->reason, now)) continue;
    if (move->reason == Move::kTrial) habit.trials = std::min(habit.trials + 1, kMostDoublings);
    const bool is_guess =
        flow.way == flow.home && !outlook.is_gain(outlook.room_on(flow.set->edges(move->way), 0));
    if (move->partner != nullptr) carry_out(*move->partner, flow.way, now);
    carry_out(flow, move->way, now);
    if (is_guess && move->reason == Move::kRoom && move->partner == nullptr)
      habit.size_before_guess = flow.size;
    changed = true;
  }
  if (auto changes = ledger_.changes(); !changes.empty() && allowance_.spend(now))
    notice_ = {static_cast<std::uint8_t>(notice_.number + 1), std::move(changes)};
  return changed;
}

}  // namespace plantain
