#include "daemon/api/health_views.hpp"

#include <fmt/core.h>
#include <unistd.h>

#include <nlohmann/json.hpp>

#include "core/forward/prefix_table.hpp"
#include "daemon/api/live_heap.hpp"
#include "daemon/config/words.hpp"

namespace plantain {
namespace {

using nlohmann::json;

template <typename Reason>
json by_name(const CounterSet<Reason>& counters) {
  json result = json::object();
  counters.for_each([&](std::string_view name, std::uint64_t value) { result[name] = value; });
  return result;
}

json control_counters(const PortCounters& counters) {
  return {{"datagrams_sent", counters.datagrams_sent},
          {"bytes_sent", counters.bytes_sent},
          {"retransmissions", counters.retransmissions},
          {"times_down", counters.times_down},
          {"times_costed_out", counters.times_costed_out},
          {"key_exchanges", counters.key_exchanges},
          {"moves", counters.moves}};
}

json control_totals(const HealthSnapshot& health) {
  json totals = control_counters({});
  for (const PortReport& port : health.ports) {
    const json counters = control_counters(port.counters);
    for (const auto& [name, value] : counters.items()) {
      totals[name] = totals[name].get<std::uint64_t>() + value.get<std::uint64_t>();
    }
  }
  totals.update({{"adverts_stored", health.events.adverts_stored},
                 {"adverts_sent", health.events.adverts_sent},
                 {"ports_rewired", health.events.ports_rewired},
                 {"socket_drops", health.socket_drops},
                 {"send_failures", health.send_failures},
                 {"state_failures", health.state_failures}});
  return totals;
}

json table_view(std::optional<std::uint32_t> table, std::size_t routes) {
  return table ? json{{"table", *table}, {"routes", routes}} : json();
}

json standby_state(const HealthSnapshot& health, PortNumber port) {
  const auto found = health.standby.ports.find(port);
  return found != health.standby.ports.end() ? json(kStandbyWords.at(raw(found->second))) : json();
}

}  // namespace

json status_view(const HealthSnapshot& health) {
  const auto is_up = [](const PortReport& port) { return port.status == LinkStatus::kUp; };
  return {{"id", raw(health.table->self)},
          {"name", health.name},
          {"mode", kModeWords[raw(health.table->mode)]},
          {"version", PLANTAIN_VERSION},
          {"pid", ::getpid()},
          {"uptime_s", health.uptime / 1.0s},
          {"drained", health.drained},
          {"prefixes_withheld", health.table->prefixes->is_withholding(health.table->self)},
          {"prefixes_drained", health.are_prefixes_drained()},
          {"routes_left_out", health.leaves_routes_out},
          {"install_table", table_view(health.kernel.tables.install_table, health.kernel.installed_routes)},
          {"routes_refused", health.kernel.refused_routes},
          {"old_routers", health.old_routers},
          {"confirm_within_s", health.trial_end != kNever
                                   ? json(std::max(health.trial_end - health.taken, Duration{}) / 1.0s)
                                   : json()},
          {"idle", health.idle},
          {"duplicate_id", health.duplicate_id},
          {"database_digest", fmt::format("{:016x}", health.database_digest)},
          {"routers", health.routers},
          {"reachable_routers", health.reachable_routers().size()},
          {"ports", health.ports.size()},
          {"links_up", std::count_if(health.ports.begin(), health.ports.end(), is_up)},
          {"disjoint_pairs", health.disjoint_pairs()}};
}

json neighbors_view(const HealthSnapshot& health, const Directory& directory) {
  json result = json::array();
  for (const PortReport& port : health.ports) {
    const auto& traffic = health.data.forwarding.ports[raw(port.settings.number)];
    const bool lacks_interface = health.missing_interfaces.contains(port.settings.number);
    const LinkStats& stats = health.stats_of(port);
    const auto gauge = [&](LinkGauge name) { return static_cast<double>(stats.gauges(name)); };
    const double rate = health.rate_of(port);
    json counters = control_counters(port.counters);
    counters.update({{"packets_in", traffic.packets_in.value()},
                     {"packets_out", traffic.packets_out.value()},
                     {"bytes_in", traffic.bytes_in.value()},
                     {"bytes_out", traffic.bytes_out.value()}});
    result.push_back(
        {{"port", raw(port.settings.number)},
         {"neighbor", directory.label(port.neighbor)},
         {"address", port.heard_at ? to_string(*port.heard_at) : port.settings.neighbor_text()},
         {"neighbor_port", raw(port.settings.neighbor_port)},
         {"status", to_string(port.status)},
         {"cause", lacks_interface ? "no_such_interface" : to_string(port.cause)},
         {"reason", to_string(port.reason)},
         {"since_s", std::min(health.taken - port.since, health.uptime) / 1.0s},
         {"cost", port.settings.cost},
         {"drained", port.settings.drained},
         {"encrypted", port.is_encrypted},
         {"standby", standby_state(health, port.settings.number)},
         {"description", port.settings.description.empty() ? json() : json(port.settings.description)},
         {"neighbor_status", to_string(port.neighbor_status)},
         {"round_trip_ms", gauge(LinkGauge::kRoundTripMicroseconds) / 1e3},
         {"loss", gauge(LinkGauge::kLossPerMillion) / 1e6},
         {"queue_ms", gauge(LinkGauge::kQueueMicroseconds) / 1e3},
         {"queue_bytes", stats.gauges(LinkGauge::kQueuedBytes)},
         {"sending_mbps", gauge(LinkGauge::kSentBytesPerSecond) * 8 / 1e6},
         {"rate_mbps", rate > 0 ? json(rate * 8 / 1e6) : json()},
         {"fullness", rate > 0 ? json(health.fullness_of(port)) : json()},
         {"link", by_name(stats.events)},
         {"counters", counters}});
  }
  return result;
}

json demands_view(const HealthSnapshot& health, const Directory& directory) {
  const std::vector<DemandCounters::Demand>& counted = health.data.forwarding.demands.by_egress();
  const std::map<RouterId, std::string> names = directory.unique_names();
  json demands = json::array();
  for (const auto& [id, name] : names) {
    if (raw(id) >= counted.size() || counted[raw(id)].packets.value() == 0) continue;
    const auto& [packets, bytes] = counted[raw(id)];
    demands.push_back(
        {{"to", name}, {"id", raw(id)}, {"packets", packets.value()}, {"bytes", bytes.value()}});
  }
  return {{"from", names.at(health.table->self)},
          {"pid", ::getpid()},
          {"uptime_s", health.uptime / 1.0s},
          {"demands", demands}};
}

json counters_view(const HealthSnapshot& health) {
  json rejected;
  for (std::size_t i = 0; i < kRejectionCount; ++i) {
    rejected[to_string(static_cast<Rejection>(i))] = health.events.rejected[i];
  }
  const ForwardCounters& forwarding = health.data.forwarding;
  return {{"control", control_totals(health)},
          {"rejected", rejected},
          {"data", by_name(forwarding.packets)},
          {"data_rejected", by_name(forwarding.datagram_drops)},
          {"drops", by_name(forwarding.packet_drops)},
          {"downgrades", by_name(forwarding.downgrades)},
          {"io", by_name(health.data.io)},
          {"memory",
           {{"live_heap_bytes", live_heap_bytes(health)}, {"link_buffer_bytes", health.link_buffer_bytes()}}},
          {"cpu_ns",
           {{"control", health.control_cpu.count()},
            {"planner", health.planner_cpu.count()},
            {"process", health.process_cpu.count()}}}};
}

}  // namespace plantain
