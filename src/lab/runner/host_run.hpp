// One host's part in running a scenario, from starting its routers to its finished run folder.
#pragma once

#include <chrono>
#include <filesystem>

#include "core/linkstate/settings.hpp"
#include "lab/check/run.hpp"
#include "lab/runner/fit.hpp"
#include "lab/runner/placement.hpp"
#include "lab/scenario/scenario.hpp"

namespace plantain {

class HostGroup;

// What every host of a lab on several machines is told.
struct SharedRun {
  std::vector<LabHost> hosts;
  std::size_t own_index = 0;
  std::vector<SharedKey> keys;
  // Time 0, by this host's clock. If it has passed, the host joins the run as if after a power cut.
  std::chrono::system_clock::time_point start;
  HostGroup* group = nullptr;  // If given, it chooses time 0 instead.
};

struct HostOptions {
  std::filesystem::path run_folder;
  std::filesystem::path router_folder;
  Fitting fitting;
  std::optional<SharedRun> shared;  // None: the whole network runs here.
};

// Prints its progress to standard error. No process is left when it returns or throws.
HostStats run_on_this_host(const Scenario& scenario, const HostOptions& options);

}  // namespace plantain
