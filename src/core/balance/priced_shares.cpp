#include "core/balance/priced_shares.hpp"

#include <algorithm>
#include <cmath>
#include <limits>
#include <numeric>

#include "core/balance/price_scale.hpp"
#include "core/paths/flow_shares.hpp"

namespace plantain {
namespace {

constexpr double kPairShare = static_cast<double>(kPairBuckets) / kFlowBuckets;

// In a wider bundle one overfilled member drives flows to the next, and so on without end.
constexpr std::size_t kMostMembersApart = 4;

// A path, or a pair of them.
struct Choice {
  double usual_share = 0;
  double price = 0;
  double length = 0;
  double avoided_price = 0;  // Of the usual choices' links that it does not take, in the mean.
};
using Choices = absl::InlinedVector<Choice, kMostOffers>;

// Every choice keeps exp(-price) of its weight, so a link's load answers its price about alike wherever it
// is. One that is not usual has weight as far as it avoids a price. Together those have the weight of the
// best of them, so that finding one more moves little.
Shares split(const Choices& choices) {
  const double cheapest = std::ranges::min(choices, {}, &Choice::price).price;
  Shares shares;
  double usual = 0;
  double others = 0;
  double best_other = 0;
  for (const Choice& choice : choices) {
    if (choice.usual_share > 0) {
      usual += shares.emplace_back(choice.usual_share * std::exp(cheapest - choice.price));
    } else {
      const double appeal = -std::expm1(-std::max(choice.avoided_price, 0.0));
      others += shares.emplace_back(appeal * std::exp(cheapest - choice.price - choice.length));
      best_other = std::max(best_other, shares.back());
    }
  }
  for (std::size_t index = 0; index < shares.size(); ++index) {
    if (choices[index].usual_share == 0 && others > 0) shares[index] *= best_other / others;
    shares[index] /= usual + best_other;
  }
  return shares;
}

// `usual` is in any unit.
Shares split_among_paths(std::span<const Offer> offers, const Shares& usual) {
  const double total = std::accumulate(usual.begin(), usual.end(), 0.0);
  Choices choices;
  for (std::size_t path = 0; path < offers.size(); ++path) {
    Choice& choice =
        choices.emplace_back(Choice{usual[path] / total, offers[path].price, offers[path].length});
    for (std::size_t other = 0; other < offers.size(); ++other)
      choice.avoided_price += usual[other] / total * (offers[other].price - offers[other].common_price[path]);
  }
  return split(choices);
}

// A price rises only while its link is too full, so a path keeps all of its quarter that it can carry.
double floor_of(const Offer& offer) {
  return std::clamp(kPairShare * std::exp(kPriceWhenFull - offer.dearest_link), kLeastShare, kPairShare);
}

// Any mixture of disjoint pairs spreads flows as surely as one pair does, so the floors can leave a dear pair
// little by little.
Shares pair_floors(std::span<const Offer> offers) {
  Choices pairs;
  absl::InlinedVector<std::pair<std::size_t, std::size_t>, kMostOffers> members;
  absl::InlinedVector<const Offer*, 2> planned;
  for (const Offer& offer : offers) {
    if (offer.in_planned_pair) planned.push_back(&offer);
  }
  Shares floors(offers.size());
  if (planned.size() != 2) return floors;
  for (std::size_t a = 0; a < offers.size(); ++a) {
    for (std::size_t b = a + 1; b < offers.size(); ++b) {
      if ((offers[a].disjoint_from >> b & 1U) == 0) continue;
      Choice pair{
          offers[a].in_planned_pair && offers[b].in_planned_pair ? 1.0 : 0.0,
          offers[a].price + offers[b].price,
          std::max(offers[a].length + offers[b].length - planned[0]->length - planned[1]->length, 0.0)};
      for (const Offer* path : planned)
        pair.avoided_price += path->price - path->common_price[a] - path->common_price[b];
      pairs.push_back(pair);
      members.emplace_back(a, b);
    }
  }
  const Shares shares = split(pairs);
  for (std::size_t pair = 0; pair < pairs.size(); ++pair) {
    for (const std::size_t path : {members[pair].first, members[pair].second})
      floors[path] += shares[pair] * floor_of(offers[path]);
  }
  // Divided among several pairs, one bucket could round to none.
  const auto [one, other] = members[std::ranges::max_element(shares) - shares.begin()];
  for (const std::size_t path : {one, other}) floors[path] = std::max(floors[path], kLeastShare);
  return floors;
}

}  // namespace

Shares transit_shares(std::span<const Offer> offers) {
  Shares usual(offers.size());
  usual[0] = 1;
  absl::InlinedVector<Offer, kMostOffers> ways(offers.begin(), offers.end());
  // Flows that leave a bundle's route for one member relieve each other member by little, and fill that one
  // fast. So the wider the bundle, the more its members' prices must differ.
  for (Offer& way : ways) {
    if (way.members_shared > 2) way.length += 2 * std::log(static_cast<double>(way.members_shared - 1));
    if (way.members_shared > kMostMembersApart) way.length = std::numeric_limits<double>::infinity();
  }
  return split_among_paths(ways, usual);
}

Shares own_shares(std::span<const Offer> offers) {
  Shares above_floor;
  for (const Offer& offer : offers)
    above_floor.push_back(std::max(offer.planned_share - (offer.in_planned_pair ? kPairShare : 0), 0.0));
  const bool is_planned = std::ranges::any_of(above_floor, [](double share) { return share > 0; });
  Shares shares = pair_floors(offers);
  double left = 1;
  for (const double floor : shares) left -= floor;
  const Shares free_shares = is_planned ? split_among_paths(offers, above_floor) : transit_shares(offers);
  for (std::size_t path = 0; path < shares.size(); ++path) shares[path] += left * free_shares[path];
  return shares;
}

}  // namespace plantain
