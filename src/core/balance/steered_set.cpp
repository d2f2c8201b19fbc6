#include "core/balance/steered_set.hpp"

#include <absl/algorithm/container.h>

#include <algorithm>
#include <cmath>
#include <limits>

#include "core/balance/bundle_prices.hpp"
#include "core/balance/price_scale.hpp"
#include "core/paths/shared_risk.hpp"
#include "core/routing/bundle.hpp"

namespace plantain {
namespace {

// In units of price. A path that is barely better would take flows from its equals for nothing.
constexpr double kWorthHaving = 0.05;
constexpr double kRiseWorthSearching = 0.2;
// Where there are more paths than places, two that are about as good must not take turns.
constexpr double kNewcomersWeight = 0.3;
// Of 64 flows, the other 48 then miss one of its paths once in a million times (promise 4).
constexpr int kMostTakenFromPair = kPairBuckets;
// With less, 300 flows all miss a path more than once in a million times.
constexpr double kThinShare = 0.05;
// Such a detour takes little until the other ways have had to raise their prices.
constexpr double kLengthByShrunkenLink = kPriceToUseShrunkenLink + 1;
constexpr double kNoWay = std::numeric_limits<double>::infinity();

// Cost and price together, in units of price.
double burden(EdgeSpan path, Cost cost, const SteeringContext& context) {
  if (path.empty() || cost == kUnusable) return kNoWay;
  return price_of(*context.prices, path) + static_cast<double>(cost) / context.cost_per_price;
}

std::size_t most_carriers(const SteeringContext& context) {
  return std::clamp<std::size_t>(context.settings.max_paths, 2, kMaxPaths);
}

}  // namespace

std::size_t SteeredSet::hold(const EdgePath& path, SteeringContext& context) {
  const auto known = std::ranges::find(held_, path, &Candidate::edges);
  if (known != held_.end()) return known - held_.begin();
  if (held_.size() == kMostOffers) drop_worst(context);
  Candidate added;
  added.edges = path;
  added.split_and_encode(context);
  added.cost = clean_cost(*context.views[kLatest], path);
  held_.push_back(std::move(added));
  find_partners(held_.size() - 1, *context.views[kLatest]->shape);
  is_edited_ = true;
  return held_.size() - 1;
}

// Among the earlier candidates.
void SteeredSet::find_partners(std::size_t index, const GraphShape& shape) {
  Candidate& path = held_[index];
  path.disjoint_from = 0;
  for (std::size_t other = 0; other < index; ++other) {
    if (share_link(shape, path.edges, held_[other].edges) ||
        shared_risks(shape, path.edges, held_[other].edges).size() > planned_risks_)
      continue;
    path.disjoint_from |= 1U << other;
    held_[other].disjoint_from |= 1U << index;
  }
}

void SteeredSet::drop_worst(SteeringContext& context) {
  const auto worst = std::ranges::max_element(held_, {}, [&](const Candidate& path) {
    const bool is_usual = path.planned_share > 0 || path.was_default;
    return std::tuple(!is_usual, !has_pin_on(&path - held_.data()), burden(path.edges, path.cost, context));
  });
  const std::size_t index = worst - held_.begin();
  worst->release(context.stretches);
  held_.erase(worst);
  const unsigned earlier = (1U << index) - 1;
  for (Candidate& path : held_)
    path.disjoint_from = (path.disjoint_from & earlier) | (path.disjoint_from >> 1U & ~earlier);
  for (std::uint8_t& path : planned_buckets_) path -= path != kNoPath && path > index ? 1 : 0;
  absl::erase_if(pins_, [&](const auto& pin) { return pin.second.way == index; });
  for (auto& [draw, pin] : pins_) pin.way -= pin.way > index ? 1 : 0;
  own_.remove_path(index);
  transit_.remove_path(index);
}

void SteeredSet::clear(StretchBook& stretches) {
  for (const Candidate& path : std::exchange(held_, {})) path.release(stretches);
}

void SteeredSet::follow_plan(const PathGroup* planned, SteeringContext& context) {
  is_edited_ = true;
  planned_buckets_.fill(kNoPath);
  for (Candidate& path : held_) path.planned_share = path.in_planned_pair = false;
  if (planned == nullptr) return;
  status_ = planned->status();
  const std::vector<PathInfo> paths = planned->paths_without_hops();
  for (std::size_t slot = 0; slot < paths.size(); ++slot) {
    const std::size_t index =
        hold(edges_of(paths[slot].id, *context.views[kLatest]->shape, context.source), context);
    held_[index].planned_share = paths[slot].share;
    held_[index].in_planned_pair = paths[slot].in_pair;
    for (std::size_t bucket = 0; bucket < kFlowBuckets; ++bucket) {
      if (planned->planned_buckets()[bucket] == slot) planned_buckets_[bucket] = index;
    }
  }
  const GraphShape& shape = *context.views[kLatest]->shape;
  const auto one = std::ranges::find(held_, true, &Candidate::in_planned_pair);
  const auto other = std::ranges::find(held_.rbegin(), held_.rend(), true, &Candidate::in_planned_pair);
  const std::size_t risks = one != held_.end() ? shared_risks(shape, one->edges, other->edges).size() : 0;
  if (std::exchange(planned_risks_, risks) == risks) return;
  for (std::size_t index = 0; index < held_.size(); ++index) find_partners(index, shape);
}

void SteeredSet::consider(const Detours& found, SteeringContext& context) {
  const std::size_t route = hold(found.default_route, context);
  is_edited_ |= !held_[route].was_default;
  wants_search_ |= !held_[route].was_default && found.best.empty();
  for (std::size_t index = 0; index < held_.size(); ++index) held_[index].was_default = index == route;
  if (found.best.empty()) return;

  const Burdens held = burdens(context);
  const auto burden_of = [&](const EdgePath& path) {
    return burden(path, clean_cost(*context.views[kLatest], path), context);
  };
  const bool has_better_pair =
      burden_of(found.best) + burden_of(found.partner) + kWorthHaving < held.best_pair;
  if (has_better_pair) hold(found.partner, context);
  if (has_better_pair || burden_of(found.best) + kWorthHaving < held.best_path) hold(found.best, context);
  const auto serves_as_well = [&](const Candidate& path) {
    return path.edges[0] != found.best[0] &&
           burden(path.edges, path.cost, context) < burden_of(found.other_exit) + kWorthHaving;
  };
  if (!found.other_exit.empty() && std::ranges::none_of(held_, serves_as_well))
    hold(found.other_exit, context);
  if (!found.by_shrunken_link.empty()) hold(found.by_shrunken_link, context);
  least_burdens_ = {};
  is_edited_ = true;
}

void SteeredSet::inherit(const SteeredSet& old, const Renumbering& renumber, SteeringContext& context) {
  for (const Candidate& path : old.held_) {
    if (!renumber.keeps(path.edges)) continue;
    EdgePath edges = path.edges;
    renumber.apply(edges);
    const std::size_t index = hold(edges, context);
    held_[index].was_default = path.was_default;
    for (const auto& [draw, old_pin] : old.pins_) {
      if (&old.held_[old_pin.way] == &path) pin(draw, old_pin.is_transit, index);
    }
  }
}

// A link that is still too full raises its price, and that starts a search. But a full one may have no higher
// to go.
void SteeredSet::note_good_news() {
  wants_search_ |=
      std::ranges::any_of(held_, [](const Candidate& path) { return path.price >= kPriceWhenFull; });
}

bool SteeredSet::has_priced_path() const {
  return std::ranges::any_of(held_, [](const Candidate& path) { return path.price > 0; });
}

SteeredSet::Burdens SteeredSet::burdens(const SteeringContext& context) const {
  Burdens best;
  Shares each;
  for (const Candidate& path : held_) {
    const double own = burden(path.edges, path.cost, context);
    best.best_path = std::min(best.best_path, own);
    for (std::size_t other = 0; other < each.size() && status_ == PairStatus::kFound; ++other) {
      if ((path.disjoint_from >> other & 1U) != 0)
        best.best_pair = std::min(best.best_pair, own + each[other]);
    }
    each.push_back(own);
  }
  return best;
}

void SteeredSet::note_burdens(const SteeringContext& context) {
  const Burdens now = burdens(context);
  for (const auto part : {&Burdens::best_path, &Burdens::best_pair}) {
    wants_search_ |= now.*part > least_burdens_.*part + kRiseWorthSearching;
    least_burdens_.*part = std::min(least_burdens_.*part, now.*part);
  }
}

bool SteeredSet::recheck(const SteeringContext& context) {
  bool changed = false;
  for (Candidate& path : held_) {
    Cost cost = path.carriable_cost(kLatest, context);
    if (context.views[kSettled] != context.views[kLatest] &&
        path.carriable_cost(kSettled, context) == kUnusable)
      cost = kUnusable;
    wants_search_ |= path.was_default && cost > path.cost;
    changed |= std::exchange(path.cost, cost) != cost;
  }
  is_edited_ |= changed;
  return changed;
}

SteeredSet::Indexes SteeredSet::usable() const {
  Indexes indexes;
  for (std::size_t index = 0; index < held_.size(); ++index) {
    if (held_[index].cost != kUnusable) indexes.push_back(index);
  }
  return indexes;
}

// It stands for the default route, which may have changed since the last search.
SteeredSet::Indexes::const_iterator SteeredSet::shortest(const Indexes& indexes) const {
  return std::ranges::min_element(indexes, {}, [this](std::uint8_t index) {
    return std::pair(held_[index].cost, !held_[index].was_default);
  });
}

bool SteeredSet::would_meet_price(const Indexes& usable) const {
  if (!usable.empty() && held_[*shortest(usable)].price > 0) return true;
  return std::ranges::any_of(held_, [](const Candidate& path) {
    return path.price > 0 && (path.planned_share > 0 || path.was_default);
  });
}

SteeredSet::Division SteeredSet::divide(Indexes carriers, const SteeringContext& context) const {
  std::swap(carriers.front(), carriers[shortest(carriers) - carriers.cbegin()]);
  absl::InlinedVector<Offer, kMostOffers> offers;
  for (const std::uint8_t index : carriers) {
    const Candidate& path = held_[index];
    Offer offer{.price = path.price,
                .dearest_link = dearest_price(*context.prices, path.edges),
                .length = static_cast<double>(path.cost - held_[carriers[0]].cost) / context.cost_per_price,
                .planned_share = path.planned_share,
                .in_planned_pair = path.in_planned_pair};
    if (crosses_shrunken_link(*context.views[kLatest], path.edges))
      offer.length = std::min(offer.length, kLengthByShrunkenLink);
    const Candidate& first = held_[carriers[0]];
    if (first.was_default)
      offer.members_shared = members_shared(first.edges, path.edges, *context.views[kLatest]);
    for (const EdgeIndex edge : path.edges) {
      const double price = (*context.prices)[edge];
      for (std::size_t other = 0; other < carriers.size() && price > 0; ++other)
        offer.common_price[other] += absl::c_linear_search(held_[carriers[other]].edges, edge) ? price : 0;
    }
    for (std::size_t other = 0; other < carriers.size() && path.was_default; ++other) {
      offer.common_price[other] += price_on_other_members(path.edges, held_[carriers[other]].edges,
                                                          *context.views[kLatest], *context.prices);
    }
    for (std::size_t other = 0; other < carriers.size(); ++other)
      offer.disjoint_from |= (path.disjoint_from >> carriers[other] & 1U) << other;
    offers.push_back(offer);
  }
  return {std::move(carriers), own_shares(offers), transit_shares(offers)};
}

// Leaves out those that would carry least, and last of all the default route. The planned pair stays, and so
// do pinned flows' paths.
SteeredSet::Division SteeredSet::divide_among_few(Indexes carriers, const SteeringContext& context) const {
  Division division = divide(std::move(carriers), context);
  const std::size_t most = most_carriers(context);
  if (division.carriers.size() <= most) return division;
  absl::InlinedVector<std::pair<double, std::uint8_t>, kMostOffers> ranked;
  for (std::size_t place = 0; place < division.carriers.size(); ++place) {
    const std::uint8_t index = division.carriers[place];
    const double standing = held_[index].in_planned_pair ? 12 : place == 0 ? 8 : has_pin_on(index) ? 4 : 0;
    ranked.emplace_back(-standing - (division.own[place] + division.transit[place]) *
                                        (held_[index].is_carrier ? 1 : kNewcomersWeight),
                        index);
  }
  std::ranges::sort(ranked);
  Indexes kept;
  for (std::size_t place = 0; place < most; ++place) kept.push_back(ranked[place].second);
  return divide(std::move(kept), context);
}

SteeredSet::Indexes SteeredSet::ways(const SteeringContext& context) const {
  Indexes all = usable();
  if (all.empty()) return all;
  std::swap(all.front(), all[shortest(all) - all.cbegin()]);
  Indexes taken;
  std::ranges::copy_if(all, std::back_inserter(taken), [&](std::uint8_t way) {
    return way == all.front() || held_[way].in_planned_pair || has_pin_on(way);
  });
  return taken.size() < most_carriers(context) ? all : taken;
}

std::uint8_t SteeredSet::way_with(ByteView path_id) const {
  const auto found = std::ranges::find_if(
      held_, [&](const Candidate& path) { return std::ranges::equal(path.id, path_id); });
  return found != held_.end() ? found - held_.begin() : kNoPath;
}

bool SteeredSet::is_detour(std::uint8_t way) const {
  return held_[way].planned_share == 0 && held_[way].cost > held_[*shortest(usable())].cost;
}

void SteeredSet::pin(std::uint64_t draw, bool is_transit, std::uint8_t way) {
  pins_[draw] = {way, is_transit};
  is_edited_ = true;
}

bool SteeredSet::unpin(std::uint64_t draw) {
  const bool was_pinned = pins_.erase(draw) != 0;
  is_edited_ |= was_pinned;
  return was_pinned;
}

// kNoPath for the default route.
std::uint8_t SteeredSet::planned_way(std::uint64_t draw, const Pin& pin) const {
  const std::size_t bucket = FlowSteering::bucket_of(draw) / (FlowSteering::kBuckets / kFlowBuckets);
  return pin.is_transit ? kNoPath : planned_buckets_[bucket];
}

bool SteeredSet::thins_pair(std::uint64_t draw, const Pin& pin) const {
  const std::uint8_t planned = planned_way(draw, pin);
  return planned != kNoPath && planned != pin.way && held_[planned].in_planned_pair;
}

bool SteeredSet::may_pin(std::uint64_t draw) const {
  const auto others_that_thin = std::ranges::count_if(
      pins_, [&](const auto& pin) { return pin.first != draw && thins_pair(pin.first, pin.second); });
  const auto own = pins_.find(draw);
  return others_that_thin < kMostTakenFromPair || (own != pins_.end() && thins_pair(draw, own->second));
}

SteeredSet::Indexes SteeredSet::thin_ways() const {
  Indexes ways;
  for (std::size_t index = 0; index < held_.size(); ++index) {
    if (held_[index].is_thin) ways.push_back(index);
  }
  return ways;
}

bool SteeredSet::give_token(std::uint8_t way, std::optional<std::uint64_t> draw) {
  const bool is_new = std::exchange(held_[way].token, draw) != draw;
  is_edited_ |= is_new;
  return is_new;
}

bool SteeredSet::sift(std::uint8_t way, double kept) {
  // Each change moves flows.
  if (std::abs(kept - held_[way].kept) < kept / 10) return false;
  held_[way].kept = kept;
  return is_edited_ = true;
}

// Of the two disjoint paths that are likeliest both to have flows.
void SteeredSet::mark_thin_ways(const Division& division) {
  std::array<std::size_t, 2> pair{};
  double most = 0;
  for (std::size_t one = 0; one < division.carriers.size() && status_ == PairStatus::kFound; ++one) {
    for (std::size_t other = 0; other < one; ++other) {
      const double least = std::min(division.own[one], division.own[other]);
      if ((held_[division.carriers[one]].disjoint_from >> division.carriers[other] & 1U) == 0 ||
          least <= most)
        continue;
      most = least;
      pair = {one, other};
    }
  }
  for (Candidate& path : held_) path.is_thin = false;
  for (const std::size_t place : pair) {
    if (most > 0) held_[division.carriers[place]].is_thin = division.own[place] < kThinShare;
  }
  for (Candidate& path : held_) {
    if (path.is_thin) continue;
    path.token.reset();
    path.kept = 1;
  }
}

bool SteeredSet::has_pin_on(std::size_t way) const {
  return std::ranges::any_of(pins_, [&](const auto& pin) { return pin.second.way == way; });
}

bool SteeredSet::keeps_flow_off_plan() const {
  return std::ranges::any_of(pins_, [&](const auto& pin) {
    const std::uint8_t planned = planned_way(pin.first, pin.second);
    return planned != kNoPath ? pin.second.way != planned : !held_[pin.second.way].was_default;
  });
}

bool SteeredSet::share(const SteeringContext& context) {
  bool is_news = std::exchange(is_edited_, false);
  for (Candidate& path : held_) {
    const double price = price_of(*context.prices, path.edges);
    wants_search_ |= path.was_default && path.price < kPriceWhenFull && price >= kPriceWhenFull;
    is_news |= std::exchange(path.price, price) != price;
  }
  if (!is_news) return false;
  note_burdens(context);
  const Indexes carriers = usable();
  wants_search_ |= !std::exchange(meets_price_, would_meet_price(carriers));
  const bool has_pins = keeps_flow_off_plan();
  if ((!meets_price_ && !has_pins) || carriers.size() < 2) {
    mark_thin_ways({});
    return std::exchange(group_, nullptr) != nullptr;
  }

  const Division division = divide_among_few(carriers, context);
  mark_thin_ways(division);
  for (std::size_t index = 0; index < held_.size(); ++index)
    held_[index].is_carrier = absl::c_linear_search(division.carriers, index);
  const auto deal = [&](BucketDealer& dealer, const Shares& shares, const FlowSteering::Buckets& home) {
    Shares by_index(held_.size());
    for (std::size_t place = 0; place < shares.size(); ++place)
      by_index[division.carriers[place]] = shares[place];
    if (!group_) dealer.start_from(home);
    dealer.deal(by_index, home);
  };
  FlowSteering::Buckets home;
  home.fill(division.carriers[0]);
  deal(transit_, division.transit, home);
  for (std::size_t bucket = 0; bucket < home.size() && planned_buckets_[0] != kNoPath; ++bucket)
    home[bucket] = planned_buckets_[bucket / (FlowSteering::kBuckets / kFlowBuckets)];
  deal(own_, division.own, home);

  const bool moves_nothing = planned_buckets_[0] == kNoPath && division.transit[0] == 1 && !has_pins;
  const bool had_group =
      std::exchange(group_, moves_nothing ? nullptr : make_group(division, *context.views[kLatest])) !=
      nullptr;
  return had_group || group_ != nullptr;
}

std::shared_ptr<const PathGroup> SteeredSet::make_group(const Division& division, const Graph& graph) const {
  FlowSteering steering{.moves_transit = division.transit[0] < 1};
  absl::InlinedVector<PathGroup::Member, kMaxPaths> members;
  std::array<std::uint8_t, kMostOffers> slots{};
  for (std::size_t place = 0; place < division.carriers.size(); ++place) {
    const Candidate& path = held_[division.carriers[place]];
    if (division.own[place] + division.transit[place] == 0 && !has_pin_on(division.carriers[place])) continue;
    slots[division.carriers[place]] = members.size();
    if (path.was_default && narrows_a_bundle(graph, path.edges)) steering.shared_route = members.size();
    steering.prices[members.size()] = static_cast<float>(path.price);
    steering.planned_shares[members.size()] =
        static_cast<float>(planned_buckets_[0] != kNoPath ? path.planned_share : place == 0);
    members.push_back({path.id, path.cost, path.in_planned_pair});
    const PathHops hops = hops_of(graph, path.edges);
    steering.hops.insert(steering.hops.end(), hops.begin(), hops.end());
    steering.first_hop[members.size()] = steering.hops.size();
  }
  for (std::size_t bucket = 0; bucket < FlowSteering::kBuckets; ++bucket) {
    steering.own[bucket] = slots[own_.buckets()[bucket]];
    steering.transit[bucket] = slots[transit_.buckets()[bucket]];
  }
  for (const auto& [draw, pin] : pins_) {
    if (held_[pin.way].is_carrier) steering.pins.add(draw, slots[pin.way], pin.is_transit);
  }
  for (const std::uint8_t way : division.carriers) {
    const std::optional<std::uint64_t>& token = held_[way].token;
    if (token && !is_pinned(*token)) steering.pins.add(*token, slots[way], false);
    if (held_[way].kept == 1) continue;
    const std::uint8_t widest =
        division.carriers[std::ranges::max_element(division.own) - division.own.begin()];
    steering.sieve = {slots[way], slots[widest], static_cast<std::uint16_t>(held_[way].kept * UINT16_MAX)};
  }
  return std::make_shared<const PathGroup>(status_, members, std::move(steering));
}

}  // namespace plantain
