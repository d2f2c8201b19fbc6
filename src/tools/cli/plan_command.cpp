#include <fmt/format.h>

#include <set>
#include <sstream>

#include "common/input/input_error.hpp"
#include "common/input/text_file.hpp"
#include "lab/scenario/scenario.hpp"
#include "tools/cli/notices.hpp"
#include "tools/cli/topology_argument.hpp"
#include "tools/plan/rollout_plan.hpp"

namespace plantain {
namespace {

struct PlanOptions {
  TopologyArgument topology;
  double share = 0;
  std::vector<std::string> routers;
  std::string routers_file;
  std::string demands;
  std::int64_t seed = 1;
  bool no_order = false;
  bool json = false;
};

void upgrade_listed(const std::string& file, const Topology& topology, std::vector<Mode>& modes) {
  const std::string text = read_text_file(file, 16 * kMebibyte);
  if (text.find_first_not_of(" \t\r\n") == std::string::npos)
    throw InputError(file, "names no router; write one name on each line, or leave out --routers-from");
  std::istringstream lines(text);
  std::string line;
  for (std::size_t number = 1; std::getline(lines, line); ++number) {
    const std::string name = CLI::detail::trim_copy(line, " \t\r");
    try {
      if (!name.empty()) modes[topology.router_named(name)] = Mode::kMultipath;
    } catch (const InputError& error) {
      throw InputError(file, number, error.what());
    }
  }
}

// The file names routers only by number, so one made for a smaller map would fit unnoticed.
std::vector<Demand> read_demands(const std::string& file, const Topology& topology) {
  std::vector<Demand> demands = load_demands(file, topology);
  if (demands.empty()) throw InputError(file, "no demand is above zero");
  std::set<RouterIndex> named;
  for (const Demand& demand : demands) named.insert({demand.from, demand.to});
  if (named.size() < topology.routers().size())
    print_notice(
        file, fmt::format("only {} of the {} routers have traffic", named.size(), topology.routers().size()));
  return demands;
}

ExitCode run(const PlanOptions& options) {
  if (!(options.share >= 0 && options.share <= 1)) throw InputError("--upgraded is a share, from 0 to 1");
  const Topology topology = options.topology.load();
  RolloutQuestion question{.modes = draw_modes(topology.routers().size(), options.share, options.seed),
                           .seed = static_cast<std::uint64_t>(options.seed),
                           .wants_order = !options.no_order};
  for (const std::string& name : options.routers)
    question.modes[topology.router_named(name)] = Mode::kMultipath;
  if (!options.routers_file.empty()) upgrade_listed(options.routers_file, topology, question.modes);
  if (!options.demands.empty()) question.demands = read_demands(options.demands, topology);
  const RolloutPlan plan = plan_rollout(topology, question);
  fmt::print("{}", options.json ? to_json(plan, topology) : to_text(plan, topology));
  return ExitCode::kOk;
}

void define(CLI::App& plantain) {
  CLI::App& command =
      *plantain.add_subcommand("plan", "Show which pairs can spread, and what to upgrade next");
  const auto options = std::make_shared<PlanOptions>();
  options->topology.add_to(command);
  command.add_option("--upgraded", options->share, "Take this share of the routers, 0 to 1, as upgraded")
      ->type_name("SHARE");
  command.add_option("--router", options->routers, "Take this router as upgraded; may be repeated")
      ->type_name("NAME")
      ->allow_extra_args(false);
  command
      .add_option("--routers-from", options->routers_file, "Take these as upgraded: one name on each line")
      ->type_name("FILE");
  command.add_option("--demands", options->demands, "A REPETITA .demands file. Default: even traffic")
      ->type_name("FILE");
  command.add_option("--seed", options->seed, "Draws --upgraded as a scenario does, and the random orders")
      ->check(CLI::Range(std::int64_t{0}, kLargestSeed).description(""))
      ->capture_default_str();
  command.add_flag("--no-order", options->no_order, "Do not propose an order of upgrades; quicker");
  command.add_flag("--json", options->json, "Print JSON, with every list in full");
  on_run(command, [options] { return run(*options); });
}

const CommandRegistration kRegistration(define);

}  // namespace
}  // namespace plantain
