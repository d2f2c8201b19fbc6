// The simulator: a scenario goes in, and the checker's report comes out. The same arguments give the
// same run, bit for bit. Runs share nothing, so any number of threads may each make their own.
#pragma once

#include <iosfwd>
#include <string>
#include <vector>

#include "common/base/progress.hpp"
#include "lab/check/checker.hpp"
#include "lab/sim/hosts.hpp"

namespace plantain::sim {

struct Outcome {
  Report report;
  // What only the simulator can see: a repeated nonce, or routers that never come to rest.
  std::vector<std::string> defects;
  std::uint64_t nonces_checked = 0;
  std::uint64_t fingerprint = 0;  // Of the time and the bytes of every datagram.

  Verdict verdict() const { return defects.empty() ? report.verdict() : Verdict::kBroken; }
};

// `log` gets a line for each event, link change and advertisement.
Outcome simulate(const Scenario& scenario, const Hosts& hosts, const CheckOptions& options,
                 std::ostream* log = nullptr, const Progress& progress = ignore_progress);

}  // namespace plantain::sim
