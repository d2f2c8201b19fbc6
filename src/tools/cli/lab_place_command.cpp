// plantain lab place
#include <fmt/core.h>

#include "lab/runner/placement.hpp"
#include "tools/cli/lab_group.hpp"
#include "tools/cli/notices.hpp"

namespace plantain {
namespace {

struct Arguments {
  std::string scenario;
  std::string hosts;
};

ExitCode show_plan(const Arguments& arguments) {
  const HostPlan plan =
      plan_hosts(load_scenario_with_notices(arguments.scenario), load_hosts(arguments.hosts));
  fmt::print("host  routers  cores  Mbit/s\n");
  for (std::size_t host = 0; host < plan.demands.size(); ++host) {
    const HostDemand& demand = plan.demands[host];
    fmt::print("{:4}  {:7}  {:5.2f}  {:6.0f}\n", host, demand.routers, demand.cores(), demand.mbit());
  }
  for (const std::string& excess : plan.excesses) fmt::print(stderr, "Too much: {}\n", excess);
  return plan.excesses.empty() ? ExitCode::kOk : ExitCode::kAnswerIsNo;
}

void define(CLI::App& plantain) {
  auto arguments = std::make_shared<Arguments>();
  CLI::App& command =
      *lab_group(plantain).add_subcommand("place", "Estimate what a scenario will ask of each host");
  command.footer("Exits 1 if that is more than the host list says a host has.");
  command.add_option("scenario", arguments->scenario, "Scenario file")->required()->type_name("FILE");
  command.add_option("--hosts", arguments->hosts, "Every host's address, one a line")
      ->required()
      ->type_name("FILE");
  on_run(command, [arguments] { return show_plan(*arguments); });
}

const CommandRegistration kRegistration(define);

}  // namespace
}  // namespace plantain
