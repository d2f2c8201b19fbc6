// Judges a run. It shares no routing, path or path-ID code with the router, and keeps no global state.
#pragma once

#include "lab/check/report.hpp"
#include "lab/check/run.hpp"

namespace plantain {

struct CheckOptions {
  unsigned threads = 0;           // 0: one for each core. 1: starts no thread.
  std::size_t max_offences = 20;  // Described for each promise; all are counted.
  bool collect_paths = false;     // For the HTML page's map.
  int max_mixtures = 50'000;      // Of costs, tried for one hop of a downgraded packet.
};

Report check(const Run& run, const CheckOptions& options = {});

}  // namespace plantain
