#include "lab/check/report_json.hpp"

#include <cmath>

namespace plantain {
namespace {

using Json = nlohmann::ordered_json;

constexpr int kReportVersion = 1;

double rounded(double value) { return std::round(value * 1e6) / 1e6; }
double seconds(Duration time) { return rounded(time / 1.0s); }

Json milliseconds(std::optional<Duration> time) {
  return time ? Json(std::round(*time / 1.0us) / 1000) : Json(nullptr);
}

Json share_json(std::optional<double> share) { return share ? Json(rounded(*share)) : Json(nullptr); }

Json pair_json(const Topology& topology, RouterPair pair) {
  return Json::array({topology.routers()[pair.source].name, topology.routers()[pair.destination].name});
}

Json packets_json(const PacketCounts& packets) {
  return {{"sent", packets.sent},
          {"delivered", packets.delivered},
          {"traced", packets.traced},
          {"stamped", packets.stamped},
          {"stamped_in_transit", packets.stamped_in_transit},
          {"stamped_for_legacy", packets.stamped_for_legacy},
          {"downgraded", packets.downgraded},
          {"unreachable", packets.unreachable},
          {"late", packets.late},
          {"duplicated", packets.duplicated},
          {"misdelivered", packets.misdelivered},
          {"damaged", packets.damaged},
          {"unobserved", packets.unobserved},
          {"starved_ends", packets.starved_ends},
          {"starved_ends_lost", packets.starved_ends_lost},
          {"starved_ways", packets.starved_ways},
          {"starved_ways_lost", packets.starved_ways_lost}};
}

Json promises_json(const Report& report) {
  Json promises;
  for (const Promise promise : kPromises) {
    promises[std::string(to_string(promise))] = {{"checked", report[promise].checked},
                                                 {"violations", report[promise].violations}};
  }
  promises["spreading"]["uncarriable"] = report.uncarriable;
  promises["spreading"]["sharing_risk"] = report.sharing_risk;
  promises["spreading"]["undecided"] = report.undecided;
  return promises;
}

Json offences_json(const Report& report) {
  Json offences = Json::object();
  for (const Promise promise : kPromises) {
    if (!report[promise].offences.empty())
      offences[std::string(to_string(promise))] = report[promise].offences;
  }
  return offences;
}

Json outages_json(const OutagesByKind& outages) {
  Json kinds = Json::object();
  for (const auto& [kind, outage] : outages) {
    kinds[kind] = {{"events", outage.events},
                   {"p50", milliseconds(outage.p50)},
                   {"p99", milliseconds(outage.p99)},
                   {"max", milliseconds(outage.max)}};
  }
  return kinds;
}

Json outages_with_losses_json(const OutagesByKind& outages) {
  Json kinds = outages_json(outages);
  for (const auto& [kind, outage] : outages) kinds[kind]["lost_mean"] = rounded(outage.lost_mean);
  return kinds;
}

Json reasons_json(const ReasonCounts& counts) {
  Json reasons = Json::object();
  for (const auto& [reason, count] : counts)
    reasons[reason] = {{"total", count.total}, {"stable", count.stable}};
  return reasons;
}

Json control_cpu_json(const CpuPerChange& cpu) {
  if (!cpu.why_unknown.empty()) return {{"control_cpu_unknown", cpu.why_unknown}};
  return {{"control_cpu_ms_per_change", rounded(cpu.ms)}, {"control_cpu_doubt_ms", rounded(cpu.doubt_ms)}};
}

Json event_json(const Topology& topology, const EventOutcome& event) {
  Json json = {{"at", seconds(event.at)},
               {"do", to_string(event.kind)},
               {"subject", event.subject},
               {"outage_ms", milliseconds(event.outage())},
               {"outage_ms_legacy", milliseconds(event.outage_by_mode[raw(Mode::kLegacy)])},
               {"outage_ms_upgraded", milliseconds(event.outage_by_mode[raw(Mode::kMultipath)])},
               {"outage_ms_connected", milliseconds(event.outage_of_connected)},
               {"outage_ms_over_round_trip", milliseconds(event.outage_over_round_trip)},
               {"disruption_ms", milliseconds(event.disruption)},
               {"disruption_ms_over_round_trip", milliseconds(event.disruption_over_round_trip)},
               {"disruption_ms_by_count", milliseconds(event.disruption_by_count)},
               {"pairs_touched", event.pairs_touched},
               {"lost", event.lost}};
  if (event.worst_pair) {
    json["worst"] = {{"pair", pair_json(topology, *event.worst_pair)},
                     {"round_trip_ms", milliseconds(event.round_trip)},
                     {"first_loss_ms", milliseconds(event.first_loss)},
                     {"causes", event.causes},
                     {"last_journey", event.last_journey}};
  }
  return json;
}

Json window_json(const WindowOutcome& window) {
  return {{"from", seconds(window.from)},
          {"to", seconds(window.to)},
          {"packets_judged", window.packets_judged},
          {"until_delivering_ms", milliseconds(window.until_delivering)},
          {"until_spreading_ms", milliseconds(window.until_spreading())},
          {"never_spread", window.never_spread}};
}

template <typename Item, typename Convert>
Json list_of(const std::vector<Item>& items, Convert convert) {
  Json list = Json::array();
  for (const Item& item : items) list.push_back(std::invoke(convert, item));
  return list;
}

Json disturbance_json(const Topology& topology, const Disturbance& each) {
  return {{"between", pair_json(topology, {each.place.from, each.place.to})},
          {"cause", each.cause},
          {"event", each.event ? Json(*each.event) : Json(nullptr)},
          {"from", seconds(each.from)},
          {"to", seconds(each.to)},
          {"packets", each.packets},
          {"longest_wait_ms", milliseconds(each.longest_wait)},
          {"journey", each.journey}};
}

Json host_json(const Topology& topology, const HostOutcome& host) {
  Json json = {
      {"host", host.host},
      {"routers", list_of(host.routers, [&](RouterIndex each) { return topology.routers()[each].name; })}};
  for (const auto& [key, value] : host.stats) json.emplace(key, rounded(value));
  return json;
}

Json delivery_json(const Report& report) {
  return {{"bin_ms", milliseconds(report.bin_width)},
          {"sent", list_of(report.delivery, &DeliveryBin::sent)},
          {"delivered", list_of(report.delivery, &DeliveryBin::delivered)},
          {"unreachable", list_of(report.delivery, &DeliveryBin::unreachable)}};
}

}  // namespace

Json report_document(const Report& report, const Topology& topology) {
  Json json = {
      {"version", kReportVersion},
      {"verdict", to_string(report.verdict())},
      {"topology", topology.name()},
      {"routers", report.routers},
      {"upgraded", report.upgraded},
      {"fast_reroute", report.fast_reroute},
      {"hosts", report.hosts},
      {"flows", report.flows},
      {"changes", report.changes},
      {"duration_s", seconds(report.duration)},
      {"packets", packets_json(report.packets)},
      {"promises", promises_json(report)},
      {"outage_ms", outages_with_losses_json(report.outages())},
      {"disruption_ms", outages_json(report.disruptions())},
      {"disruption_ms_by_count", outages_json(report.outages(&EventOutcome::disruption_by_count))},
      {"outage_ms_legacy", outages_json(report.outages(Mode::kLegacy))},
      {"outage_ms_upgraded", outages_json(report.outages(Mode::kMultipath))},
      {"outage_ms_connected", outages_json(report.outages(&EventOutcome::outage_of_connected))},
      {"outage_ms_over_round_trip", outages_json(report.outages(&EventOutcome::outage_over_round_trip))},
      {"disruption_ms_over_round_trip",
       outages_json(report.outages(&EventOutcome::disruption_over_round_trip))},
      {"losses_without_event", report.losses_without_event},
      {"late_without_event", report.late_without_event},
      {"reordered_share", report.reordered_share},
      {"capacity",
       {{"delivered_share", share_json(report.capacity.delivered_share())},
        {"fullest_link", share_json(report.capacity.fullest_link)}}},
      {"until_delivering_ms", milliseconds(report.until_delivering())},
      {"never_delivering", report.never_delivering()},
      {"until_spreading_ms", milliseconds(report.until_spreading())},
      {"never_spread", report.never_spread()},
      {"flows_moved_per_change", rounded(report.flows_moved_per_change)},
      {"untouched_flows_moved_per_change", rounded(report.untouched_flows_moved_per_change)},
      {"false_link_downs", report.false_link_downs},
      {"false_cost_outs", report.false_cost_outs},
      {"control_cpu_ms_per_change", nullptr},
      {"router_pss_mb_max", rounded(report.router_pss_mb_max)},
      {"path_id_bytes_mean", rounded(report.path_id_bytes_mean)}};
  json.update(control_cpu_json(report.control_cpu));
  for (const auto& [key, value] : report.more) json.emplace(key, rounded(value));
  json["drops"] = reasons_json(report.drops);
  json["downgrades"] = reasons_json(report.downgrades);
  json["deaths"] = report.deaths;
  json["problems"] = report.problems;
  json["pairs_with_too_few_flows"] = report.thin_pairs.all;
  json["notes"] = report.notes;
  json["offences"] = offences_json(report);
  json["false_alarms"] = report.false_alarms;
  json["uncarriable_pairs"] =
      list_of(report.uncarriable_pairs, [&](RouterPair pair) { return pair_json(topology, pair); });
  json["windows"] = list_of(report.windows, window_json);
  json["events"] =
      list_of(report.events, [&](const EventOutcome& event) { return event_json(topology, event); });
  json["disturbances"] =
      list_of(report.disturbances, [&](const Disturbance& each) { return disturbance_json(topology, each); });
  json["by_host"] =
      list_of(report.by_host, [&](const HostOutcome& host) { return host_json(topology, host); });
  json["transfers"] = list_of(report.transfers, [&](const TransferOutcome& each) {
    return Json{{"pair", pair_json(topology, each.transfer.pair)},
                {"sent", each.sent},
                {"delivered", each.delivered},
                {"marked", each.marked},
                {"mbps_by_second", list_of(each.mbps_by_second, rounded)}};
  });
  json["delivery"] = delivery_json(report);
  return json;
}

std::string to_json(const Report& report, const Topology& topology) {
  return report_document(report, topology).dump(1, ' ', false, Json::error_handler_t::replace) + '\n';
}

}  // namespace plantain
