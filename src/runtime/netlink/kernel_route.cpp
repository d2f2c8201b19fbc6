// The rules are those of fib_table_insert() for IPv4, and of fib6_add_rt2node() and fib6_dump_node() for
// IPv6.
#include "runtime/netlink/kernel_route.hpp"

#include <algorithm>
#include <span>
#include <utility>

namespace plantain {
namespace {

template <typename Routes>
auto find_same(Routes& routes, const KernelRoute& route) {
  return std::ranges::find_if(routes, [&](const KernelRoute& other) { return other.is_same_as(route); });
}

void append(KernelRoutes& routes, const KernelRoute& route) {
  routes.insert(std::ranges::upper_bound(routes, route.metric, {}, &KernelRoute::metric), route);
}

// The first of that metric goes, with its siblings. IPv6 prefers one that is of the same kind as the new.
void replace(KernelRoutes& routes, const KernelRoutes& with) {
  const KernelRoute& first = with.front();
  const auto rivals = std::ranges::lower_bound(routes, first.metric, {}, &KernelRoute::metric);
  const auto worse = std::ranges::upper_bound(routes, first.metric, {}, &KernelRoute::metric);
  if (rivals == worse) {
    routes.insert(worse, with.begin(), with.end());
    return;
  }
  auto place = std::ranges::find(rivals, worse, first.shares_load, &KernelRoute::shares_load);
  if (place == worse) place = rivals;
  const KernelRoute old = std::exchange(*place, first);
  routes.erase(std::remove_if(place + 1, routes.end(),
                              [&](const KernelRoute& other) { return other.is_sibling_of(old); }),
               routes.end());
  for (const KernelRoute& sibling : std::span(with).subspan(1)) append(routes, sibling);
}

}  // namespace

void apply_notice(const RouteMessage& notice, KernelRoutes& routes) {
  using enum RouteMessage::Change;
  if (notice.routes.empty()) return;
  if (notice.change == kReplaced) {
    // IPv4 never holds a route twice, and a change of a next hop object is told as one of each of its routes.
    const KernelRoute& first = notice.routes.front();
    const bool may_be_repeated = notice.prefix.address.family == IpFamily::kV4 || first.object != 0;
    if (!may_be_repeated || find_same(routes, first) == routes.end()) return replace(routes, notice.routes);
  }
  for (const KernelRoute& route : notice.routes) {
    const auto same = find_same(routes, route);
    if (notice.change == kRemoved) {
      if (same != routes.end()) routes.erase(same);
    } else if (same != routes.end()) {
      if (notice.routes.size() == 1) *same = route;
    } else if (notice.change == kPrepended) {
      routes.insert(std::ranges::lower_bound(routes, route.metric, {}, &KernelRoute::metric), route);
    } else {
      append(routes, route);
    }
  }
}

// IPv6 can replace one route with a copy of another, and tells that as it tells a change of the copy's
// object.
bool is_ambiguous(const RouteMessage& notice, const KernelRoutes& routes) {
  if (notice.change != RouteMessage::Change::kReplaced || notice.routes.empty()) return false;
  const KernelRoute& route = notice.routes.front();
  return notice.prefix.address.family == IpFamily::kV6 && route.object != 0 &&
         find_same(routes, route) != routes.end() &&
         std::ranges::count(routes, route.metric, &KernelRoute::metric) > 1;
}

void apply_entry(const RouteMessage& entry, KernelRoutes& routes) {
  for (const KernelRoute& route : entry.routes) append(routes, route);
}

// A dump gives the first sibling's lifetime for all, and passes over other routes that lie between siblings.
void complete_dumped(KernelRoutes& dumped, const KernelRoutes& known) {
  for (const KernelRoute& route : known) {
    const auto is_sharer = [&](const KernelRoute& other) {
      return other.metric == route.metric && other.shares_load;
    };
    if (std::ranges::count_if(dumped, is_sharer) < 2) continue;
    const auto first_sharer = std::ranges::find_if(dumped, is_sharer);
    if (const auto same = find_same(dumped, route); same == dumped.end()) {
      if (!route.shares_load) dumped.insert(first_sharer + 1, route);
    } else if (route.shares_load && same != first_sharer) {
      same->expires = std::max(same->expires, route.expires);
    }
  }
}

}  // namespace plantain
