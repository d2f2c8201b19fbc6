// Holds what all routers flood of their links' loads, and says by that whether traffic is better off without
// one of this router's links (rule B7).
#pragma once

#include <absl/container/btree_map.h>
#include <absl/functional/function_ref.h>

#include "core/balance/delivery_log.hpp"
#include "core/linkstate/link_advice.hpp"
#include "core/routing/graph.hpp"
#include "core/wire/load_report.hpp"
#include "core/wire/overrun_report.hpp"

namespace plantain {

enum class WayRound : std::uint8_t {
  kOpen,  // It has room, or nothing says that it has none.
  kWorse,
  kNone,
};

// What is known of doing without one link. It is for WaysRound to keep up.
struct Absence {
  Cost cost = 0;           // As configured.
  Instant since = kNever;  // While the link is out of use.
  std::vector<Address> route;
  absl::btree_map<Address, bool> inherits;  // Whether a link can have taken over its routes.
  std::optional<Address> culprit;           // The link that last made the way round worse.
  Instant next_trial{};
};

class WaysRound {
 public:
  // Both in place of that router's last. Returns the ports whose price has risen.
  std::vector<PortNumber> hear(RouterId origin, const LoadReport& report, Instant now);
  void hear(RouterId origin, const OverrunReport& report, Instant now);

  bool is_awaited(Address link) const;

  // For a link that has shrunk, and does `carriage` while it is in use.
  WayRound round(Address link, const Carriage& carriage, Remedy remedy, const Graph& graph, Absence& absence,
                 Instant now) const;
  // For a link that is costed out both ways, and would lose this share of its traffic.
  bool is_needed(Address link, double harm, const Graph& graph, Absence& absence) const;

 private:
  struct DatedOverrun {
    Overrun fact;
    Instant since = kNever;
    Instant heavy_since = kNever;  // It has lost more than TCP would make it.
  };
  // Is told whether the link lies against the direction of the one that is left.
  using Test = absl::FunctionRef<bool(Address other, bool is_backwards)>;

  WayRound search(Address link, Remedy remedy, const Graph& graph, Absence& absence, Test is_worse) const;
  bool does_worse(Address other, const Carriage& carriage, const Absence& absence, Instant now) const;
  bool loses_over(Address other, double share) const;
  bool is_full_by_price(Address other) const;
  // With no rate and no price, if none is flooded.
  LinkPrice load_of(Address link) const;

  absl::btree_map<RouterId, LoadReport> loads_;
  absl::btree_map<Address, Instant> priced_since_;
  absl::btree_map<Address, DatedOverrun> overruns_;
  absl::btree_map<RouterId, std::vector<Address>> awaited_;
};

}  // namespace plantain
