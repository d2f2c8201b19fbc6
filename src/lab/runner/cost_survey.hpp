// Measures what changes cost a host's routers during a run, on a thread of its own so that no event waits.
#pragma once

#include <future>

#include "lab/runner/change_cost.hpp"

namespace plantain {

class CostSurvey {
 public:
  // `idle` is what the routers used over some time before any traffic.
  CostSurvey(const Scenario& scenario, const Fleet& fleet, Instant zero, Usage idle);
  ~CostSurvey();

  // Waits for the scenario's end. `link_ends` is the number of this host's ports.
  void add_stats(HostStats& stats, std::size_t link_ends);

 private:
  std::vector<UsageSlice> measure(const Scenario& scenario, const Fleet& fleet, Instant zero);

  Usage idle_;
  std::promise<void> cancel_;
  std::future<std::vector<UsageSlice>> slices_;
};

}  // namespace plantain
