// Every router's own gauging and pricing of its links, under steady loads.
#pragma once

#include "core/balance/load_reporter.hpp"
#include "tools/plan/steering_routers.hpp"

namespace plantain {

class PricingRouters {
 public:
  // `graph` outlives it. `capacities` is by edge, in Mbit/s, and infinite if not known.
  PricingRouters(const Graph& graph, std::span<const double> capacities);

  // Call it every LinkPricer::kInterval, with what each edge is offered as a share of what it can send.
  LoadReports advance(std::span<const double> fullness, Instant now);

 private:
  struct Router {
    RouterSettings settings;
    LoadReporter reporter;
  };

  void flood(RouterId origin, const LoadReport& report);

  const Graph& graph_;
  std::vector<Router> routers_;
  std::vector<LinkReading> readings_;  // By edge.
  std::vector<std::uint16_t> steps_;   // Likewise, of the price that was last flooded.
};

}  // namespace plantain
