// Finds all that the source can reach by walks that legacy routers would carry. It takes any walk, and not
// the cheapest, so it settles each router once where PathSearch tries every stretch through it.
#pragma once

#include <optional>
#include <vector>

#include "core/paths/edge_path.hpp"
#include "core/paths/legacy_routes.hpp"

namespace plantain {

// What a search that failed has shown. An obstacle is in the way of many egresses.
struct Blockade {
  std::vector<EdgeIndex> bans;  // They leave no carriable path even if no other ban holds.
  std::vector<bool> shuts_out;  // By node; meaningful for upgraded ones.
};

struct SweepVerdict {
  std::optional<EdgePath> path;  // It may repeat a router.
  Blockade blockade;             // If there is none.
};

struct SweepQuery {
  NodeIndex source = 0;
  NodeIndex egress = 0;
  EdgeSpan bans;
  EdgeSpan shunned;  // Opened one by one, while there is no other way on.
};

// Misses nothing, and names only bans that are needed. Adds to `work` as PathSearch::work() counts.
SweepVerdict sweep_from_source(const Graph& graph, LegacyRoutes& routes, const SweepQuery& query,
                               std::uint64_t& work);

}  // namespace plantain
