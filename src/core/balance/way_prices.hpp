// What a link's pricer needs to know of all other links (rule B2): whether the load that it sheds has
// anywhere better to go, and how long its sources take to answer.
#pragma once

#include <absl/container/btree_map.h>

#include "common/base/time.hpp"
#include "core/routing/graph.hpp"
#include "core/wire/load_report.hpp"

namespace plantain {

class WayPrices {
 public:
  // In place of that router's last. Returns the ports whose price has risen.
  std::vector<PortNumber> hear(RouterId origin, const LoadReport& report);
  // The least price that some clean way round the link has no dearer link than. 0 if there is no way.
  double round(Address link, const Graph& graph) const;
  // The longest round trip to `router` over long links that could bring a tenth of `rate` towards it.
  Duration delay_to(RouterId router, double rate, const Graph& graph) const;

 private:
  absl::btree_map<Address, LinkPrice> links_;  // Those that have a price, or are long.
};

}  // namespace plantain
