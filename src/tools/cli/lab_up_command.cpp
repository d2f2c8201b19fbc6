// plantain lab up, event and down
#include <fmt/format.h>

#include "common/input/input_error.hpp"
#include "common/input/toml.hpp"
#include "lab/runner/standing_lab.hpp"
#include "tools/cli/lab_group.hpp"
#include "tools/cli/notices.hpp"

namespace plantain {
namespace {

struct UpArguments {
  std::filesystem::path network;
  std::optional<double> upgraded;
  std::vector<std::string> hosts;
};

struct EventArguments {
  std::string kind;
  std::vector<std::string> targets;
  std::vector<std::string> settings;
};

std::shared_ptr<std::string> add_folder_option(CLI::App& command) {
  auto folder = std::make_shared<std::string>("plantain-lab");
  command.add_option("--dir", *folder, "The lab's folder")->type_name("DIR")->capture_default_str();
  return folder;
}

ExitCode bring_up(const UpArguments& arguments, const std::string& folder) {
  const bool is_scenario = arguments.network.extension() == ".toml";
  Scenario scenario = is_scenario ? load_scenario_with_notices(arguments.network)
                                  : Scenario{load_topology_with_notices(arguments.network)};
  drop_live_state(scenario.topology);
  if (arguments.upgraded || !is_scenario) {
    scenario.modes =
        draw_modes(scenario.topology.routers().size(), arguments.upgraded.value_or(1), scenario.seed);
  }
  std::vector<RouterIndex> hosts;
  hosts.reserve(arguments.hosts.size());
  for (const std::string& name : arguments.hosts) hosts.push_back(scenario.topology.router_named(name));
  return bring_lab_up(scenario, hosts, folder) ? ExitCode::kOk : ExitCode::kCouldNotRun;
}

// Spelt as in a scenario, so that one reader checks both.
std::string as_toml(const EventArguments& event) {
  std::vector<std::string> parts{"do = " + toml_string(event.kind)};
  std::vector<std::string> names;
  names.reserve(event.targets.size());
  for (const std::string& name : event.targets) names.push_back(toml_string(name));
  if (event.kind == "partition" || event.kind == "starve") {
    parts.push_back(fmt::format("routers = [{}]", fmt::join(names, ", ")));
  } else if (names.size() == 1) {
    parts.push_back("router = " + names[0]);
  } else if (!names.empty()) {
    if (names.size() == 3) names[2] = event.targets[2];
    parts.push_back(fmt::format("link = [{}]", fmt::join(names, ", ")));
  }
  for (const std::string& setting : event.settings) {
    const std::size_t equals = setting.find('=');
    if (equals == std::string::npos) throw InputError(in_quotes(setting) + " is not KEY=VALUE");
    const std::string key = setting.substr(0, equals);
    const std::string value = setting.substr(equals + 1);
    parts.push_back(
        fmt::format("{} = {}", toml_string(key),
                    key == "disk" || key == "mode" || key == "risk_group" ? toml_string(value) : value));
  }
  return fmt::format("{}", fmt::join(parts, ", "));
}

void define_up(CLI::App& lab) {
  auto arguments = std::make_shared<UpArguments>();
  CLI::App& command = *lab.add_subcommand("up", "Start a network and leave it running");
  command
      .add_option("network", arguments->network,
                  "A topology, or a scenario (.toml) for its routers and timers")
      ->required()
      ->type_name("FILE");
  command.add_option("--upgraded", arguments->upgraded, "The share of routers that run multipath [1]")
      ->type_name("SHARE")
      ->check(CLI::Range(0.0, 1.0).description(""));
  command
      .add_option("--host", arguments->hosts,
                  "Attach a host in a network namespace to this router (needs root)")
      ->type_name("ROUTER")
      ->allow_extra_args(false);
  on_run(command, [arguments, folder = add_folder_option(command)] { return bring_up(*arguments, *folder); });
}

void define_event(CLI::App& lab) {
  auto event = std::make_shared<EventArguments>();
  CLI::App& command = *lab.add_subcommand("event", "Play one of a scenario's events in a running network");
  command.footer(
      "Examples:\n  plantain lab event link_cut a b\n  plantain lab event impair a b --set loss=0.1\n"
      "  plantain lab event restart a --set mode=legacy");
  command.add_option("do", event->kind, "link_down, link_cut, link_up, cost, crash, restart, ...")
      ->required()
      ->type_name("KIND");
  command.add_option("names", event->targets, "A router, a link's two routers, or a partition's")
      ->type_name("ROUTER");
  command.add_option("--set", event->settings, "Another key of the event")
      ->type_name("KEY=VALUE")
      ->allow_extra_args(false);
  on_run(command, [event, folder = add_folder_option(command)] {
    play_in_lab(*folder, as_toml(*event));
    return ExitCode::kOk;
  });
}

void define(CLI::App& plantain) {
  CLI::App& lab = lab_group(plantain);
  define_up(lab);
  define_event(lab);
  CLI::App& down = *lab.add_subcommand("down", "Stop a running network");
  on_run(down, [folder = add_folder_option(down)] {
    take_lab_down(*folder);
    return ExitCode::kOk;
  });
}

const CommandRegistration kRegistration(define);

}  // namespace
}  // namespace plantain
