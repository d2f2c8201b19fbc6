#include <algorithm>
#include <set>

#include "daemon/config/value_readers.hpp"
#include "lab/scenario/churn.hpp"
#include "lab/scenario/event_reader.hpp"
#include "lab/scenario/scenario_file.hpp"

namespace plantain {
namespace {

constexpr std::int64_t kMaxFlows = 1'000'000'000;
constexpr std::int64_t kMaxProbes = 100'000;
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

std::vector<RouterPair> read_pairs(const std::vector<TomlValue>& values, const Topology& topology) {
  std::vector<RouterPair> pairs;
  std::set<RouterPair> seen;
  for (const TomlValue& value : values) {
    const std::vector<TomlValue> ends = value.array();
    if (ends.size() != 2) value.fail(R"(a pair is ["source", "destination"])");
    const RouterPair pair{read_router(ends[0], topology), read_router(ends[1], topology)};
    if (pair.source == pair.destination) value.fail("a pair needs two different routers");
    if (!seen.insert(pair).second) value.fail("this pair is listed twice");
    pairs.push_back(pair);
  }
  return pairs;
}

void read_probes(const TomlValue& value, Scenario& scenario) {
  const TomlTable table = value.table({"pairs", "pps", "traced"});
  TrafficSettings& traffic = scenario.traffic;
  const TomlValue pairs = table.required("pairs");
  traffic.probes = pairs.is_array() ? read_pairs(pairs.array(), scenario.topology)
                                    : draw_pairs(scenario.topology.routers().size(),
                                                 pairs.integer(0, kMaxProbes), scenario.seed);
  traffic.probe_pps = table.number_or("pps", traffic.probe_pps, 1, 1e6);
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

void read_traffic(const TomlValue& value, Scenario& scenario) {
  const TomlTable table =
      value.table({"flows", "pps", "sizes", "zipf", "pairs", "probes", "sweep_pps", "traced", "rests"});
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
  if (const auto sweep = table.optional("sweep_pps")) traffic.sweep_pps = sweep->number(0, kMaxPps);
  traffic.traced = table.number_or("traced", 1, 0, 1);
  if (const auto probes = table.optional("probes")) read_probes(*probes, scenario);
  for (const TomlValue& rest : table.array_or_empty("rests")) read_rest(rest, scenario);
}

EventKind read_churn_kind(const TomlValue& word) {
  word.position_in({"link_down", "link_cut", "cost", "drain", "crash", "pause", "stop"});
  return read_event_kind(word);
}

void read_churn(const TomlValue& value, Scenario& scenario) {
  const TomlTable table =
      value.table({"from", "to", "per_second", "kinds", "isolated", "batch", "probed_only"});
  const double end = to_seconds(scenario.duration);
  const double from = table.number_or("from", 0, 0, end);
  Churn churn{.from = from_seconds(from),
              .to = from_seconds(table.number_or("to", end, from, end)),
              .per_second = table.required("per_second").number(0.001, 10'000),
              .isolated = table.boolean_or("isolated", false),
              .batch = table.integer_or("batch", 1, 1, 1000),
              .probed_only = table.boolean_or("probed_only", false)};
  for (const TomlValue& word : table.required("kinds").array()) churn.kinds.push_back(read_churn_kind(word));
  if (churn.kinds.empty()) table.fail("kinds is empty");
  if (churn.batch > 1 && !churn.isolated) table.fail("batch needs isolated = true");
  if (churn.probed_only && scenario.traffic.probes.empty()) table.fail("probed_only needs traffic.probes");
  const double events = to_seconds(churn.to - churn.from) * churn.per_second;
  if (static_cast<double>(scenario.events.size()) + events > kMaxChurnEvents) {
    table.fail("a scenario holds at most 200,000 changes");
  }
  add_churn(scenario, churn);
}

}  // namespace

Scenario load_scenario(const std::filesystem::path& path, std::optional<std::uint64_t> seed,
                       std::vector<std::string>* notices) {
  const TomlTable root = read_toml_file(path).table({"topology", "seed", "upgraded", "duration_s", "events",
                                                     "traffic", "churn", "timers", "trail_rule", "mtu"});
  Scenario scenario{.topology =
                        load_topology(path.parent_path() / root.required("topology").string(), {}, notices)};
  if (scenario.topology.routers().size() < 2)
    root.required("topology").fail("a lab needs two routers or more");
  scenario.seed = seed.value_or(root.integer_or("seed", 1, 0, kLargestSeed));
  scenario.modes = read_modes(root.optional("upgraded"), scenario);
  scenario.duration = from_seconds(root.required("duration_s").number(0.1, kLongestScenarioSeconds));
  scenario.trail_rule = root.boolean_or("trail_rule", true);
  scenario.mtu = root.integer_or("mtu", scenario.mtu, kMinMtu, 9000);
  if (const auto timers = root.optional("timers")) scenario.timers = read_timers(*timers);
  if (const auto traffic = root.optional("traffic")) read_traffic(*traffic, scenario);

  for (const TomlValue& value : root.array_or_empty("events")) {
    scenario.events.push_back(read_event(value, scenario.topology));
    if (scenario.events.back().at > scenario.duration) value.fail("this event comes after duration_s");
  }
  sort_by_time(scenario.events);
  for (const TomlValue& churn : root.array_or_empty("churn")) read_churn(churn, scenario);
  return scenario;
}

}  // namespace plantain
