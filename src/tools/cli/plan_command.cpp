#include <fmt/format.h>

#include <nlohmann/json.hpp>
#include <set>
#include <sstream>

#include "common/input/input_error.hpp"
#include "common/input/text_file.hpp"
#include "core/igp/largest_costs.hpp"
#include "lab/traffic/default_load.hpp"
#include "lab/traffic/traffic_model.hpp"
#include "tools/cli/notices.hpp"
#include "tools/cli/progress_line.hpp"
#include "tools/cli/topology_argument.hpp"
#include "tools/plan/rollout_plan.hpp"
#include "tools/plan/stock_plan.hpp"
#include "tools/plan/what_if.hpp"
#include "tools/provision/deployed_order.hpp"
#include "tools/topology/live_formats.hpp"

namespace plantain {
namespace {

constexpr double kMaxWeight = 1e15;

struct PlanOptions {
  TopologyArgument topology;
  std::optional<double> share;
  std::vector<std::string> routers;
  std::string routers_file;
  std::vector<std::string> demands;
  std::vector<std::string> without;
  std::string weights;
  std::string order_by = "spreading";
  std::string igp;
  std::int64_t seed = 1;
  bool capacity = false;
  bool loads = false;
  bool each_failure = false;
  bool no_order = false;
  bool json = false;
};

// Calls `take` with each line that is not blank, and says where an InputError came from.
template <typename Take>
void read_lines(const std::string& file, std::string_view if_none, const Take& take) {
  const std::string text = read_text_file(file, 16 * kMebibyte);
  if (text.find_first_not_of(" \t\r\n") == std::string::npos) throw InputError(file, std::string(if_none));
  std::istringstream lines(text);
  std::string line;
  for (std::size_t number = 1; std::getline(lines, line); ++number) {
    try {
      if (!CLI::detail::trim(line, " \t\r").empty()) take(line);
    } catch (const InputError& error) {
      throw InputError(file, number, error.what());
    }
  }
}

void upgrade_listed(const std::string& file, const Topology& topology, std::vector<Mode>& modes) {
  read_lines(file, "names no router; write one name on each line, or leave out --routers-from",
             [&](const std::string& name) { modes[topology.router_named(name)] = Mode::kMultipath; });
}

void notice_routers_left_out(const std::string& file, std::size_t with_traffic, const Topology& topology) {
  if (with_traffic < topology.routers().size())
    print_notice(
        file, fmt::format("only {} of the {} routers have traffic", with_traffic, topology.routers().size()));
}

std::vector<double> read_weights(const std::string& file, const Topology& topology) {
  const std::string form = "write a router's name and its weight on each line";
  std::vector<double> weights(topology.routers().size());
  std::set<RouterIndex> named;
  read_lines(file, "names no router; " + form, [&](const std::string& line) {
    const std::size_t gap = line.find_last_of(" \t,");
    if (gap == std::string::npos) throw InputError(form);
    const std::string name = CLI::detail::trim_copy(line.substr(0, gap), " \t,");
    const RouterIndex router = topology.router_named(name);
    if (!named.insert(router).second) throw InputError(in_quotes(name) + " has a weight already");
    weights[router] = number_within("weight", parse_number(line.substr(gap + 1)), 0, kMaxWeight);
  });
  const std::size_t with_traffic = weights.size() - std::ranges::count(weights, 0.0);
  if (with_traffic < 2) throw InputError(file, "at least two routers need a weight above zero");
  notice_routers_left_out(file, with_traffic, topology);
  return weights;
}

struct Traffic {
  std::vector<Demand> demands;  // In Mbit/s.
  bool is_measured = false;
};

void give_mean_packet_size_where_unknown(std::vector<Demand>& demands) {
  double bytes = 0;
  double packets = 0;
  for (const Demand& demand : demands) {
    if (demand.packet_bytes == 0) continue;
    bytes += demand.mbps;
    packets += demand.mbps / demand.packet_bytes;
  }
  for (Demand& demand : demands) {
    if (demand.packet_bytes == 0 && packets > 0) demand.packet_bytes = bytes / packets;
  }
}

// A REPETITA file names routers only by number, so one made for a smaller map would fit unnoticed.
Traffic read_demands(const std::vector<std::string>& files, const Topology& topology) {
  Traffic traffic;
  MeasuredDemands measured;
  for (const std::string& file : files) {
    const std::string text = read_text_file(file, 256 * kMebibyte);
    const std::size_t first = text.find_first_not_of(" \t\r\n");
    try {
      if (first == std::string::npos) throw InputError("the file is empty");
      if (text[first] == '{' || text[first] == '[') {
        Notices notices;
        measured.read(text, topology, notices);
        for (const std::string& notice : notices) print_notice(file, notice);
      } else {
        std::ranges::move(parse_repetita_demands(text, topology), std::back_inserter(traffic.demands));
      }
    } catch (const InputError& error) {
      throw InputError(file, error.what());
    }
  }
  std::set<RouterIndex> named = measured.sources;
  for (const Demand& demand : traffic.demands) named.insert({demand.from, demand.to});
  std::ranges::copy(measured.demands, std::back_inserter(traffic.demands));
  if (traffic.demands.empty()) throw InputError(files.front(), "no demand is above zero");
  notice_routers_left_out(files.size() == 1 ? files.front() : "--demands", named.size(), topology);
  give_mean_packet_size_where_unknown(traffic.demands);
  return {std::move(traffic.demands), !measured.sources.empty()};
}

std::vector<Demand> demands_in(const Scenario& scenario) {
  const double packet_bytes = mean_packet_size(scenario.traffic);
  std::vector<Demand> demands;
  for (const auto& [pair, pps] : sampled_rates(scenario, kCapacitySamples))
    demands.push_back({pair.source, pair.destination, pps * packet_bytes * 8 / 1e6, packet_bytes});
  return demands;
}

Traffic traffic_in(const Scenario& scenario) {
  constexpr double kShareThatMatters = 0.02;
  if (!sampled_large_flows(scenario, kCapacitySamples, kShareThatMatters).empty())
    print_notice(
        scenario.files.front(),
        "loads take all traffic to be finely divisible, but some flows are large, so routers may lose more");
  Traffic traffic{demands_in(scenario)};
  if (traffic.demands.empty())
    throw InputError("loads and losses need traffic: give --demands, or a scenario that has some");
  return traffic;
}

std::vector<double> link_capacities(const Scenario& scenario) {
  std::vector<double> capacities;
  if (scenario.capacity) {
    const double scale = scenario.capacity->scaled ? full_load_scale(scenario) / scenario.capacity->load : 1;
    for (const double capacity : capacities_of(scenario.topology)) capacities.push_back(scale * capacity);
  } else {
    for (const TopologyLink& link : scenario.topology.links())
      capacities.push_back(link.capacity_mbps.value_or(INFINITY));
  }
  return capacities;
}

// A bare map is a scenario with no traffic, and with no upgrade unless it is a running network's.
Scenario load_network(const TopologyArgument& argument) {
  if (lower_case(std::filesystem::path(argument.file()).extension().string()) != ".toml") {
    Topology topology = argument.load();
    if (const auto numbering = find_numbering(topology); numbering && !topology.live()) {
      topology = in_deployed_order(topology, *numbering);
      print_notice(argument.file(), "ports are numbered as in " + printable(numbering->string()));
    }
    std::vector<Mode> modes(topology.routers().size(), Mode::kLegacy);
    if (const std::optional<LiveState>& live = topology.live()) modes = live->modes;
    return {.topology = std::move(topology), .modes = std::move(modes), .traffic = {.sweep_pps = 0}};
  }
  if (argument.has_options()) throw InputError(argument.file(), "a scenario says itself how its map is read");
  Scenario scenario = load_scenario_with_notices(argument.file());
  if (!scenario.traffic.transfers.empty()) print_notice(argument.file(), "a plan ignores `transfers`");
  if (std::ranges::any_of(scenario.events,
                          [](const Event& event) { return event.kind != EventKind::kShrink; }))
    print_notice(argument.file(), "a plan ignores events and churn; name failures with --without");
  return scenario;
}

std::vector<Mode> modes_for(const PlanOptions& options, const Scenario& scenario) {
  const Topology& topology = scenario.topology;
  std::vector<Mode> modes =
      options.share ? draw_modes(topology.routers().size(), *options.share, options.seed) : scenario.modes;
  for (const std::string& name : options.routers) modes[topology.router_named(name)] = Mode::kMultipath;
  if (!options.routers_file.empty()) upgrade_listed(options.routers_file, topology, modes);
  return modes;
}

std::string report_loads(const PlanOptions& options, const Scenario& scenario, const std::vector<Mode>& modes,
                         const Traffic& traffic) {
  std::vector<Failure> without;
  without.reserve(options.without.size());
  for (const std::string& name : options.without) without.push_back(failure_named(name, scenario.topology));
  const WhatIf network(scenario.topology, modes, link_capacities(scenario), traffic.demands, scenario.mtu);
  LoadPlan plan{network, without, network.without(without)};
  ProgressLine progress;
  if (options.each_failure) plan.costs = network.each_failure(std::ref(progress));
  progress.wipe();
  return options.json ? to_json(plan) : to_text(plan);
}

std::string report_rollout(const PlanOptions& options, const Scenario& scenario,
                           const std::vector<Mode>& modes, const Traffic& given) {
  const Topology& topology = scenario.topology;
  RolloutQuestion question{
      .modes = modes,
      .seed = static_cast<std::uint64_t>(options.seed),
      .order_by = options.order_by == "capacity" ? OrderBy::kCapacity : OrderBy::kSpreading,
      .mtu = scenario.mtu};
  if (options.no_order) question.order_by = OrderBy::kNothing;
  if (!given.demands.empty()) {
    question.demands = given.demands;
    question.has_demands_in_mbps = true;
  } else if (!options.weights.empty()) {
    question.weights = read_weights(options.weights, topology);
  } else {
    question.demands = demands_in(scenario);
    for (const auto& [pair, part] : sampled_large_flows(scenario, kCapacitySamples, kShareOfLargeFlow))
      question.large_flows.push_back(
          {static_cast<NodeIndex>(pair.source), static_cast<NodeIndex>(pair.destination), part});
  }
  if (!options.igp.empty()) {
    // As docs/guide/stock-routers.md sets each up.
    const bool is_ospf = options.igp == "ospf";
    const StockPlan plan = plan_among_stock_routers(
        topology, question, is_ospf ? LinkSubnets::kSuppressed : LinkSubnets::kAdvertised,
        is_ospf ? kLargestOspfCost : kLargestIsisCost);
    return options.json ? to_json(plan, topology) : to_text(plan, topology);
  }
  question.wants_capacity = options.capacity || !question.demands.empty() || !question.weights.empty();
  ProgressLine progress;
  const RolloutPlan plan = plan_rollout(topology, question, std::ref(progress));
  progress.wipe();
  return options.json ? to_json(plan, topology) : to_text(plan, topology);
}

std::string report(const PlanOptions& options) {
  const Scenario scenario = load_network(options.topology);
  const std::vector<Mode> modes = modes_for(options, scenario);
  const Traffic given =
      options.demands.empty() ? Traffic{} : read_demands(options.demands, scenario.topology);
  if (options.loads || options.each_failure || !options.without.empty())
    return report_loads(options, scenario, modes, given.demands.empty() ? traffic_in(scenario) : given);
  std::string rollout = report_rollout(options, scenario, modes, given);
  if (!given.is_measured || !options.igp.empty()) return rollout;
  const std::string loads = report_loads(options, scenario, modes, given);
  if (!options.json) return loads + '\n' + rollout;
  auto both = nlohmann::ordered_json::parse(rollout);
  both.update(nlohmann::ordered_json::parse(loads));
  return both.dump(2) + '\n';
}

ExitCode run(const PlanOptions& options) {
  const double share = options.share.value_or(0);
  if (!(share >= 0 && share <= 1)) throw InputError("--upgraded is a share, from 0 to 1");
  fmt::print("{}", report(options));
  return ExitCode::kOk;
}

void define(CLI::App& plantain) {
  CLI::App& command = *plantain.add_subcommand(
      "plan", "Show what a rollout carries, what failures lose, and what to upgrade next");
  const auto options = std::make_shared<PlanOptions>();
  options->topology.add_to(command);
  command.get_option("topology")
      ->description("A .json, .graphml, .gml or REPETITA .graph file, or a .toml scenario");
  command.add_option("--upgraded", options->share, "Take this share of the routers, 0 to 1, as upgraded")
      ->type_name("SHARE");
  command.add_option("--router", options->routers, "Take this router as upgraded; may be repeated")
      ->type_name("NAME")
      ->allow_extra_args(false);
  command
      .add_option("--routers-from", options->routers_file, "Take these as upgraded: one name on each line")
      ->type_name("FILE");
  command
      .add_option("--demands", options->demands,
                  "Routers' `show demands --json`, or a REPETITA .demands file; may be repeated. Default: "
                  "even traffic")
      ->allow_extra_args(false)
      ->type_name("FILE");
  command
      .add_option("--weights", options->weights,
                  "A name and a weight on each line; a pair's traffic is their product")
      ->type_name("FILE")
      ->excludes("--demands");
  command.add_flag("--capacity", options->capacity,
                   "Say how much the rollout carries, even with no traffic given");
  command.add_option("--seed", options->seed, "Draws --upgraded as a scenario does, and the random orders")
      ->check(CLI::Range(std::int64_t{0}, kLargestSeed).description(""))
      ->capture_default_str();
  command.add_flag("--no-order", options->no_order, "Do not propose an order of upgrades; quicker");
  command.add_option("--order-by", options->order_by, "What the proposed order should raise soonest")
      ->check(CLI::IsMember({"spreading", "capacity"}))
      ->capture_default_str()
      ->excludes("--no-order");
  CLI::Option* without =
      command
          .add_option("--without", options->without,
                      "Give loads and losses without this router, risk group or link (a,b); may be repeated")
          ->type_name("NAME")
          ->allow_extra_args(false);
  for (CLI::Option* option :
       {without,
        command.add_flag("--loads", options->loads, "Give each link's load and what is lost, in Mbit/s"),
        command
            .add_flag("--each-failure", options->each_failure,
                      "And the loss without each link, router and risk group in turn")
            ->excludes(without)})
    option->excludes("--weights", "--capacity", "--order-by");
  command
      .add_option("--igp", options->igp,
                  "The other routers are stock ones that speak this; gives tunnels and spreading")
      ->check(CLI::IsMember({"ospf", "isis"}))
      ->excludes("--capacity", "--order-by", "--loads", "--without", "--each-failure");
  command.add_flag("--json", options->json, "Print JSON, with every list in full");
  // As a shell's pattern gives them. If --demands took them itself, it would also take a topology that
  // follows it.
  command
      .add_option_function<std::vector<std::string>>(
          "more-demands",
          [options](const std::vector<std::string>& files) {
            std::ranges::copy(files, std::back_inserter(options->demands));
          },
          "Further files for --demands")
      ->type_name("FILE")
      ->needs("--demands");
  on_run(command, [options] { return run(*options); });
}

const CommandRegistration kRegistration(define);

}  // namespace
}  // namespace plantain
