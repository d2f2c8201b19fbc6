// Holds what all routers flood of their links' loads, and says by that whether traffic is better off without
// one of this router's links (rule B7).
#pragma once

#include <absl/container/btree_map.h>
#include <absl/functional/function_ref.h>

#include "core/balance/delivery_log.hpp"
#include "core/balance/displaced_routes.hpp"
#include "core/balance/sampled_routes.hpp"
#include "core/linkstate/link_advice.hpp"
#include "core/routing/graph.hpp"
#include "core/wire/load_report.hpp"
#include "core/wire/overrun_report.hpp"

namespace plantain {

enum class WayRound : std::uint8_t {
  kCleared,  // The link that was to blame now shows room for all of the traffic.
  kOpen,     // It has room, or nothing says that it has none.
  kShort,    // It does better but is too small, and upgraded routers could share the traffic between the two.
  kWorse,
  kNone,
};

// Whose traffic a link of a way round takes over: that of this router's direction, or of its neighbour's.
enum class Heading : std::uint8_t { kOnward, kBack };

// What is known of doing without one link. It is for WaysRound to keep up.
struct Absence {
  Cost cost = 0;           // As configured.
  Instant since = kNever;  // While the link is out of use.
  // Other lossy links can then take its traffic. And since its return is put to a test, any link counts that
  // may have got some, however long after the leaving it filled.
  bool is_for_loss = false;
  double traffic_back = 0;  // What the link receives.
  std::vector<std::pair<Address, Heading>> route;
  absl::btree_map<std::pair<Address, Heading>, bool> inherits;  // Whether a link can have taken over routes.
  std::optional<Address> culprit;  // The link that last made the way round worse,
  Heading heading{};
  double wanted = 0;                      // and the room that it lacks.
  std::vector<Address> further_culprits;  // Those of the ways that would follow if it were left too.
  // The last culprit that flooded figures. It withdraws those when it passes a probe.
  std::optional<Address> shown_too_small;
  Instant next_trial{};
  // Links with no room that the traffic is guessed to miss, and what overran each without it, or 0.
  absl::btree_map<Address, double> missed;
  absl::btree_set<Address> surely_missed;  // Those of them that were offered no more throughout the trial.
  Instant next_guess{};
  double most_since_guess = 0;  // That the link has been offered since the last one failed.
  SampledRoutes sampled;        // While the link is in use.
};

class WaysRound {
 public:
  struct DatedOverrun {
    Overrun fact;
    Instant since = kNever;        // Unless it is over.
    Instant heavy_since = kNever;  // It has lost more than TCP would make it.
  };
  using Test = absl::FunctionRef<bool(Address other, Heading)>;

  // Both in place of that router's last. Returns the ports whose price has risen.
  std::vector<PortNumber> hear(RouterId origin, const LoadReport& report, Instant now);
  void hear(RouterId origin, const OverrunReport& report, Instant now);

  OwnerSets& owner_sets() { return owner_sets_; }

  // The least that any router awaits.
  std::optional<double> room_wanted_on(Address link) const;
  bool is_awaited_by(RouterId router, Address link) const;
  std::span<const AwaitedLink> awaited_by(RouterId router) const;
  FormerRates former_rates(Address link) const;
  // With no traffic, if none is flooded.
  DatedOverrun overrun_of(Address link) const;
  // At present.
  bool loses_over(Address link, double share) const;
  bool any_loses_over(double share) const;
  // Endless if nothing is known.
  double room_on(Address link) const;

  // Whether `link` may have traffic that would not cross `other` without it.
  bool may_miss(Address link, Cost cost, Address other, Heading heading, const Graph& graph) const;

  // For a link that has shrunk, and does `carriage` while it is in use.
  WayRound round(Address link, const Carriage& carriage, Remedy remedy, const Graph& graph, Absence& absence,
                 Instant now) const;
  // Tests the links that get the traffic of one that is left, and blames the first that is worse.
  WayRound search(Address link, Remedy remedy, const Graph& graph, Absence& absence, Test is_worse) const;

 private:
  class Search;

  WayRound compare(Address link, const Carriage& carriage, Remedy remedy, const Graph& graph,
                   Absence& absence, Instant now) const;
  bool is_too_small(Address other, const Carriage& carriage, const Absence& absence) const;
  bool does_worse(Address other, const Carriage& carriage, const Absence& absence, Instant now) const;
  bool does_worse_back(Address other, const Absence& absence) const;
  bool is_missed(Address link, Address other, const Carriage& carriage, const Graph& graph, Absence& absence,
                 Instant now) const;
  bool may_be_left(Address other, const Absence& absence, Instant now) const;
  // Null if no link says that it has shrunk.
  std::optional<Graph> with_shrunken_links_left(const Graph& graph) const;
  bool is_full_by_price(Address other) const;
  // With no rate and no price, if none is flooded.
  LinkPrice load_of(Address link) const;

  OwnerSets owner_sets_;
  absl::btree_map<RouterId, LoadReport> loads_;
  absl::btree_map<Address, Instant> priced_since_;
  absl::btree_map<Address, DatedOverrun> overruns_;
  absl::btree_map<RouterId, std::vector<AwaitedLink>> awaited_;
  absl::btree_map<Address, FormerRates> former_rates_;
};

}  // namespace plantain
