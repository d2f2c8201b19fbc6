// What `plantain plan --igp` works out: the tunnels that a rollout among stock routers would have, and the
// pairs that would spread over them. It runs the routers' own choice of tunnels and their own search.
#pragma once

#include "core/igp/igp_database.hpp"
#include "tools/plan/rollout_plan.hpp"

namespace plantain {

// Whether upgraded routers advertise the subnets of their own links, as stock ones do.
enum class LinkSubnets : bool { kSuppressed, kAdvertised };

inline constexpr IpPrefix kPlannedMarkers{{IpFamily::kV4, {192, 168}}, 16};

// The database that the map's routers would flood in the area of that name, by default the backbone.
IgpArea area_of(const Topology& topology, std::span<const Mode> modes, LinkSubnets subnets,
                std::uint32_t largest_cost = kMaxLinkCost, const std::string& name = {});

struct StockPlan {
  struct Pair {
    RouterIndex from = 0;
    RouterIndex to = 0;
  };

  std::size_t tunnels = 0;
  std::map<RouterIndex, std::size_t> ports;  // That each upgraded router wants.
  PairTally pairs;
  PairTally spreading;              // Over two paths that share no physical link.
  PairTally spreading_with_legacy;  // If the other routers were plantaind.
  PairTally unjoined;               // By any tunnels, so that the IGP carries them.
  std::vector<Pair> stuck;          // They do not spread, though the map has two disjoint paths.
};

// Only who is upgraded, and the traffic, count in `question`.
StockPlan plan_among_stock_routers(const Topology& topology, RolloutQuestion question, LinkSubnets subnets,
                                   std::uint32_t largest_cost);

std::string to_text(const StockPlan& plan, const Topology& topology);
std::string to_json(const StockPlan& plan, const Topology& topology);

}  // namespace plantain
