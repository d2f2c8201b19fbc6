#include "runtime/fib/installed_table.hpp"

#include <algorithm>

#include "runtime/base/kernel_settings.hpp"

namespace plantain {
namespace {

constexpr std::size_t kRoutesPerStep = 256;
// Longer than a box takes to restart, or the IGP to converge.
constexpr Duration kThrowsLinger = 60s;

}  // namespace

InstalledTable::InstalledTable(RouterId router, int device)
    : device_(device),
      main_(kMainTable, device),
      bypass_(inward_bypass_of(router), main_, kThrowsLinger),
      installed_(capture_table_of(router), device),
      flushes_(device) {
  for (const std::uint32_t table : {inward_bypass_of(router), capture_table_of(router)})
    remove_routers_routes_by(device, table);
}

void InstalledTable::check_now() {
  installed_.check_now();
  bypass_.put_back_routes();
}

Instant InstalledTable::step() {
  const Instant now = Instant::clock::now();
  const bool was_flushed = flushes_.take();
  if (installed_.take_loss() || was_flushed) check_now();
  follow_main();
  // Until the main table is known, a check would only remove an earlier life's throws.
  const Instant bypass_due = unread_.empty() || bypass_.has_backlog() ? bypass_.mend() : kNever;
  const std::vector<IpPrefix> changed = routes_.take_changed(kRoutesPerStep);
  for (const IpPrefix& prefix : changed) place(prefix);
  const bool has_backlog = changed.size() == kRoutesPerStep || bypass_.has_backlog();
  const Instant due = std::min(installed_.mend(), bypass_due);
  is_behind_ = has_backlog || !unread_.empty();
  return has_backlog || main_.copy().is_reading() ? now : due;
}

void InstalledTable::follow_main() {
  std::vector<IpPrefix> changed = main_.update();
  bypass_.follow(changed);
  for (const IpFamily family : {IpFamily::kV4, IpFamily::kV6}) {
    if (main_.copy().has_been_read(family) && unread_.erase(family) != 0) changed.push_back({{family}});
  }
  for (const IpPrefix& outer : changed) {
    place(outer);
    for (const IpPrefix& prefix : installed_.prefixes_within(outer)) place_in_bypass(prefix);
  }
}

// Stock routers need not route IPv6, and then a detour is the only way.
void InstalledTable::place(const IpPrefix& prefix) {
  const bool may_detour =
      prefix.address.family == IpFamily::kV6 && main_.of(prefix) != TableExits::Exit::kOwn;
  const std::optional<PrefixRoutes::Route> route = routes_.route_for(prefix, may_detour);
  installed_.set(prefix, route ? std::optional(WrittenRoute{route->metric, device_}) : std::nullopt);
  place_in_bypass(prefix);
}

// The rules pass over a default route unless it discards, but over IPv6's not always (see DiscardBypass). A
// box's own default route takes that risk, or the whole main table would have to be thrown.
void InstalledTable::place_in_bypass(const IpPrefix& prefix) {
  using enum TableExits::Exit;
  const bool is_wanted = installed_.has(prefix) && !unread_.contains(prefix.address.family);
  const auto [exit, length] = is_wanted ? main_.around(prefix) : TableExits::Match{};
  const bool is_in_the_way = exit == kDiscard || length > 0 ||
                             (exit != kNone && prefix.address.family == IpFamily::kV6 && prefix.length > 0);
  bypass_.set(prefix, is_in_the_way ? std::optional(WrittenRoute{1, device_}) : std::nullopt);
}

}  // namespace plantain
