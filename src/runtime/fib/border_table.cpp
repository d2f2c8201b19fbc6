#include "runtime/fib/border_table.hpp"

#include <linux/rtnetlink.h>

#include <algorithm>

#include "runtime/base/kernel_settings.hpp"
#include "runtime/tun/tap_frame.hpp"

namespace plantain {
namespace {

constexpr std::size_t kChangesPerStep = 256;
constexpr Duration kGatewayInterval = 250ms;
// Long enough that a busy daemon sees two changes, and not none.
constexpr Duration kShiftTime = 1s;
constexpr Duration kShiftTimeAfterFlush = 10s;
constexpr Duration kLongestWaitForBgp = 300s;
constexpr std::uint32_t kShifts = 4;

std::vector<FoundRoute> routes_by(int device, std::uint32_t table) {
  return routers_routes(
      table, [&](const FoundRoute& found) { return found.route.interface == device; }, RTN_UNICAST);
}

bool has_others_ipv4_route(int device) {
  RouteDump dump(kMainTable, IpFamily::kV4, RouteDump::kLongestBatch, 0, RTN_UNICAST, device);
  for (RouteDump::Batch batch; !batch.is_last;) {
    batch = dump.next();
    for (const RouteMessage& entry : batch.entries) {
      if (!entry.routes.front().is_written_by_router) return true;
    }
  }
  return false;
}

}  // namespace

BorderTable::BorderTable(RouterId router, int device)
    : device_(device),
      gateways_(device),
      installed_(kMainTable, device),
      next_hops_(next_hop_table_of(router), device),
      flushes_(device) {
  installed_.share_table();
  const Instant now = Instant::clock::now();
  for (const auto& [table, prefix, route] : routes_by(device, kMainTable)) {
    const RouterId owner = router_named_by(route.gateway);
    gateways_.provide(owner, prefix.address.family);
    routes_.adopt(prefix, {route.metric, owner}, now);
    installed_.adopt(prefix, route);
  }
  for (const auto& [table, prefix, route] : routes_by(device, next_hop_table_of(router))) {
    if (installed_.has(prefix)) next_hops_.adopt(prefix, route);
  }
}

Instant BorderTable::step() {
  const Instant now = Instant::clock::now();
  const bool was_flushed = flushes_.take();
  if (was_flushed || now >= mend_gateways_at_) {
    gateways_.mend();
    mend_gateways_at_ = now + kGatewayInterval;
  }
  keep_shift(was_flushed, now);
  for (const IpPrefix& prefix : quick_returns_.take_ended(now)) place(prefix, now);
  const std::vector<IpPrefix> changed = routes_.take_changed(kChangesPerStep, now);
  for (const IpPrefix& prefix : changed) place(prefix, now);
  is_behind_ = changed.size() >= kChangesPerStep;
  if (is_behind_) return now;
  // A check would remove the fences of an earlier life before their routes are back.
  return std::min({routes_.wanted().has_started() ? std::min(installed_.mend(), next_hops_.mend()) : kNever,
                   routes_.next_change(), mend_gateways_at_, shifted_until_, quick_returns_.next_end()});
}

// A flush takes BGP's routes too. FRR writes those again only if their next hop changes, so the metrics do
// for a while, and until it has: a zebra that stands still would see no change that has ended.
void BorderTable::keep_shift(bool was_flushed, Instant now) {
  if (installed_.take_loss() || was_flushed) {
    check_now();
    if (was_flushed) awaits_bgp_until_ = now + kLongestWaitForBgp;
    shifted_until_ = std::max(now + (was_flushed ? kShiftTimeAfterFlush : kShiftTime),
                              metric_shift_ != 0 ? shifted_until_ : now);
    metric_shift_ = 1 + losses_++ % kShifts;
  } else if (now < shifted_until_) {
    return;
  } else if (now < awaits_bgp_until_ && !has_others_ipv4_route(device_)) {
    shifted_until_ = now + kShiftTime;
    return;
  } else {
    shifted_until_ = kNever;
    metric_shift_ = 0;
  }
  routes_.wanted().take_all_again();
}

// A stand-in names nobody, so that it does not change with its nearest owner.
void BorderTable::place(const IpPrefix& prefix, Instant now) {
  const SteadyRoutes::Route* const route = routes_.find(prefix);
  if (installed_.has(prefix) != (route != nullptr))
    route != nullptr ? quick_returns_.note_addition(prefix, now) : quick_returns_.note_removal(prefix, now);
  std::optional<WrittenRoute> written;
  bool resolves = false;
  if (route != nullptr && route->metric >= PrefixRoutes::kStandInMetric) {
    written = {PrefixRoutes::kStandInMetric, device_,
               gateways_.provide(RouterId::kNone, prefix.address.family)};
  } else if (route != nullptr) {
    written = {route->metric + metric_shift_ + quick_returns_.is_raised(prefix), device_,
               gateways_.provide(route->owner, prefix.address.family)};
    resolves = next_hops_.has(prefix) || routes_.wanted().may_hold_next_hop(prefix, route->owner);
  }
  installed_.set(prefix, written);
  next_hops_.set(prefix, resolves ? written : std::nullopt);
}

void fence_single_addresses(RouterId router, int device, const std::function<bool()>& is_called_off) {
  for (const std::uint32_t table : {next_hop_table_of(router), kMainTable}) {
    for (const FoundRoute& found : routes_by(device, table)) {
      if (found.prefix.length != found.prefix.address.bits()) continue;
      if (is_called_off()) return;
      try_to_add_route(table, found.prefix, {kFenceMetric});
      remove_routes({found});
    }
  }
}

}  // namespace plantain
