// Whether the network can do without one of this router's links, by the prices that all routers flood (rule
// B7).
#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>

#include "common/base/time.hpp"
#include "core/routing/graph.hpp"
#include "core/wire/load_report.hpp"

namespace plantain {

// For a link to learn its rate, and raise its price.
inline constexpr Duration kTimeToFill = 4s;

enum class WayRound : std::uint8_t { kFree, kBusy, kFull, kNone };

// The time for which a link is out of use.
struct Absence {
  Instant since = kNever;
  absl::btree_set<Address> bystanders;  // They filled as it began, but can have none of its traffic.
};

class WaysRound {
 public:
  // In place of that router's last. Returns the ports whose price has risen.
  std::vector<PortNumber> hear(RouterId origin, const LoadReport& report, Instant now);
  double price_of(Address link) const;
  bool is_any_link_full() const;
  WayRound round(Address link, const Graph& graph, Absence& absence) const;

 private:
  struct Priced {
    std::uint16_t steps = 0;
    bool is_full = false;
    Instant since = kNever;
  };

  absl::btree_map<Address, Priced> priced_;
};

}  // namespace plantain
