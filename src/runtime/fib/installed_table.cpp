#include "runtime/fib/installed_table.hpp"

#include <algorithm>
#include <utility>

#include "runtime/base/kernel_settings.hpp"

namespace plantain {
namespace {

constexpr std::size_t kRoutesPerStep = 256;
constexpr std::uint32_t kHeldMetric = 1;
constexpr Duration kLinkInterval = 200ms;
constexpr Duration kLinkShare = 2ms;  // For each link, so that hundreds take little of a core.
// Long enough that a busy daemon sees two changes, and not none. But it ends, since a route of the host's
// with a slightly worse metric wins meanwhile.
constexpr Duration kShiftTime = 1s;
constexpr Duration kShiftTimeAfterFlush = 10s;
constexpr std::uint32_t kShifts = 4;

}  // namespace

InstalledTable::InstalledTable(std::uint32_t table, RouterId router, int device, bool has_igp)
    : table_(table),
      device_(device),
      has_igp_(has_igp),
      routes_(has_igp),
      fence_(fence_table_of(router)),
      held_(held_table_of(router), device),
      installed_(table, device) {
  if (has_igp) igp_routes_ = std::make_unique<IgpRoutes>(router, device, installed_);
}

void InstalledTable::set_surroundings(const Surroundings& surroundings) {
  if (surroundings == surroundings_) return;
  if (surroundings.follows_table != surroundings_.follows_table) routes_.take_all_again(false);
  surroundings_ = surroundings;
  routes_.avoid(surroundings.is_detour);
  look_at_links_at_ = {};
}

void InstalledTable::check_now() {
  installed_.check_now();
  if (igp_routes_) igp_routes_->put_back();
}

// When the device goes down or loses its last address, Linux deletes the IPv4 routes by it without notice,
// BGP's too. FRR writes those again only if their next hop changes, so the metrics do for a while, and until
// it has: a zebra that stands still would see no change that has ended.
Instant InstalledTable::step() {
  const Instant now = Instant::clock::now();
  const bool was_flushed = may_have_lost_routes();
  if (installed_.take_loss() || was_flushed) {
    check_now();
    const Instant until = now + (was_flushed ? kShiftTimeAfterFlush : kShiftTime);
    if (!has_igp_)
      shift_metrics(1 + losses_++ % kShifts, std::max(until, metric_shift_ != 0 ? shifted_until_ : now));
  } else if (now >= shifted_until_) {
    const bool awaits_frr = table_ == kMainTable && surroundings_.has_lost_exits;
    awaits_frr ? void(shifted_until_ = now + kShiftTime) : shift_metrics(0, kNever);
  }
  if (may_have_leftovers_) hold_everything(true);
  remove_leftovers();
  if (now >= look_at_links_at_) look_at_links(now);
  for (const IpPrefix& prefix : quick_returns_.take_ended(now)) place(prefix);
  const Instant igp_due =
      igp_routes_ ? igp_routes_->step([this](const IpPrefix& prefix) { place(prefix); }) : kNever;
  const std::vector<IpPrefix> changed = routes_.take_changed(kRoutesPerStep);
  if (routes_.may_lack_routes()) hold_everything(true);
  for (const IpPrefix& prefix : changed) place(prefix);
  hold_everything(routes_.may_lack_routes());
  const bool has_backlog = changed.size() == kRoutesPerStep || (igp_routes_ && igp_routes_->has_backlog());
  // An earlier life's fence stands until this one knows its prefixes.
  const bool checks_fence = surroundings_.follows_table && !routes_.may_lack_routes();
  const Instant due = std::min({checks_fence ? fence_.mend() : kNever, installed_.mend(),
                                surroundings_.follows_table ? held_.mend() : kNever, igp_due,
                                look_at_links_at_, shifted_until_, quick_returns_.next_end()});
  is_behind_ = has_backlog || (igp_routes_ && !igp_routes_->has_read_main());
  return has_backlog ? now : due;
}

bool InstalledTable::spares_links() const { return table_ == kMainTable && surroundings_.capture.is_on(); }

// Stock routers need not route IPv6, and then a detour is the only way.
std::optional<PrefixRoutes::Route> InstalledTable::route_for(const IpPrefix& prefix) const {
  const bool may_detour =
      igp_routes_ && prefix.address.family == IpFamily::kV6 && !igp_routes_->has_route(prefix);
  return routes_.route_for(prefix, may_detour);
}

// A prefix enters one table before it leaves the other.
void InstalledTable::place(const IpPrefix& prefix) {
  std::optional<PrefixRoutes::Route> route = route_for(prefix);
  // It would take whatever has lost its own route, and captured packets do not need it.
  if (prefix.length == 0 && spares_links()) route.reset();
  std::optional<WrittenRoute> written;
  if (route && !route->is_awaited && !may_have_leftovers_ && !link_ends_.would_swallow(prefix))
    written = {route->metric + metric_shift_, {{device_, route->gateway.value_or(IpAddress{})}}};
  if (!has_igp_ && installed_.has(prefix) != written.has_value()) {
    const Instant now = Instant::clock::now();
    written ? quick_returns_.note_addition(prefix, now) : quick_returns_.note_removal(prefix, now);
  }
  if (written && quick_returns_.is_raised(prefix)) ++written->metric;
  const bool is_held = surroundings_.follows_table &&
                       ((route && !written && prefix.length > 0) || everything_.contains(prefix));
  if (is_held) held_.set(prefix, WrittenRoute{kHeldMetric, {{device_}}});
  const bool is_fenced = surroundings_.follows_table && route && prefix.length > 0;
  if (!is_fenced) fence_.set(prefix, std::nullopt);
  installed_.set(prefix, std::move(written));
  if (igp_routes_) igp_routes_->place(prefix);
  if (!is_held) held_.set(prefix, std::nullopt);
  if (is_fenced) fence_.set(prefix, WrittenRoute{kHeldMetric});
}

void InstalledTable::hold_everything(bool holds) {
  std::set<IpPrefix> wanted;
  if (holds && surroundings_.follows_table) {
    wanted.insert(surroundings_.capture.destinations.begin(), surroundings_.capture.destinations.end());
    if (wanted.empty()) wanted = {IpPrefix{{IpFamily::kV4}}, IpPrefix{{IpFamily::kV6}}};
  }
  std::vector<IpPrefix> changed;
  std::ranges::set_symmetric_difference(everything_, wanted, std::back_inserter(changed));
  everything_ = std::move(wanted);
  for (const IpPrefix& prefix : changed) place(prefix);
}

// What a crash has left goes even if it is about to return: FRR has forgotten it, and needs the notice.
void InstalledTable::remove_leftovers() {
  if (!may_have_leftovers_) return;
  remove_routers_routes_by(device_, table_);
  may_have_leftovers_ = false;
}

void InstalledTable::look_at_links(Instant now) {
  const std::vector<Destination> links = spares_links() ? surroundings_.links : std::vector<Destination>{};
  for (const IpPrefix& prefix : link_ends_.update(links)) place(prefix);
  for (const IpFamily family : {IpFamily::kV4, IpFamily::kV6}) place({{family}});
  look_at_links_at_ = links.empty() ? kNever : now + kLinkInterval + kLinkShare * std::ssize(links);
}

bool InstalledTable::may_have_lost_routes() {
  bool was_flushed = false;
  notices_.read([&](const KernelNotice& notice) {
    if (const auto* address = std::get_if<AddressNotice>(&notice))
      was_flushed |= address->is_removed && !address->is_secondary && address->interface == device_;
    const auto* change = std::get_if<InterfaceNotice>(&notice);
    if (change == nullptr || change->interface.index != device_) return;
    was_flushed |= std::exchange(was_device_down_, !change->interface.is_up) && change->interface.is_up;
  });
  if (was_flushed) await_kernel_changes();
  return was_flushed;
}

void InstalledTable::shift_metrics(std::uint32_t shift, Instant until) {
  metric_shift_ = shift;
  shifted_until_ = until;
  routes_.take_all_again(shift != 0);
  held_.check_now();
}

}  // namespace plantain
