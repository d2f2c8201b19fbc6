// Whether a hop can have been on a default route. Traces do not say what a router had heard, so each link
// gets the lowest and the highest cost that it can lately have had in anyone's view.
#pragma once

#include <map>

#include "lab/check/evidence.hpp"

namespace plantain {

struct CostRange {
  std::uint64_t lowest = kFar;
  std::uint64_t highest = 0;
};

// Immutable once built.
class PossibleViews {
 public:
  struct Costs {
    std::vector<bool> is_informed;                  // By router. Nothing is known of the others' views.
    std::vector<std::array<CostRange, 2>> by_link;  // And by sending side.
  };

  explicit PossibleViews(const Evidence& evidence);

  // From `from` to `to`, among the routers that had long been joined to `member`.
  Costs costs_around(RouterIndex member, Duration from, Duration to) const;
  // Whether any router then gave any link a new status, rightly or not.
  bool any_status_changed(Duration from, Duration to) const;

 private:
  std::vector<bool> joined_throughout(RouterIndex member, Duration from, Duration to) const;
  bool was_up_throughout(LinkEnd end, Duration from, Duration to) const;
  CostRange true_range(LinkEnd end, Duration from, Duration to) const;

  const Evidence& evidence_;
  // By link and side: whether that end advertised it as up, from each time on. A false alarm moves default
  // routes as a failure does, and only the router that raised it knows of it.
  std::vector<std::array<Timeline::History<bool>, 2>> is_up_;
};

// For one thread.
class PossibleRoutes {
 public:
  PossibleRoutes(const Topology& topology, const PossibleViews& views) : topology_(topology), views_(views) {}

  bool allows(const Hop& hop, RouterIndex destination);

 private:
  using NextHops = std::array<std::vector<bool>, 2>;  // By sending side and link.

  NextHops next_hops(RouterIndex destination, Duration from, Duration to) const;

  const Topology& topology_;
  const PossibleViews& views_;
  std::map<std::pair<std::int64_t, RouterIndex>, NextHops> known_;  // By step of time and destination.
};

}  // namespace plantain
