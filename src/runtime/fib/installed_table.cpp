#include "runtime/fib/installed_table.hpp"

#include <algorithm>

#include "runtime/base/kernel_settings.hpp"

namespace plantain {
namespace {

constexpr std::size_t kRoutesPerStep = 256;

}  // namespace

InstalledTable::InstalledTable(RouterId router, int device)
    : device_(device), installed_(capture_table_of(router), device), flushes_(device) {
  igp_routes_ = std::make_unique<IgpRoutes>(router, device, installed_);
  remove_routers_routes_by(device, capture_table_of(router));
}

void InstalledTable::check_now() {
  installed_.check_now();
  igp_routes_->put_back();
}

Instant InstalledTable::step() {
  const Instant now = Instant::clock::now();
  const bool was_flushed = flushes_.take();
  if (installed_.take_loss() || was_flushed) check_now();
  const Instant igp_due = igp_routes_->step([this](const IpPrefix& prefix) { place(prefix); });
  const std::vector<IpPrefix> changed = routes_.take_changed(kRoutesPerStep);
  for (const IpPrefix& prefix : changed) place(prefix);
  const bool has_backlog = changed.size() == kRoutesPerStep || igp_routes_->has_backlog();
  const Instant due = std::min(installed_.mend(), igp_due);
  is_behind_ = has_backlog || !igp_routes_->has_read_main();
  return has_backlog ? now : due;
}

// Stock routers need not route IPv6, and then a detour is the only way.
void InstalledTable::place(const IpPrefix& prefix) {
  const bool may_detour = prefix.address.family == IpFamily::kV6 && !igp_routes_->has_route(prefix);
  const std::optional<PrefixRoutes::Route> route = routes_.route_for(prefix, may_detour);
  installed_.set(prefix, route ? std::optional(WrittenRoute{route->metric, device_}) : std::nullopt);
  igp_routes_->place(prefix);
}

}  // namespace plantain
