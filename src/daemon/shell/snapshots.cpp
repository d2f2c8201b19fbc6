#include "daemon/shell/snapshots.hpp"

#include "core/forward/path_table.hpp"

namespace plantain {

std::vector<RouterId> HealthSnapshot::reachable_routers() const {
  std::vector<RouterId> reachable{table->self};
  for (std::size_t id = 1; id < table->routes->size(); ++id) {
    if ((*table->routes)[id].port != PortNumber::kNone) reachable.push_back(static_cast<RouterId>(id));
  }
  return reachable;
}

std::map<std::string, std::size_t> HealthSnapshot::disjoint_pairs() const {
  std::map<std::string, std::size_t> counts;
  if (!table->paths) return counts;
  for (std::uint8_t status = 0; status <= raw(PairStatus::kLegacyEgress); ++status) {
    counts.emplace(name_of(PairStatus{status}), 0);
  }
  for (const RouterId id : reachable_routers()) {
    if (id != table->self) ++counts[std::string(name_of(table->paths->status(id)))];
  }
  return counts;
}

}  // namespace plantain
