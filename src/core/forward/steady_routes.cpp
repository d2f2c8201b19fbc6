#include "core/forward/steady_routes.hpp"

namespace plantain {
namespace {

bool is_single_address(const IpPrefix& prefix) { return prefix.length == prefix.address.bits(); }

}  // namespace

void SteadyRoutes::adopt(const IpPrefix& prefix, const Route& route, Instant now) {
  routes_[prefix] = route;
  has_lasted(prefix, std::nullopt, kRemovalDelay, now);
}

const SteadyRoutes::Route* SteadyRoutes::find(const IpPrefix& prefix) const {
  const auto found = routes_.find(prefix);
  return found != routes_.end() ? &found->second : nullptr;
}

Instant SteadyRoutes::next_change() const {
  return due_.empty() || !wanted_.has_started() ? kNever : due_.begin()->first;
}

std::vector<IpPrefix> SteadyRoutes::take_changed(std::size_t most, Instant now) {
  std::vector<IpPrefix> taken = wanted_.take_changed(most);
  for (std::size_t count = 0; count < most && next_change() <= now; ++count)
    taken.push_back(due_.extract(due_.begin()).value().second);
  for (const IpPrefix& prefix : taken) review(prefix, now);
  return taken;
}

void SteadyRoutes::review(const IpPrefix& prefix, Instant now) {
  const std::optional<Route> wanted = wanted_.route_for(prefix);
  const auto present = routes_.find(prefix);
  if (present == routes_.end()) {
    // BGP would resolve a next hop by an awaited address, and send its packets to nobody.
    if (wanted && (wanted->owner != RouterId::kNone || !is_single_address(prefix))) routes_[prefix] = *wanted;
    return;
  }
  Route& route = present->second;
  if (!wanted) {
    // A network that its owner has withdrawn is left to shorter routes at once. So is an address of one that
    // is leaving.
    const bool is_meant = wanted_.has_started() && wanted_.can_reach(route.owner) &&
                          (!is_single_address(prefix) || wanted_.is_drained(route.owner));
    // A router that has lost its own last link needs no news of why.
    const Duration delay = wanted_.can_reach(route.owner) ? kRemovalDelay
                           : wanted_.is_alone()           ? 0ns
                                                          : kCutOffDelay;
    if (!is_meant && !has_lasted(prefix, std::nullopt, delay, now)) return;
    routes_.erase(present);
  } else if (wanted->owner != RouterId::kNone && wanted->owner != route.owner) {
    route = *wanted;
  } else if (wanted->is_passing) {
    // The time for which an owner is awaited or suspect counts towards its removal.
    if (wanted->owner == RouterId::kNone || wanted_.is_suspect(wanted->owner))
      return void(has_lasted(prefix, std::nullopt, kRemovalDelay, now));
  } else if (wanted->metric != route.metric) {
    if (!has_lasted(prefix, wanted->metric, kMetricDelay, now)) return;
    route = *wanted;
  }
  forget_change(prefix);
}

// The longest delay that a change has been given holds.
bool SteadyRoutes::has_lasted(const IpPrefix& prefix, std::optional<std::uint32_t> metric, Duration delay,
                              Instant now) {
  Instant since = now;
  if (const auto known = changes_.find(prefix); known != changes_.end() && known->second.metric == metric) {
    if (delay <= known->second.delay) return now >= known->second.due() && wanted_.has_started();
    since = known->second.since;
  }
  forget_change(prefix);
  due_.emplace((changes_[prefix] = {metric, since, delay}).due(), prefix);
  return false;
}

void SteadyRoutes::forget_change(const IpPrefix& prefix) {
  const auto known = changes_.find(prefix);
  if (known == changes_.end()) return;
  due_.erase({known->second.due(), prefix});
  changes_.erase(known);
}

}  // namespace plantain
