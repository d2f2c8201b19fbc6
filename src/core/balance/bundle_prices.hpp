// A route that shares a bundle can be moved only as a whole, so it answers to the member that is worst off.
#pragma once

#include "core/balance/detour_search.hpp"
#include "core/wire/load_report.hpp"

namespace plantain {

// Between legacy routers no path can choose a member, so each is given the figures of the worst.
LoadReport with_bundles_as_one(LoadReport report, RouterId origin, const Graph& graph);

// Wherever a path could name one.
void take_dearest_members(EdgePath& route, const Graph& graph, const EdgePrices& prices);

// If `path` differs from the route only by members of its bundles, how many the widest of those has. Else 0.
std::size_t members_shared(EdgeSpan route, EdgeSpan path, const Graph& graph);

// The part of the route's price that `path` does not avoid by taking other members of its bundles.
double price_on_other_members(EdgeSpan route, EdgeSpan path, const Graph& graph, const EdgePrices& prices);

}  // namespace plantain
