// Waits for a host's freshly started routers to converge.
#pragma once

#include "lab/runner/fleet.hpp"
#include "lab/runner/interruption.hpp"

namespace plantain {

inline constexpr Duration kLongestColdStart = 120s;

struct ColdStart {
  std::optional<Instant> routed;     // Every router had a route to all that it is wired to.
  std::optional<Instant> converged;  // And all links were up, databases equal, and every path found.
  std::string holdout;               // If not converged: a router that was not, and why.

  void require() const {
    if (!converged) throw std::runtime_error("the network did not converge: " + holdout);
  }
};

// Throws if a router fails.
ColdStart await_convergence(Fleet& fleet, const Topology& topology, const Interruption& interruption,
                            Instant deadline);

}  // namespace plantain
