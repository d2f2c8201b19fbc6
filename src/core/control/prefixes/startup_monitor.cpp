#include "core/control/prefixes/startup_monitor.hpp"

#include <algorithm>
#include <functional>

#include "core/forward/recent_deliveries.hpp"

namespace plantain {
namespace {

// Longer than a handshake over the longest link.
constexpr Duration kWaitForNeighbors = 1s;

}  // namespace

PrefixOwners::Start StartupMonitor::look(const LinkState::Ports& ports, const RouteTable& routes,
                                         const Timers& timers, Instant now) {
  started_ = std::min(started_, now);
  PrefixOwners::Start start = wait_for_neighbors(ports, routes, now);
  if (last_look_ <= now - std::max(timers.dead / 2, 2 * timers.quiet_beat())) {
    stalled_ = last_look_;
    woke_ = now;
  }
  last_look_ = now;
  start.has_woken = !start.is_waiting && is_rejoining(ports, routes, now);
  start.is_waiting |= start.has_woken;
  start.lacks_deliveries =
      now < started_ + RecentDeliveries::kTicksKept * RecentDeliveries::kTick &&
      std::ranges::any_of(ports, [](const auto& entry) { return entry.second->knew_a_recent_life(); });
  return start;
}

PrefixOwners::Start StartupMonitor::wait_for_neighbors(const LinkState::Ports& ports,
                                                       const RouteTable& routes, Instant now) {
  if (is_over_) return {};
  const auto any_port = [&](const auto& condition) {
    return std::ranges::any_of(ports, [&](const auto& entry) { return condition(*entry.second); });
  };
  if (!joined_ && any_port([](const Adjacency& port) { return port.status() >= LinkStatus::kUp; }))
    joined_ = now;
  const auto is_awaited = [&](const Adjacency& port) {
    // A link that keeps failing to come up must not keep interrupting a router that is alone.
    if (!joined_ && !was_alone_ && port.is_coming_up()) return true;
    // One that has answered can be reached only some time after its link is up.
    const Instant since = port.status() == LinkStatus::kDown ? started_ : joined_.value_or(started_);
    return now < since + kWaitForNeighbors && !reaches(routes, port.neighbor());
  };
  if (any_port(is_awaited))
    return {.is_waiting = true, .is_cold = !any_port(std::mem_fn(&Adjacency::knew_an_earlier_life))};
  (joined_ ? is_over_ : was_alone_) = true;
  return {};
}

// Only a link that has changed since the stall began can have been lost to it.
bool StartupMonitor::is_rejoining(const LinkState::Ports& ports, const RouteTable& routes,
                                  Instant now) const {
  if (!woke_ || now >= *woke_ + 2 * kWaitForNeighbors) return false;
  return std::ranges::any_of(ports, [&](const auto& entry) {
    const Adjacency& port = *entry.second;
    const bool may_return = port.status() != LinkStatus::kDown || now < *woke_ + kWaitForNeighbors;
    return port.since() >= stalled_ && may_return && !reaches(routes, port.neighbor());
  });
}

}  // namespace plantain
