// The answer to `show exits`.
#include <nlohmann/json.hpp>

#include "core/forward/exit_table.hpp"
#include "core/forward/prefix_table.hpp"
#include "daemon/api/topology_views.hpp"

namespace plantain {
namespace {

using nlohmann::json;

const char* state_of(const IpAddress& next_hop, const PrefixTable::Way& way) {
  if (is_wildcard(next_hop)) return "no_next_hop";
  if (way.owner == RouterId::kNone) return "unreachable";
  if (way.cost >= kSuspectPenalty) return "suspect";
  return way.is_last_resort ? "last_resort" : "up";
}

}  // namespace

json TopologyViews::exits() const {
  const PrefixTable& prefixes = *snapshot_.table->prefixes;
  json rows = json::array();
  if (prefixes.exits() == nullptr) return rows;
  std::map<std::pair<Exit::Kind, IpAddress>, std::size_t> counts;
  for (const ExitTable::Group& group : prefixes.exits()->groups()) {
    for (const Exit& exit : group.exits) counts[{exit.kind, exit.next_hop}] += group.prefixes;
  }
  for (const auto& [exit, count] : counts) {
    const auto& [kind, next_hop] = exit;
    json row = {{"next_hop", nullptr}, {"router", nullptr}, {"cost", nullptr}, {"prefixes", count}};
    if (kind == Exit::Kind::kBackbone) {
      const PrefixTable::Way way = prefixes.way_to_next_hop(next_hop, snapshot_.table->routes_to_owners());
      row["state"] = state_of(next_hop, way);
      if (!is_wildcard(next_hop)) row["next_hop"] = to_string(next_hop);
      if (way.owner != RouterId::kNone)
        row.update({{"router", directory_.label(way.owner)}, {"cost", without_penalty(way.cost)}});
    } else if (kind == Exit::Kind::kOwn) {
      row.update({{"router", directory_.label(self())}, {"state", "own"}});
    } else {
      row["state"] = kind == Exit::Kind::kDiscard ? "discard" : "throw";
    }
    rows.push_back(std::move(row));
  }
  return rows;
}

}  // namespace plantain
