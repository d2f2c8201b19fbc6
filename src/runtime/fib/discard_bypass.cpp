#include "runtime/fib/discard_bypass.hpp"

#include <algorithm>

#include "runtime/base/kernel_settings.hpp"

namespace plantain {
namespace {

using Exit = TableExits::Exit;

constexpr std::uint32_t kMetric = 1;
constexpr std::array kDefaults{IpPrefix{{IpFamily::kV4}}, IpPrefix{{IpFamily::kV6}}};

}  // namespace

DiscardBypass::DiscardBypass(RouterId router, int device, const std::vector<IpPrefix>& captured)
    : device_(device),
      main_(kMainTable, device),
      captured_(captured.begin(), captured.end()),
      routes_(inward_bypass_of(router)),
      later_throws_(capture_table_of(router)) {
  later_throws_.keep_to_throws();
  if (captured_.empty()) captured_.insert(kDefaults.begin(), kDefaults.end());
}

void DiscardBypass::update() {
  std::vector<IpPrefix> changes = main_.update();
  if (!has_read_main_) {
    has_read_main_ = main().has_been_read(IpFamily::kV4) && main().has_been_read(IpFamily::kV6);
    if (!has_read_main_) return;
    changes = {kDefaults[0], kDefaults[1]};
  }
  follow(changes);
  routes_.mend();
  later_throws_.mend();
}

// What lies inside a prefix is placed before it and removed after it, so that the prefix never takes its
// packets.
void DiscardBypass::follow(std::span<const IpPrefix> changes) {
  std::vector<IpPrefix> affected;
  for (const IpPrefix& prefix : changes) {
    if (prefix.length == 0) {
      const bool is_ipv6 = prefix.address.family == IpFamily::kV6;
      const Exit exit = main_.of(prefix);
      is_bypassed_[is_ipv6] = exit == Exit::kDiscard || (exit == Exit::kOwn && is_ipv6);
    } else if (!routes_.has(prefix) && !is_bypassed(prefix.address.family)) {
      continue;
    }
    affected.push_back(prefix);
    main().list_within(prefix, affected);
  }
  if (affected.empty()) return;
  affected.insert(affected.end(), captured_.begin(), captured_.end());
  std::ranges::sort(affected, std::greater());
  affected.erase(std::unique(affected.begin(), affected.end()), affected.end());
  for (auto outer = affected.rbegin(); outer != affected.rend(); ++outer) {
    if (!is_bypassed(outer->address.family)) place(*outer);
  }
  for (const IpPrefix& prefix : affected) place(prefix);
}

bool DiscardBypass::has_ipv6_default_by_object() {
  const KernelRoutes* const routes = main().routes_at(DumpPosition::of(kDefaults[1]));
  return routes != nullptr &&
         std::ranges::any_of(*routes, [](const KernelRoute& route) { return route.object != 0; });
}

void DiscardBypass::place(const IpPrefix& prefix) {
  std::optional<WrittenRoute> route;
  if (is_bypassed(prefix.address.family)) {
    if (main_.of(prefix) != Exit::kNone) route = {.metric = kMetric, .is_throw = true};
    if (captured_.contains(prefix) && main_.around(prefix).length == 0) route = {kMetric, device_};
  }
  const bool may_be_mistaken = route && route->is_throw && prefix.length > 0 &&
                               prefix.address.family == IpFamily::kV6 && has_ipv6_default_by_object();
  later_throws_.set(prefix, may_be_mistaken ? route : std::nullopt);
  routes_.set(prefix, route);
}

}  // namespace plantain
