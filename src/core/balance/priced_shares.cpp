#include "core/balance/priced_shares.hpp"

#include <algorithm>
#include <cmath>

#include "core/balance/price_scale.hpp"
#include "core/paths/flow_shares.hpp"

namespace plantain {
namespace {

constexpr double kPairShare = static_cast<double>(kPairBuckets) / kFlowBuckets;
// A twentieth, after rounding to buckets.
constexpr double kLeastPairShare = 0.055;

// A path, or a pair of them.
struct Choice {
  double usual_share = 0;  // In any unit.
  double price = 0;
  double length = 0;
};
using Choices = absl::InlinedVector<Choice, kMostOffers>;

// The usual choices keep exp(-price) of their weight. Another gets weight as far as it is cheaper than they
// are together. Those others have the weight of the best of them, so that finding one more moves little.
Shares split(const Choices& choices) {
  double usual_total = 0;
  double cheapest = choices.front().price;
  for (const Choice& choice : choices) {
    usual_total += choice.usual_share;
    cheapest = std::min(cheapest, choice.price);
  }
  Shares shares;
  double usual = 0;
  for (const Choice& choice : choices)
    usual += shares.emplace_back(choice.usual_share / usual_total * std::exp(cheapest - choice.price));

  Shares gains;
  double total_gain = 0;
  for (const Choice& choice : choices) {
    const double gain = choice.usual_share > 0 ? 0 : std::max(std::exp(cheapest - choice.price) - usual, 0.0);
    total_gain += gains.emplace_back(gain * std::exp(-choice.length));
  }
  const double best_gain = *std::max_element(gains.begin(), gains.end());
  for (std::size_t index = 0; index < shares.size(); ++index) {
    if (total_gain > 0) shares[index] += best_gain * gains[index] / total_gain;
    shares[index] /= usual + best_gain;
  }
  return shares;
}

double floor_of(const Offer& offer) {
  return std::max(kLeastPairShare, kPairShare * std::exp(std::min(kPriceWhenFull - offer.dearest_link, 0.0)));
}

// Any mixture of disjoint pairs spreads flows as surely as one pair does, so the floors can leave a dear pair
// little by little.
Shares pair_floors(std::span<const Offer> offers) {
  Choices pairs;
  absl::InlinedVector<std::pair<std::size_t, std::size_t>, kMostOffers> members;
  double planned_length = 0;
  for (const Offer& offer : offers) planned_length += offer.in_planned_pair ? offer.length : 0;
  for (std::size_t a = 0; a < offers.size(); ++a) {
    for (std::size_t b = a + 1; b < offers.size(); ++b) {
      if ((offers[a].disjoint_from >> b & 1U) == 0) continue;
      pairs.push_back({offers[a].in_planned_pair && offers[b].in_planned_pair ? 1.0 : 0.0,
                       offers[a].price + offers[b].price,
                       std::max(offers[a].length + offers[b].length - planned_length, 0.0)});
      members.emplace_back(a, b);
    }
  }
  Shares floors(offers.size());
  if (std::none_of(pairs.begin(), pairs.end(), [](const Choice& pair) { return pair.usual_share > 0; }))
    return floors;
  const Shares shares = split(pairs);
  for (std::size_t pair = 0; pair < pairs.size(); ++pair) {
    for (const std::size_t path : {members[pair].first, members[pair].second})
      floors[path] += shares[pair] * floor_of(offers[path]);
  }
  return floors;
}

}  // namespace

Shares transit_shares(std::span<const Offer> offers) {
  Choices choices;
  for (const Offer& offer : offers)
    choices.push_back({offer.is_default ? 1.0 : 0.0, offer.price, offer.length});
  return split(choices);
}

Shares own_shares(std::span<const Offer> offers) {
  Choices choices;
  bool is_planned = false;
  for (const Offer& offer : offers) {
    const double above_floor = offer.planned_share - (offer.in_planned_pair ? kPairShare : 0);
    choices.push_back({std::max(above_floor, 0.0), offer.price, offer.length});
    is_planned |= above_floor > 0;
  }
  Shares shares = pair_floors(offers);
  double left = 1;
  for (const double floor : shares) left -= floor;
  const Shares free_shares = is_planned ? split(choices) : transit_shares(offers);
  for (std::size_t path = 0; path < shares.size(); ++path) shares[path] += left * free_shares[path];
  return shares;
}

}  // namespace plantain
