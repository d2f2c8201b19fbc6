// plantain lab run
#include <fmt/core.h>

#include "common/base/parallel.hpp"
#include "common/input/input_error.hpp"
#include "daemon/config/router_config.hpp"
#include "lab/check/run_files.hpp"
#include "lab/check/run_folder.hpp"
#include "lab/runner/fit.hpp"
#include "lab/runner/host_group.hpp"
#include "lab/runner/host_run.hpp"
#include "lab/runner/interruption.hpp"
#include "lab/runner/placement.hpp"
#include "lab/runner/work_folder.hpp"
#include "tools/cli/lab_group.hpp"
#include "tools/cli/notices.hpp"
#include "tools/cli/report_options.hpp"

namespace plantain {
namespace {

namespace fs = std::filesystem;

constexpr double kLatestStart = 9e9;
constexpr double kLongestWait = 86'400;

struct RunArguments {
  std::string scenario;
  std::optional<std::uint64_t> seed;
  bool fit = false;
  bool fast_reroute = false;
  std::string out;
  std::string state;
  ReportOptions report;

  std::string hosts;
  std::size_t host = 0;
  std::string keys;
  std::optional<double> start;
  double wait = 120;
};

SharedRun read_shared_run(const RunArguments& arguments) {
  SharedRun shared{load_hosts(arguments.hosts), arguments.host, load_keys(arguments.keys),
                   std::chrono::system_clock::time_point(from_seconds(arguments.start.value_or(0)))};
  if (shared.own_index >= shared.hosts.size()) {
    throw InputError(arguments.hosts, fmt::format("it lists {} hosts, counted from 0, so there is no host {}",
                                                  shared.hosts.size(), shared.own_index));
  }
  return shared;
}

// A host that is started again during a run gets another folder. The last one is unused.
std::vector<fs::path> run_folders_of(const fs::path& out, std::size_t host) {
  std::vector<fs::path> folders{out / fmt::format("host-{}", host)};
  while (fs::exists(folders.back()))
    folders.push_back(out / fmt::format("host-{}.{}", host, folders.size() + 1));
  return folders;
}

fs::path router_folder_in(const fs::path& out, const RunArguments& arguments) {
  return arguments.state.empty() ? out / "routers" : fs::path(arguments.state);
}

// A power cut can take any part of the traces and leave no sign of that, so none of them is judged.
void set_aside_if_cut_short(const fs::path& folder) {
  if (!fs::exists(folder / kRunFile) || fs::exists(folder / kPackedFile)) return;
  fs::path aside = folder.string() + ".cut-short";
  for (int nth = 2; fs::exists(aside); ++nth) aside = fmt::format("{}.cut-short.{}", folder.string(), nth);
  fs::rename(folder, aside);
  fs::rename(aside / kRunFile, aside / "cut-short.json");
}

ExitCode run_in_group(const Scenario& scenario, const RunArguments& arguments) {
  SharedRun shared = read_shared_run(arguments);
  HostGroup group(scenario, shared.hosts, shared.own_index, shared.keys.front(), arguments.out,
                  from_seconds(arguments.wait));
  shared.group = &group;
  const fs::path folder = group.folder_of(shared.own_index);
  if (shared.own_index == 0) {
    fs::create_directories(arguments.out);
    arguments.report.check_files(scenario.files);
  }
  const bool is_finished = fs::exists(folder / kRunFile) && fs::exists(folder / kPackedFile);
  if (fs::exists(folder / kJudgedFile) || (is_finished && !holds_run_of(folder, scenario)))
    throw InputError(arguments.out, "it already holds a run");
  if (is_finished) {
    fmt::print(stderr, "{} holds a finished run that was never judged\n", printable(folder.string()));
  } else {
    set_aside_if_cut_short(folder);
    run_on_this_host(scenario, {.run_folder = folder,
                                .router_folder = router_folder_in(arguments.out, arguments),
                                .shared = shared});
    pack_run_folder(folder, scenario);
  }
  const int code = group.conclude([&] {
    fmt::print(stderr, "Judging the traces\n");
    std::vector<fs::path> folders;
    for (std::size_t host = 0; host < shared.hosts.size(); ++host) {
      if (fs::is_directory(group.folder_of(host))) folders.push_back(group.folder_of(host));
    }
    return static_cast<int>(arguments.report.conclude(SavedRun(folders).run()));
  });
  if (shared.own_index != 0) fmt::print("Host 0 has the report, and exits with {}.\n", code);
  return static_cast<ExitCode>(code);
}

// With --start, the labs never speak to each other.
ExitCode run_share(const Scenario& scenario, const RunArguments& arguments) {
  const fs::path out = arguments.out;
  const std::vector<fs::path> folders = run_folders_of(out, arguments.host);
  const HostOptions options{.run_folder = folders.back(),
                            .router_folder = router_folder_in(out, arguments),
                            .shared = read_shared_run(arguments)};
  if (folders.size() > 1 && options.shared->start > std::chrono::system_clock::now())
    throw InputError(out, "it already holds a run");
  HostStats stats = run_on_this_host(scenario, options);
  for (const fs::path& folder : folders) pack_run_folder(folder, scenario);
  stats.problems.insert(stats.problems.end(), stats.shortfalls.begin(), stats.shortfalls.end());
  for (const std::string& problem : stats.problems) fmt::print(stderr, "Problem: {}\n", problem);
  fmt::print("Gather {} with the other hosts' folders, and give them to `plantain check`.\n",
             printable(out.string()));
  if (!stats.deaths.empty()) return ExitCode::kAnswerIsNo;
  return stats.problems.empty() ? ExitCode::kOk : ExitCode::kCouldNotRun;
}

ExitCode run_whole(Scenario scenario, const RunArguments& arguments) {
  arguments.report.check_files(scenario.files);
  WorkFolder folder(arguments.out);
  HostOptions options{.run_folder = folder.path(),
                      .router_folder = router_folder_in(folder.path(), arguments)};
  const std::string fitted = arguments.fit ? fit_to_machine(scenario, options.fitting, usable_cores()) : "";
  if (arguments.fit) fmt::print(stderr, "{}\n", fitted);
  const auto keep_traces = [&] {
    folder.keep();
    fmt::print("Traces and logs are in {}\n", printable(folder.path().string()));
  };
  try {
    run_on_this_host(scenario, options);
    fmt::print(stderr, "Judging the traces\n");
    const SavedRun saved({folder.path()});
    Report report = check(saved.run(), arguments.report.check_options());
    if (arguments.fit) report.notes.push_back(fitted);
    const ExitCode code = arguments.report.publish(report, saved.run().scenario.topology);
    if (code != ExitCode::kOk) keep_traces();
    return code;
  } catch (const Interrupted&) {
    throw;
  } catch (const std::exception&) {
    if (fs::exists(folder.path() / kRunFile)) keep_traces();
    throw;
  }
}

void define_sharing(CLI::App& command, RunArguments& arguments) {
  CLI::Option* hosts =
      command.add_option("--hosts", arguments.hosts, "Every host's name or address, one a line")
          ->type_name("FILE");
  for (CLI::Option* option :
       {command.add_option("--host", arguments.host, "This host's place in that list, from 0")
            ->type_name("N"),
        command.add_option("--keys", arguments.keys, "The key file, the same on every host")
            ->type_name("FILE")}) {
    option->group("On several hosts")->needs(hosts);
    hosts->needs(option);
  }
  hosts->group("On several hosts")->needs("--out")->excludes("--fit");
  command.add_option("--wait", arguments.wait, "Give up on a host that is silent for so many seconds [120]")
      ->type_name("N")
      ->check(CLI::Range(1.0, kLongestWait).description(""))
      ->group("On several hosts")
      ->needs(hosts);
  command
      .add_option("--start", arguments.start, "Time 0, in seconds since 1970; nothing is gathered or judged")
      ->type_name("TIME")
      ->check(CLI::Range(0.0, kLatestStart).description(""))
      ->group("On several hosts")
      ->needs(hosts)
      ->excludes("--wait", "--report", "--html");
}

void define(CLI::App& plantain) {
  auto arguments = std::make_shared<RunArguments>();
  CLI::App& command =
      *lab_group(plantain).add_subcommand("run", "Run a scenario on real routers and judge the promises");
  command.footer(
      "Exits 0 if every promise held, 1 if one broke, and 2 if the run could not be made or judged.");
  command.add_option("scenario", arguments->scenario, "Scenario file")->required()->type_name("FILE");
  arguments->report.add_to(command);
  command.add_option("--out", arguments->out, "Keep the traces in this folder")->type_name("DIR");
  command.add_option("--state", arguments->state, "Routers' configs, logs and state [OUT/routers]")
      ->type_name("DIR");
  command.add_option("--seed", arguments->seed, "Replace the scenario's seed")
      ->type_name("N")
      ->check(CLI::Range(std::int64_t{0}, kLargestSeed).description(""));
  command.add_flag("--fit", arguments->fit, "Lower the load and slow the timers to fit this machine");
  command.add_flag("--fast-reroute", arguments->fast_reroute, "Turn fast_reroute on in every router");
  define_sharing(command, *arguments);
  on_run(command, [arguments] {
    Scenario scenario = load_scenario_with_notices(arguments->scenario, arguments->seed);
    if (!scenario.traffic.transfers.empty()) throw InputError("only `plantain sim` plays traffic.transfers");
    scenario.fast_reroute |= arguments->fast_reroute;
    if (arguments->hosts.empty()) return run_whole(std::move(scenario), *arguments);
    return arguments->start ? run_share(scenario, *arguments) : run_in_group(scenario, *arguments);
  });
}

const CommandRegistration kRegistration(define);

}  // namespace
}  // namespace plantain
