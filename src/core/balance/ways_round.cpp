#include "core/balance/ways_round.hpp"

#include <algorithm>
#include <array>

#include "core/balance/displaced_routes.hpp"
#include "core/balance/price_scale.hpp"
#include "core/routing/route_tree.hpp"

namespace plantain {
namespace {

// A link that is still overloaded at such a price has traffic that nobody steers.
constexpr double kUnansweredPrice = 2;
constexpr int kOverloadedPercent = 110;

bool is_full(const LinkPrice& link) {
  return link.price() > (link.fullness_percent > kOverloadedPercent ? kUnansweredPrice : kPriceWhenFull);
}

}  // namespace

std::vector<PortNumber> WaysRound::hear(RouterId origin, const LoadReport& report, Instant now) {
  std::vector<PortNumber> risen;
  std::vector<std::pair<Address, Priced>> links;
  for (const LinkPrice& link : report) {
    if (link.steps == 0) continue;
    const Address address{origin, link.port};
    const Priced before = priced_[address];
    if (link.steps > before.steps) risen.push_back(link.port);
    links.emplace_back(address, Priced{link.steps, is_full(link), std::min(before.since, now)});
  }
  priced_.erase(priced_.lower_bound({origin, PortNumber::kNone}),
                priced_.upper_bound({origin, PortNumber{UINT8_MAX}}));
  priced_.insert(links.begin(), links.end());
  return risen;
}

double WaysRound::price_of(Address link) const {
  const auto found = priced_.find(link);
  return found == priced_.end() ? 0 : found->second.steps / LinkPrice::kStepsPerUnit;
}

bool WaysRound::is_any_link_full() const {
  return std::ranges::any_of(priced_, [](const auto& link) { return link.second.is_full; });
}

WayRound WaysRound::round(Address link, const Graph& graph, Absence& absence) const {
  const GraphShape& shape = *graph.shape;
  const EdgeIndex index = shape.edge_at(link);
  if (index == kNoEdge) return WayRound::kNone;
  const Edge& edge = shape.edges()[index];
  Graph without = graph;
  const std::array both_ways{index, edge.reverse};
  for (const EdgeIndex way : both_ways) without.costs.set(way, kUnusable);
  const RouteTree tree(without, edge.from);
  if (tree[edge.to].distance >= kLossyPenalty) return WayRound::kNone;

  // Routers further back may have taken other ways than this one would. A link that shrank with this one, as
  // its other direction may have, had its price sooner.
  for (const auto& [other, priced] : priced_) {
    if (!priced.is_full || priced.since < absence.since || priced.since - absence.since >= kTimeToFill)
      continue;
    const EdgeIndex filled = shape.edge_at(other);
    if (filled == kNoEdge || without.costs[filled] >= kSuspectPenalty || absence.bystanders.contains(other))
      continue;
    for (const EdgeIndex way : both_ways) {
      if (may_inherit_routes(without, way, graph.costs[way] % kDrainedPenalty, filled))
        return WayRound::kFull;
    }
    absence.bystanders.insert(other);
  }
  WayRound worst = WayRound::kFree;
  for (const EdgeIndex hop : tree.route_to(shape, edge.to)) {
    // A link is costed out both ways.
    for (const Address end : {shape.near_end(hop), shape.far_end(hop)}) {
      if (const auto priced = priced_.find(end); priced != priced_.end())
        worst = std::max(worst, priced->second.is_full ? WayRound::kFull : WayRound::kBusy);
    }
  }
  return worst;
}

}  // namespace plantain
