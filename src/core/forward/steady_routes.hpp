// Keeps a border's installed routes as they are through restarts, stalls and flaps (rule T11). BGP resolves
// its next hops by them, and answers any change by writing a full table again.
#pragma once

#include <absl/container/btree_map.h>

#include "common/base/time.hpp"
#include "core/forward/prefix_routes.hpp"

namespace plantain {

class SteadyRoutes {
 public:
  using Route = PrefixRoutes::Route;

  // Longer than a service manager takes to restart a router, and short enough for BGP to fail over in 2 s.
  static constexpr Duration kRemovalDelay = 1500ms;
  // For an owner that is cut off with no silence or restart before, as by lost carriers. News of a restart
  // may come this much later.
  static constexpr Duration kCutOffDelay = 300ms;
  // Longer than a stop and a start together keep a router drained.
  static constexpr Duration kMetricDelay = 2500ms;

  PrefixRoutes& wanted() { return wanted_; }
  // For a route that an earlier life has left.
  void adopt(const IpPrefix& prefix, const Route& route, Instant now);
  // Up to about `most` prefixes whose routes may have changed.
  std::vector<IpPrefix> take_changed(std::size_t most, Instant now);
  Instant next_change() const;
  const Route* find(const IpPrefix& prefix) const;

 private:
  struct Change {
    std::optional<std::uint32_t> metric;  // None for a removal.
    Instant since;
    Duration delay;

    Instant due() const { return since + delay; }
  };

  void review(const IpPrefix& prefix, Instant now);
  bool has_lasted(const IpPrefix& prefix, std::optional<std::uint32_t> metric, Duration delay, Instant now);
  void forget_change(const IpPrefix& prefix);

  PrefixRoutes wanted_;
  absl::btree_map<IpPrefix, Route> routes_;
  absl::btree_map<IpPrefix, Change> changes_;
  absl::btree_set<std::pair<Instant, IpPrefix>> due_;
};

}  // namespace plantain
