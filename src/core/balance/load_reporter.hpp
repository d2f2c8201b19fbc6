// Prices all of a router's links, in either mode (rule B1).
#pragma once

#include <absl/container/btree_map.h>
#include <absl/functional/function_ref.h>

#include "core/balance/link_pricer.hpp"
#include "core/link/link_figures.hpp"
#include "core/linkstate/settings.hpp"

namespace plantain {

class LoadReporter {
 public:
  using Figures = absl::FunctionRef<LinkFigures(PortNumber)>;

  // Call it at least every LinkPricer::kInterval. Returns the report, if it has changed.
  std::optional<LoadReport> advance(std::span<const PortSettings> ports, Figures figures_of, Instant now);
  // Only a link that has a price is worth waking for.
  Instant next_wake() const { return has_prices_ ? next_reading_ : kNever; }

 private:
  absl::btree_map<PortNumber, LinkPricer> pricers_;  // For the ports whose rate is known.
  Instant next_reading_{};
  bool has_prices_ = false;
};

}  // namespace plantain
