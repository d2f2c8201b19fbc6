// What a scenario's events have done to its network so far. Pure; the lab and the simulator both
// play events by applying them here and passing on what changed.
#pragma once

#include <array>
#include <functional>
#include <vector>

#include "lab/scenario/scenario.hpp"

namespace plantain {

// Routers are numbered from 1 in file order. Router 0x0102 owns 10.1.2.0/24 and fd00:0:102::/48.
IpPrefix lab_prefix(RouterIndex router, IpFamily family);

enum class RunState : std::uint8_t { kRunning, kPaused, kStopped };

struct RouterState {
  RunState run = RunState::kRunning;
  Mode mode{};
  bool drained = false;
  std::chrono::seconds clock_offset{};
  double stolen = 0;
  std::pair<unsigned, unsigned> cores;  // While it is starved: the first that it may use, and how many.
};

struct LinkSituation {
  bool down = false;
  std::array<bool, 2> cut{};  // By sending side, like `cost`.
  bool partitioned = false;
  Impairment impairment;
  Duration extra_delay{};
  std::array<std::uint32_t, 2> cost{};
  bool drained = false;
};

// What must follow an event. Starting, stopping, pausing and stalling its router is left to the caller.
struct Effects {
  std::vector<LinkIndex> links;           // Their conditions may have changed, either way.
  std::vector<RouterIndex> reconfigured;  // Their settings have changed.
  std::vector<LinkEnd> stalled;           // What they send meets the event's stall, which changes no state.
};

class NetworkState {
 public:
  // `scenario` must outlive this. Its links have capacities only if given its full_load_scale().
  explicit NetworkState(const Scenario& scenario, double full_load_scale = 0);

  Effects apply(const Event& event);

  const RouterState& router(RouterIndex index) const { return routers_[index]; }
  const LinkSituation& link(LinkIndex index) const { return links_[index]; }
  // For what `end` sends.
  LinkConditions conditions(LinkEnd end) const;
  // All but the keys. `address_of` gives a router's `listen`.
  RouterSettings settings(RouterIndex index, const std::function<Endpoint(RouterIndex)>& address_of) const;

 private:
  Effects apply_to_link(const Event& event, LinkEnd end);
  Effects apply_to_router(const Event& event, RouterIndex index);
  Effects partition(const std::vector<RouterIndex>& side);
  Effects heal();
  Effects starve(const Event& event);
  Effects shrink(double load);

  const Scenario* scenario_;
  std::vector<RouterState> routers_;
  std::vector<LinkSituation> links_;
  std::vector<double> full_load_mbps_;  // By link: its capacity at a load of 1.
  double load_ = 1;
  unsigned next_core_ = 0;
};

}  // namespace plantain
