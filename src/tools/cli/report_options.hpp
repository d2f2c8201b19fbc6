#pragma once

#include <string>

#include "lab/check/checker.hpp"
#include "tools/cli/command.hpp"
#include "tools/cli/output_files.hpp"

namespace plantain {

// --report and --html, for every command that ends in a verdict.
class ReportOptions {
 public:
  // This object must stay where it is until the command has run.
  void add_to(CLI::App& command);
  // Throws if a file could not be written, so that a long run is not wasted on a mistyped name, or if it
  // would replace one of `inputs`.
  void check_files(const Paths& inputs) const;
  CheckOptions check_options() const { return {.collect_paths = !html_.empty()}; }
  // Prints the verdict and any offences, and writes the files.
  ExitCode publish(const Report& report, const Topology& topology) const;
  ExitCode conclude(const Run& run) const {
    return publish(check(run, check_options()), run.scenario.topology);
  }

 private:
  std::string report_;
  std::string html_;
};

}  // namespace plantain
