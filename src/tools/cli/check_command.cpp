#include "lab/check/outside_faults.hpp"
#include "lab/check/run_folder.hpp"
#include "lab/runner/host_assignment.hpp"
#include "tools/cli/command.hpp"
#include "tools/cli/report_options.hpp"

namespace plantain {
namespace {

struct Arguments {
  std::vector<std::string> folders;
  std::string faults;
  ReportOptions report;
};

ExitCode check_folders(const Arguments& arguments) {
  arguments.report.check_files({arguments.faults});
  SavedRun saved({arguments.folders.begin(), arguments.folders.end()});
  const Topology& topology = saved.run().scenario.topology;
  if (!arguments.faults.empty()) {
    const auto assign_hosts = [&](std::size_t hosts) {
      return load_assignment(arguments.folders, topology, hosts);
    };
    std::ranges::move(load_outside_faults(arguments.faults, topology, assign_hosts),
                      std::back_inserter(saved.run().outside_events));
  }
  return arguments.report.conclude(saved.run());
}

void define(CLI::App& plantain) {
  auto arguments = std::make_shared<Arguments>();
  CLI::App* command = plantain.add_subcommand("check", "Judge the five promises from a lab's saved traces");
  command->footer(
      "Prints each offending packet's journey. Exits 0 if every promise held, 1 if one broke,\nand 2 if the "
      "traces cannot be judged.");
  command->add_option("folders", arguments->folders, "A run's folder, or those of all its hosts")
      ->required()
      ->type_name("DIR");
  command->add_option("--faults", arguments->faults, "Faults that were made from outside the lab, as TOML")
      ->type_name("FILE");
  arguments->report.add_to(*command);
  on_run(*command, [arguments] { return check_folders(*arguments); });
}

const CommandRegistration kRegistration(define);

}  // namespace
}  // namespace plantain
