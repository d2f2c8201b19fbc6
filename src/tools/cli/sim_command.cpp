#include <fmt/format.h>
#include <unistd.h>

#include <fstream>
#include <iostream>

#include "common/base/parallel.hpp"
#include "common/input/input_error.hpp"
#include "common/input/text_file.hpp"
#include "lab/scenario/scenario_file.hpp"
#include "lab/sim/campaign.hpp"
#include "lab/sim/random_network.hpp"
#include "tools/cli/notices.hpp"
#include "tools/cli/progress_line.hpp"
#include "tools/cli/report_options.hpp"

namespace plantain {
namespace {

constexpr unsigned kMaxJobs = 1024;
constexpr std::size_t kMaxDrawnRouters = 2000;

struct SimOptions {
  std::string scenario;
  std::optional<std::uint64_t> seed;
  ReportOptions report;
  bool rough = false;
  bool fast_reroute = false;
  bool log = false;
  int thin = 1;

  sim::Campaign campaign{.schedules = 0, .jobs = usable_cores()};
  std::string save;
};

ExitCode run_scenario(const SimOptions& options) {
  Scenario scenario = load_scenario_with_notices(options.scenario, options.seed);
  scenario.fast_reroute |= options.fast_reroute;
  if (std::ranges::count(scenario.events, EventKind::kStarve, &Event::kind) > 0)
    throw InputError("only `plantain lab` plays starve, since the simulator's routers need no CPU");
  if (options.thin > 1) require_rates_to_follow_traffic(scenario, "--thin");
  thin_traffic(scenario.traffic, options.thin);
  options.report.check_files(scenario.files);
  const bool encrypt = options.campaign.encrypt;
  const sim::Hosts hosts =
      options.rough ? sim::draw_rough_hosts(scenario, encrypt) : sim::Hosts{.encrypt = encrypt};
  ProgressLine line;
  const Progress show_progress = options.log ? Progress(ignore_progress) : std::ref(line);
  sim::Outcome outcome = sim::simulate(scenario, hosts, options.report.check_options(),
                                       options.log ? &std::cout : nullptr, show_progress);
  line.wipe();
  if (options.thin > 1)
    outcome.report.notes.push_back(fmt::format("the traffic was thinned {} times", options.thin));
  for (const std::string& defect : outcome.defects) outcome.report.notes.push_back("defect: " + defect);
  outcome.report.has_defects = !outcome.defects.empty();

  fmt::print("fingerprint {:016x}\n", outcome.fingerprint);
  return options.report.publish(outcome.report, scenario.topology);
}

bool holds_other_than(const std::filesystem::path& file, const std::string& text) {
  std::ifstream stream(file, std::ios::binary);
  return exists(file) && std::string(std::istreambuf_iterator<char>(stream), {}) != text;
}

// A schedule that was saved earlier may since have been edited, or been drawn by another release.
std::filesystem::path save(const std::filesystem::path& folder, const Scenario& scenario) {
  for (int copy = 1;; ++copy) {
    const std::string name =
        fmt::format("seed-{}{}", scenario.seed, copy == 1 ? "" : fmt::format(".{}", copy));
    const std::string map = to_json(scenario.topology);
    const std::string schedule = to_toml(scenario, name + ".json");
    if (holds_other_than(folder / (name + ".json"), map) ||
        holds_other_than(folder / (name + ".toml"), schedule))
      continue;
    write_text_file(folder / (name + ".json"), map);
    write_text_file(folder / (name + ".toml"), schedule);
    return folder / (name + ".toml");
  }
}

void print_failure(const SimOptions& options, const Scenario& scenario, const sim::Outcome& outcome) {
  fmt::print("seed {} ({}, {} routers): {}\n", scenario.seed, scenario.topology.name(), scenario.modes.size(),
             sim::failure_text(outcome));
  const char* const sim = options.campaign.encrypt ? "sim --encrypt" : "sim";
  if (options.save.empty()) {
    const auto routers = options.campaign.routers;
    fmt::print("  replay: plantain {} --random 1 --seed {}{}{}{}{} --save DIR\n", sim, scenario.seed,
               routers ? fmt::format(" --routers {}", *routers) : "",
               options.campaign.transfers ? " --transfers" : "",
               options.campaign.restarts ? " --restarts" : "", options.campaign.bundles ? " --bundles" : "");
  } else {
    fmt::print("  replay: plantain {} --rough {}\n", sim, save(options.save, scenario).string());
  }
  std::fflush(stdout);
}

ExitCode run_random(const SimOptions& options) {
  sim::Campaign campaign = options.campaign;
  campaign.first_seed = options.seed.value_or(1);
  if (!options.save.empty()) std::filesystem::create_directories(options.save);
  const bool show_progress = isatty(STDERR_FILENO) != 0;
  const sim::CampaignTotals totals = sim::run_campaign(
      campaign,
      [&](const Scenario& scenario, const sim::Outcome& outcome, const sim::CampaignTotals& so_far) {
        if (outcome.verdict() != Verdict::kHeld) {
          print_failure(options, scenario, outcome);
        } else if (campaign.schedules == 1 && !options.save.empty()) {
          save(options.save, scenario);
        }
        if (const std::uint64_t withdrawn = outcome.report.false_link_downs; withdrawn > 0) {
          fmt::print("note: in seed {}, {} healthy links were withdrawn\n", scenario.seed, withdrawn);
          std::fflush(stdout);
        }
        if (show_progress) fmt::print(stderr, "{} of {}\r", so_far.schedules, campaign.schedules);
      });
  fmt::print("{}", sim::summary_text(totals));
  return static_cast<ExitCode>(totals.verdict());
}

void define_random(CLI::App& command, SimOptions& options, CLI::Option* scenario) {
  CLI::Option* random = command
                            .add_option("--random", options.campaign.schedules,
                                        "Draw N networks with faults, one for each seed")
                            ->type_name("N")
                            ->check(CLI::Range(1, 1'000'000'000).description(""))
                            ->excludes(scenario)
                            ->excludes("--report", "--html");
  command
      .add_option("--routers", options.campaign.routers, "Routers in each drawn network (default: drawn too)")
      ->check(CLI::Range(sim::kFewestRouters, kMaxDrawnRouters))
      ->needs(random);
  command
      .add_flag("--transfers", options.campaign.transfers,
                "Give links capacities, and TCP-like flows that fill some")
      ->needs(random);
  command.add_flag("--bundles", options.campaign.bundles, "Make some links bundles of equal ones")
      ->needs(random);
  command
      .add_flag("--restarts", options.campaign.restarts, "Add restarts of routers to every burst of faults")
      ->needs(random);
  command.add_option("--jobs", options.campaign.jobs, "Threads (default: one for each core)")
      ->check(CLI::Range(1U, kMaxJobs))
      ->needs(random);
  command.add_flag("--fail-fast", options.campaign.stop_at_failure, "Stop at the first failure")
      ->needs(random);
  command
      .add_option("--save", options.save,
                  "Write the scenario and topology of each failure, or of the only run")
      ->type_name("DIR")
      ->needs(random);
}

void define(CLI::App& plantain) {
  auto options = std::make_shared<SimOptions>();
  CLI::App* command =
      plantain.add_subcommand("sim", "Run the routers' own code in virtual time and judge it");
  CLI::Option* scenario =
      command->add_option("scenario", options->scenario, "Scenario file, as for the lab")->type_name("FILE");
  command->add_option("--seed", options->seed, "Replaces the scenario's seed; with --random, the first seed")
      ->check(CLI::Range(std::int64_t{0}, std::int64_t{1} << 62).description(""));
  options->report.add_to(*command);
  command->add_flag("--rough", options->rough, "Slow, stalling hosts drawn from the seed, as --random uses")
      ->needs(scenario);
  command->add_flag("--fast-reroute", options->fast_reroute, "Turn fast_reroute on in every router")
      ->needs(scenario);
  command->add_flag("--encrypt", options->campaign.encrypt,
                    "Encrypt most links, turn that on and off on some, and renew keys every 2 s");
  command->add_flag("--log", options->log, "Print each event, link change and advertisement")
      ->needs(scenario);
  command->add_option("--thin", options->thin, "Divide flows and packet rates by N; probes keep 50 packets/s")
      ->type_name("N")
      ->check(CLI::Range(1, 1'000'000).description(""))
      ->needs(scenario);
  define_random(*command, *options, scenario);
  on_run(*command, [options] {
    if (options->campaign.schedules > 0) return run_random(*options);
    if (options->scenario.empty()) throw InputError("give a scenario file, or --random N");
    return run_scenario(*options);
  });
}

const CommandRegistration kRegistration(define);

}  // namespace
}  // namespace plantain
