#include "runtime/fib/table_exits.hpp"

#include <algorithm>

namespace plantain {

std::vector<IpPrefix> TableExits::update() {
  std::vector<IpPrefix> changed;
  for (const DumpPosition& position : copy_.update()) changed.push_back(position.prefix());
  std::ranges::sort(changed);
  changed.erase(std::unique(changed.begin(), changed.end()), changed.end());
  return changed;
}

// Linux ignores a prefix's other routes while one selects by source, except for ::/0.
TableExits::Exit TableExits::of(const IpPrefix& prefix) const {
  const Exit plain = best_at(DumpPosition::of(prefix));
  if (prefix.address.family == IpFamily::kV4 || (prefix.length == 0 && plain != Exit::kNone)) return plain;
  return best_at(DumpPosition::by_source(prefix)) != Exit::kNone ? Exit::kOther : plain;
}

TableExits::Match TableExits::around(const IpPrefix& prefix) const {
  for (std::uint8_t length = prefix.length;; --length) {
    const Exit exit = of({prefix.address.masked(length), length});
    if (exit != Exit::kNone || length == 0) return {exit, length};
  }
}

TableExits::Exit TableExits::best_at(const DumpPosition& position) const {
  using enum TableCopy::Outcome;
  const KernelRoutes* const routes = copy_.routes_at(position);
  if (routes == nullptr) return Exit::kNone;
  const IpFamily family = position.address.family;
  absl::InlinedVector<const KernelRoute*, 4> in_order;
  for (const KernelRoute& route : *routes) {
    if (!route.is_written_by_router && copy_.outcome_of(route, family) != kPassedOver)
      in_order.push_back(&route);
  }
  std::ranges::sort(in_order, {}, [](const KernelRoute* route) {
    return std::tuple(route->metric, -route->preference, route);
  });
  for (const KernelRoute* route : in_order) {
    const TableCopy::Outcome outcome = copy_.outcome_of(*route, family);
    if (outcome == kDelivered) return Exit::kOwn;
    if (!route->is_unicast || outcome == kBlackHoleObject)
      return route->is_throw ? Exit::kOther : Exit::kDiscard;
  }
  // The host still uses a route that only loses its packets.
  return in_order.empty() ? Exit::kNone : Exit::kOther;
}

}  // namespace plantain
