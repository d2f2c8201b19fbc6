// Gauges and prices all of a router's links, in either mode (rule B1).
#pragma once

#include <absl/container/btree_map.h>
#include <absl/functional/function_ref.h>

#include "core/balance/link_pricer.hpp"
#include "core/balance/load_gauge.hpp"
#include "core/balance/long_link_gauge.hpp"
#include "core/balance/refused_classes.hpp"
#include "core/balance/way_prices.hpp"
#include "core/linkstate/settings.hpp"

namespace plantain {

class LoadReporter {
 public:
  // Null for a link that is to have no price.
  using Readings = absl::FunctionRef<std::optional<LinkReading>(const PortSettings&)>;

  // Call it at least every LinkPricer::kInterval. Returns whether the report has changed.
  bool advance(const RouterSettings& router, const Graph& graph, Readings read, Instant now);
  // Any router's report, this one's too. Returns the ports whose price has risen.
  std::vector<PortNumber> hear(RouterId origin, const LoadReport& report) {
    return ways_.hear(origin, report);
  }
  void note_new_ways(Instant now);
  // A price has risen: that of this port, or with none, another router's.
  void note_rise(PortNumber own_port);
  const LoadReport& report() const { return report_; }
  // Only a link that has a price is worth waking for.
  Instant next_wake() const { return has_price_ ? next_reading_ : kNever; }

 private:
  struct Port {
    LinkPricer pricer;
    LoadGauge gauge;
    LongLinkGauge length;
    RefusedClasses refused;
    bool was_read = false;

    bool is_reported() const { return gauge.told().rate > 0 || pricer.has_price() || length.is_told(); }
  };

  bool note(Address link, const LinkReading& reading, const Graph& graph, Instant now);

  absl::btree_map<PortNumber, Port> ports_;
  WayPrices ways_;
  bool has_price_ = false;
  Instant next_reading_{};
  LoadReport report_;
};

}  // namespace plantain
