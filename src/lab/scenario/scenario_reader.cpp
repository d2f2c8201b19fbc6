#include <fmt/core.h>

#include <algorithm>
#include <set>

#include "daemon/config/value_readers.hpp"
#include "lab/scenario/churn.hpp"
#include "lab/scenario/event_reader.hpp"
#include "lab/scenario/pair_shares.hpp"
#include "lab/scenario/scenario_file.hpp"

namespace plantain {
namespace {

namespace fs = std::filesystem;

constexpr std::int64_t kMaxFlows = 1'000'000'000;
constexpr std::int64_t kMaxProbes = 100'000;
constexpr std::int64_t kMaxProbeFlows = 1'000'000;
constexpr std::int64_t kMaxTransferFlows = 1000;
constexpr double kMaxAmount = 1e15;
constexpr double kMaxPps = 1e9;
constexpr double kMaxChurnEvents = 200'000;

std::vector<Mode> read_modes(const std::optional<TomlValue>& upgraded, const Scenario& scenario) {
  const std::size_t routers = scenario.topology.routers().size();
  if (!upgraded || !upgraded->is_array()) {
    return draw_modes(routers, upgraded ? upgraded->number(0, 1) : 1, scenario.seed);
  }
  std::vector<Mode> modes(routers, Mode::kLegacy);
  for (const TomlValue& name : upgraded->array())
    modes[read_router(name, scenario.topology)] = Mode::kMultipath;
  return modes;
}

RouterPair read_pair(const TomlValue& value, const Topology& topology) {
  const std::vector<TomlValue> ends = value.array();
  if (ends.size() != 2) value.fail(R"(a pair is ["source", "destination"])");
  const RouterPair pair{read_router(ends[0], topology), read_router(ends[1], topology)};
  if (pair.source == pair.destination) value.fail("a pair needs two different routers");
  return pair;
}

std::vector<RouterPair> read_pairs(const std::vector<TomlValue>& values, const Topology& topology) {
  std::vector<RouterPair> pairs;
  std::set<RouterPair> seen;
  for (const TomlValue& value : values) {
    const RouterPair pair = read_pair(value, topology);
    if (!seen.insert(pair).second) value.fail("this pair is listed twice");
    pairs.push_back(pair);
  }
  return pairs;
}

void read_probes(const TomlValue& value, Scenario& scenario) {
  const TomlTable table = value.table({"pairs", "pps", "flows", "traced"});
  TrafficSettings& traffic = scenario.traffic;
  const TomlValue pairs = table.required("pairs");
  traffic.probes = pairs.is_array() ? read_pairs(pairs.array(), scenario.topology)
                                    : draw_pairs(scenario.topology.routers().size(),
                                                 pairs.integer(0, kMaxProbes), scenario.seed);
  traffic.probe_pps = table.number_or("pps", traffic.probe_pps, 1, 1e6);
  traffic.probe_flows = table.integer_or("flows", traffic.probe_flows, 1, kMaxProbeFlows);
  traffic.probes_traced = table.number_or("traced", traffic.probes_traced, 0, 1);
}

void read_rest(const TomlValue& value, Scenario& scenario) {
  const TomlTable table = value.table({"from", "to"});
  std::vector<Rest>& rests = scenario.traffic.rests;
  const double end = to_seconds(scenario.duration);
  const double from = table.required("from").number(0, end);
  const Rest rest{from_seconds(from), from_seconds(table.required("to").number(from, end))};
  if (!rests.empty() && rest.from < rests.back().to) table.fail("this rest begins before the last has ended");
  rests.push_back(rest);
}

Transfer read_transfer(const TomlValue& value, const Scenario& scenario) {
  const TomlTable table = value.table({"pair", "flows", "from", "to", "dscp", "ecn"});
  const double end = to_seconds(scenario.duration);
  const double from = table.number_or("from", 0, 0, end);
  return {.pair = read_pair(table.required("pair"), scenario.topology),
          .flows = static_cast<std::uint32_t>(table.integer_or("flows", 1, 1, kMaxTransferFlows)),
          .from = from_seconds(from),
          .to = from_seconds(table.number_or("to", end, from, end)),
          .dscp = static_cast<std::uint8_t>(table.integer_or("dscp", 0, 0, 63)),
          .ecn = table.boolean_or("ecn", false)};
}

std::vector<double> read_weights(const TomlValue& list, const Topology& topology) {
  std::vector<double> weights;
  for (const TomlValue& weight : list.array()) weights.push_back(weight.number(0, kMaxAmount));
  if (weights.size() != topology.routers().size()) {
    list.fail(fmt::format("there are {} weights for {} routers", weights.size(), topology.routers().size()));
  }
  return weights;
}

// A REPETITA file, or its rows in a list.
std::vector<PairDemand> read_demands(const TomlValue& value, const fs::path& folder,
                                     const Topology& topology) {
  std::vector<PairDemand> demands;
  if (!value.is_array()) {
    for (const Demand& demand : load_demands(folder / value.string(), topology)) {
      demands.push_back({{demand.from, demand.to}, demand.mbps});
    }
    return demands;
  }
  const auto router = [&](const TomlValue& place) -> RouterIndex {
    return place.integer(0, std::ssize(topology.routers()) - 1);
  };
  for (const TomlValue& row : value.array()) {
    const std::vector<TomlValue> cells = row.array();
    if (cells.size() != 3) row.fail("a demand is [source, destination, amount], with routers counted from 0");
    const PairDemand demand{{router(cells[0]), router(cells[1])}, cells[2].number(0, kMaxAmount)};
    if (demand.pair.source != demand.pair.destination && demand.amount > 0) demands.push_back(demand);
  }
  return demands;
}

void read_matrix(const TomlTable& table, const fs::path& folder, Scenario& scenario) {
  TrafficSettings& traffic = scenario.traffic;
  const auto weights = table.optional("weights");
  const auto demands = table.optional("demands");
  if (weights && demands) table.fail("give weights or demands, not both");
  if (weights) traffic.weights = read_weights(*weights, scenario.topology);
  if (demands) traffic.demands = read_demands(*demands, folder, scenario.topology);
  if (demands && !demands->is_array()) scenario.files.push_back(folder / demands->string());
  if ((weights || demands) && PairShares(traffic, scenario.topology.routers().size()).total() <= 0) {
    table.fail(fmt::format("the {} give no pair any traffic", weights ? "weights" : "demands"));
  }
}

void read_traffic(const TomlValue& value, const fs::path& folder, Scenario& scenario) {
  const TomlTable table = value.table({"flows", "pps", "sizes", "zipf", "pairs", "weights", "demands",
                                       "probes", "sweep_pps", "traced", "rests", "transfers"});
  TrafficSettings& traffic = scenario.traffic;
  traffic.flows = table.integer_or("flows", 0, 0, kMaxFlows);
  traffic.pps = table.number_or("pps", 0, 0, kMaxPps);
  if (traffic.pps > 0 && traffic.flows == 0) table.fail("pps needs at least one flow: set flows");
  if (const auto sizes = table.optional("sizes")) {
    if (sizes->is_string()) {
      sizes->position_in({"imix"});
    } else {
      traffic.size = sizes->integer(kSmallestTestPacket, kLargestTestPacket);
    }
  }
  traffic.zipf = table.number_or("zipf", traffic.zipf, 0, 4);
  traffic.pairs = read_pairs(table.array_or_empty("pairs"), scenario.topology);
  read_matrix(table, folder, scenario);
  if (const auto sweep = table.optional("sweep_pps")) traffic.sweep_pps = sweep->number(0, kMaxPps);
  traffic.traced = table.number_or("traced", 1, 0, 1);
  if (const auto probes = table.optional("probes")) read_probes(*probes, scenario);
  for (const TomlValue& rest : table.array_or_empty("rests")) read_rest(rest, scenario);
  for (const TomlValue& transfer : table.array_or_empty("transfers"))
    traffic.transfers.push_back(read_transfer(transfer, scenario));
}

EventKind read_churn_kind(const TomlValue& word) {
  word.position_in({"link_down", "link_cut", "cost", "drain", "crash", "pause", "stop", "stall"});
  return read_event_kind(word);
}

template <typename ReadTime>
std::pair<Duration, Duration> read_time_range(const TomlValue& range, ReadTime read_time) {
  const std::vector<TomlValue> ends = range.is_array() ? range.array() : std::vector{range, range};
  if (ends.size() != 2 || read_time(ends[0]) > read_time(ends[1]))
    range.fail("write a time, or [shortest, longest]");
  return {read_time(ends[0]), read_time(ends[1])};
}

void read_holds(const TomlTable& table, Churn& churn) {
  const auto range = table.optional("hold_s");
  if (!range) return;
  if (churn.isolated) range->fail("isolated changes are held for batch / per_second");
  std::tie(churn.shortest_hold, churn.longest_hold) =
      read_time_range(*range, [](const TomlValue& time) { return from_seconds(time.number(0.2, 3600)); });
  if (churn.shortest_hold > churn.to - churn.from)
    range->fail("no change can last so long between from and to");
}

void read_stalls(const TomlTable& table, Churn& churn) {
  if (const auto range = table.optional("stall_ms"))
    std::tie(churn.shortest_stall, churn.longest_stall) = read_time_range(*range, read_stall_time);
  churn.stall_loss = static_cast<float>(table.number_or("stall_loss", 0, 0, 1));
}

void read_churn(const TomlValue& value, Scenario& scenario) {
  const TomlTable table = value.table({"from", "to", "per_second", "kinds", "isolated", "batch",
                                       "probed_only", "hold_s", "stall_ms", "stall_loss"});
  const double end = to_seconds(scenario.duration);
  const double from = table.number_or("from", 0, 0, end);
  Churn churn{.from = from_seconds(from),
              .to = from_seconds(table.number_or("to", end, from, end)),
              .per_second = table.required("per_second").number(0.001, 10'000),
              .isolated = table.boolean_or("isolated", false),
              .batch = table.integer_or("batch", 1, 1, 1000),
              .probed_only = table.boolean_or("probed_only", false)};
  for (const TomlValue& word : table.required("kinds").array()) churn.kinds.push_back(read_churn_kind(word));
  read_holds(table, churn);
  read_stalls(table, churn);
  if (churn.kinds.empty()) table.fail("kinds is empty");
  if (churn.batch > 1 && !churn.isolated) table.fail("batch needs isolated = true");
  if (churn.probed_only && scenario.traffic.probes.empty()) table.fail("probed_only needs traffic.probes");
  const double events = to_seconds(churn.to - churn.from) * churn.per_second;
  if (static_cast<double>(scenario.events.size()) + events > kMaxChurnEvents) {
    table.fail("a scenario holds at most 200,000 changes");
  }
  add_churn(scenario, churn);
}

void read_capacity(const TomlValue& value, Scenario& scenario) {
  const TomlTable table = value.table({"load", "queue_ms", "known", "room"});
  CapacitySettings capacity{.load = table.number_or("load", 1, 0.001, 1000),
                            .known = table.boolean_or("known", true),
                            .room = table.boolean_or("room", true),
                            .scaled = table.has("load")};
  if (const auto queue = table.optional("queue_ms"))
    capacity.queue = from_seconds(queue->number(0.1, 10'000) / 1000);
  const auto is_stated = [](const TopologyLink& link) { return link.capacity_mbps.has_value(); };
  if (!capacity.scaled && std::ranges::none_of(scenario.topology.links(), is_stated)) {
    table.fail("no link of the map has a capacity_mbps, so set load");
  }
  if (capacity.scaled && scenario.traffic.pps == 0 && scenario.traffic.probes.empty()) {
    table.fail("capacities are scaled to the traffic, so set traffic.pps or traffic.probes");
  }
  if (capacity.shrinks() && scenario.duration <= kShrunkBy) {
    table.fail(fmt::format("a load over {} is reached only after {} s, so raise duration_s",
                           kHighestStartingLoad, to_seconds(kShrunkBy)));
  }
  limit_capacity(scenario, capacity);
}

}  // namespace

Scenario load_scenario(const std::filesystem::path& path, std::optional<std::uint64_t> seed,
                       std::vector<std::string>* notices) {
  const TomlTable root =
      read_toml_file(path).table({"topology", "seed", "upgraded", "duration_s", "events", "traffic",
                                  "capacity", "churn", "timers", "trail_rule", "fast_reroute", "mtu"});
  Scenario scenario{.topology =
                        load_topology(path.parent_path() / root.required("topology").string(), {}, notices)};
  if (scenario.topology.routers().size() < 2)
    root.required("topology").fail("a lab needs two routers or more");
  scenario.files = {path, scenario.topology.file()};
  scenario.seed = seed.value_or(root.integer_or("seed", 1, 0, kLargestSeed));
  scenario.modes = read_modes(root.optional("upgraded"), scenario);
  scenario.duration = from_seconds(root.required("duration_s").number(0.1, kLongestScenarioSeconds));
  scenario.trail_rule = root.boolean_or("trail_rule", true);
  scenario.fast_reroute = root.boolean_or("fast_reroute", false);
  scenario.mtu = root.integer_or("mtu", scenario.mtu, kMinMtu, 9000);
  if (const auto timers = root.optional("timers")) scenario.timers = read_timers(*timers);
  if (const auto traffic = root.optional("traffic")) read_traffic(*traffic, path.parent_path(), scenario);

  for (const TomlValue& value : root.array_or_empty("events")) {
    std::ranges::move(read_events(value, scenario.topology), std::back_inserter(scenario.events));
    if (scenario.events.back().at > scenario.duration) value.fail("this event comes after duration_s");
  }
  sort_by_time(scenario.events);
  for (const TomlValue& churn : root.array_or_empty("churn")) read_churn(churn, scenario);
  if (const auto capacity = root.optional("capacity")) read_capacity(*capacity, scenario);
  if (!scenario.traffic.transfers.empty() && !scenario.capacity) {
    root.required("traffic").fail("transfers take all that they can get, so they need a [capacity] section");
  }
  return scenario;
}

}  // namespace plantain
