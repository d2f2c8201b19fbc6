// A host's generator and sink processes. Make it on the main thread, before any other thread.
#pragma once

#include <memory>

#include "lab/check/run.hpp"
#include "lab/runner/child_process.hpp"
#include "lab/runner/generator.hpp"

namespace plantain {

class TrafficCrew {
 public:
  // The processes start at once, and wait for time 0.
  TrafficCrew(const Scenario& scenario, const Placement& placement, const std::filesystem::path& logs,
              const Fitting& fitting);

  void set_zero(Instant zero) { tally_->zero = zero; }
  void set_host_full(bool is_full) { tally_->is_host_full = is_full; }
  const TrafficTally& tally() const { return *tally_; }
  // Waits for the processes to end. Returns what went wrong with them.
  std::vector<std::string> finish();

 private:
  std::shared_ptr<TrafficTally> tally_;
  std::vector<ChildProcess> processes_;
};

}  // namespace plantain
