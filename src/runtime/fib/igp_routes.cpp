#include "runtime/fib/igp_routes.hpp"

#include "runtime/base/kernel_settings.hpp"

namespace plantain {
namespace {

// Longer than a box takes to restart, or the IGP to converge.
constexpr Duration kThrowsLinger = 60s;

}  // namespace

IgpRoutes::IgpRoutes(RouterId router, int device, const RouteWriter& installed)
    : device_(device),
      installed_(installed),
      main_(kMainTable),
      bypass_(inward_bypass_of(router), main_, kThrowsLinger) {
  remove_routers_routes_by(device, inward_bypass_of(router));
}

// The rules pass over a default route unless it discards, but over IPv6's not always (see DiscardBypass). A
// box's own default route takes that risk, or the whole main table would have to be thrown.
void IgpRoutes::place(const IpPrefix& prefix) {
  const ExitTable::Match in_main = main_.exits().find(prefix.address, prefix.length + 1);
  const bool is_in_the_way =
      in_main.is(Exit::Kind::kDiscard) || in_main.length > 0 ||
      (in_main.exits != nullptr && prefix.address.family == IpFamily::kV6 && prefix.length > 0);
  const bool is_bypassed =
      is_in_the_way && !unread_.contains(prefix.address.family) && installed_.has(prefix);
  bypass_.set(prefix, is_bypassed ? std::optional(WrittenRoute{1, device_}) : std::nullopt);
}

bool IgpRoutes::has_route(const IpPrefix& prefix) {
  const ExitTable::Match match = main_.exits().find(prefix.address, prefix.length + 1);
  return match.is(Exit::Kind::kOwn) && match.length == prefix.length;
}

Instant IgpRoutes::step(const std::function<void(const IpPrefix&)>& changed) {
  std::vector<ExitEditor::Change> changes = main_.update(device_);
  bypass_.follow(changes);
  for (const IpFamily family : {IpFamily::kV4, IpFamily::kV6}) {
    if (main_.copy().has_been_read(family) && unread_.erase(family) != 0)
      changes.emplace_back().prefix = {{family}};
  }
  for (const ExitEditor::Change& change : changes) {
    changed(change.prefix);
    for (const IpPrefix& prefix : installed_.prefixes_within(change.prefix)) place(prefix);
  }
  // Until the main table is known, a check would only remove an earlier life's throws.
  const Instant due = unread_.empty() || bypass_.has_backlog() ? bypass_.mend() : kNever;
  return main_.copy().is_reading() ? Instant::clock::now() : due;
}

}  // namespace plantain
