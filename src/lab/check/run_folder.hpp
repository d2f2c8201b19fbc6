// A run on disk: one folder for each HostRun. docs/guide/reports.md describes the files.
#pragma once

#include <filesystem>
#include <memory>

#include "lab/check/run.hpp"

namespace plantain {

std::string scenario_digest(const Scenario& scenario);
bool holds_run_of(const std::filesystem::path& folder, const Scenario& scenario);

// For a name that a lab needs and has not made: throws InputError if something has it.
void refuse_replacing(const std::filesystem::path& file);

// Makes the folder, which must hold no earlier run and no file with a run's names, and returns where in it
// the logs go.
std::filesystem::path create_run_folder(const std::filesystem::path& folder, const Scenario& scenario,
                                        std::size_t host);

// Writes all of `host` but its logs. Call it at time 0, and again with the figures at the end.
void save_host_run(const std::filesystem::path& folder, const HostRun& host);

// Rewrites a finished folder's logs as one small file, for gathering from many hosts.
void pack_run_folder(const std::filesystem::path& folder, const Scenario& scenario);

// A run read back from its hosts' folders.
class SavedRun {
 public:
  // Each of `folders` is a run folder, or has some below it.
  explicit SavedRun(const std::vector<std::filesystem::path>& folders);
  ~SavedRun();

  const Run& run() const;
  Run& run();

 private:
  struct Contents;
  std::unique_ptr<Contents> contents_;
};

}  // namespace plantain
