// The share of flows that each path gets at given prices (rules B3 and B4). Shares depend on nothing but the
// paths and their prices, and on those without a jump; at no price they are the planned ones.
#pragma once

#include <absl/container/inlined_vector.h>

#include <span>

#include "core/forward/path_table.hpp"

namespace plantain {

inline constexpr std::size_t kMostOffers = kMaxPaths + 4;
// One bucket, with enough to spare that no rounding loses it.
inline constexpr double kLeastShare = 1.01 / FlowSteering::kBuckets;

struct Offer {
  double price = 0;  // The sum of its links'.
  double dearest_link = 0;
  double length = 0;         // What it costs more than the default route, in units of price.
  double planned_share = 0;  // Of this router's own flows, at no price.
  bool in_planned_pair = false;
  std::uint16_t disjoint_from = 0;                 // A bit for each offer.
  std::array<double, kMostOffers> common_price{};  // By offer: of the links that both take.
  // If it only takes single members of the default route's bundles, how many the widest of those has.
  std::size_t members_shared = 0;
};

using Shares = absl::InlinedVector<double, kMostOffers>;

// For flows that entered the network at another router. The first offer is the default route.
Shares transit_shares(std::span<const Offer> offers);
// If a pair is planned, every set of paths that leaves no two disjoint ones has at least a quarter of the
// flows, or one bucket where a link is full.
Shares own_shares(std::span<const Offer> offers);

}  // namespace plantain
