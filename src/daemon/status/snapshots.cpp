#include "daemon/status/snapshots.hpp"

#include "core/forward/path_table.hpp"
#include "core/forward/prefix_table.hpp"
#include "core/paths/shared_risk.hpp"
#include "core/routing/recent_costs.hpp"

namespace plantain {

const LinkStats& HealthSnapshot::stats_of(const PortReport& port) const {
  static const LinkStats none;
  const auto found = data.links.find(port.settings.number);
  return found != data.links.end() ? found->second : none;
}

double HealthSnapshot::rate_of(const PortReport& port) const {
  return stats_of(port).rate(port.settings.capacity_mbps);
}

double HealthSnapshot::fullness_of(const PortReport& port) const {
  const double rate = rate_of(port);
  return rate > 0 ? static_cast<double>(stats_of(port).gauges(LinkGauge::kSentBytesPerSecond)) / rate : 0;
}

double HealthSnapshot::price_of(const PortReport& port) const {
  const auto found = std::ranges::find(prices, port.settings.number, &LinkPrice::port);
  return found != prices.end() ? found->price() : 0;
}

std::size_t HealthSnapshot::destinations_sharing_risk() const {
  if (!table->paths || !table->recent_costs) return 0;
  const GraphShape& shape = *table->recent_costs->latest->shape;
  return std::ranges::count_if(reachable_routers(), [&](RouterId id) {
    return !risks_shared_by_pair(*table->paths, shape, id).empty();
  });
}

std::size_t HealthSnapshot::steered_destinations() const {
  return std::ranges::count_if(reachable_routers(), [this](RouterId id) {
    const PathGroup* group = table->paths ? table->paths->group(id) : nullptr;
    return group != nullptr && group->is_steered();
  });
}

std::uint64_t HealthSnapshot::link_buffer_bytes() const {
  std::uint64_t bytes = 0;
  for (const auto& [port, stats] : data.links) bytes += stats.gauges(LinkGauge::kBufferBytes);
  return bytes;
}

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

bool HealthSnapshot::are_prefixes_drained() const {
  return table->prefixes->owners().standing_of(table->self).groups.last_resort;
}

void TopologySnapshot::take_in(const Advert& advert, const WantedPrefixes& wanted) {
  const AdvertKey key = advert.key();
  if (key.holds_prefixes()) decode_descriptions(advert, descriptions);
  if (key.holds_prefixes() && (wanted.most == 0 || wanted.router.value_or(key.origin) != key.origin)) return;
  sequences[key.origin] = std::max(sequences[key.origin], advert.version().sequence);
  if (key.part == 0) withdrawn[key.origin] = GroupStates::of(advert).withdrawn;
  const std::size_t count = withdrawn[key.origin][raw(group_of(advert))] ? 0 : advert.prefix_count();
  std::size_t& so_far = prefix_counts[key.origin];
  if (!key.holds_prefixes() || (count > 0 && so_far < wanted.most)) adverts.push_back(advert);
  so_far += count;
}

}  // namespace plantain
