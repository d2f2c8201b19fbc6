#include "runtime/fib/route_writer.hpp"

#include <spdlog/spdlog.h>

#include <utility>

#include "common/base/thread_priority.hpp"
#include "runtime/base/capture_settings.hpp"
#include "runtime/netlink/netlink_request.hpp"

namespace plantain {
namespace {

using namespace netlink;

constexpr Duration kCheckInterval = 250ms;
constexpr int kCheckRestFactor = 50;
constexpr int kEntriesPerStep = 500;
// A listing can pass over a route. After more misses, what stands in its place is somebody else's.
constexpr std::uint32_t kMostMisses = 2;
constexpr int kMostMetricsTried = 8;

std::uint8_t type_of(const WrittenRoute& route) {
  if (route.interface != 0) return RTN_UNICAST;
  return route.is_throw ? RTN_THROW : RTN_UNREACHABLE;
}

// IPv6 lists a route that leads nowhere as one by the loopback interface.
WrittenRoute as_written(const KernelRoute& found) {
  if (!found.is_unicast || found.next_hops.empty())
    return {.metric = found.metric, .is_throw = found.is_throw};
  return {found.metric, found.next_hops.front().interface, found.next_hops.front().gateway};
}

// Returns libnl's result. A new route must be alone at its metric, or IPv6 would join it to the other.
int change_route(nl_sock& socket, int type, std::uint32_t table, const IpPrefix& prefix,
                 const WrittenRoute& route) {
  const bool has_gateway = !is_wildcard(route.gateway);
  Request request(type, NLM_F_ACK | (type == RTM_NEWROUTE ? NLM_F_CREATE | NLM_F_EXCL : 0),
                  rtmsg{.rtm_family = number_of(prefix.address.family),
                        .rtm_dst_len = prefix.length,
                        .rtm_protocol = kCaptureProtocol,
                        .rtm_scope = std::uint8_t(route.interface != 0 && !has_gateway ? RT_SCOPE_LINK
                                                                                       : RT_SCOPE_UNIVERSE),
                        .rtm_type = type_of(route),
                        .rtm_flags = has_gateway ? RTNH_F_ONLINK : 0U});
  request.put(RTA_DST, prefix.address);
  require(nla_put_u32(request.message(), RTA_TABLE, table));
  require(nla_put_u32(request.message(), RTA_PRIORITY, route.metric));
  if (route.interface != 0) require(nla_put_u32(request.message(), RTA_OIF, route.interface));
  if (has_gateway) request.put(RTA_GATEWAY, route.gateway);
  require(nl_send_auto(&socket, request.message()));
  return receive(socket, [](const nlmsghdr& /*message*/) {});
}

}  // namespace

RouteWriter::RouteWriter(std::uint32_t table, int device)
    : table_(table), device_(device), socket_(open_socket()) {}

RouteWriter::~RouteWriter() { remove_all({}, Duration::max()); }

void RouteWriter::remove_all(std::span<const IpPrefix> first, Duration time) noexcept {
  try {
    for (const IpPrefix& prefix : first) set(prefix, std::nullopt);
    const Instant began = Instant::clock::now();
    for (const auto& [prefix, entry] : entries_) {
      if (Instant::clock::now() - began > time) break;
      change_route(*socket_, RTM_DELROUTE, table_, prefix, entry.route);
    }
  } catch (const std::exception& error) {
    spdlog::error("routes are left in table {}: {}", table_, error.what());
  }
  abandon();
}

void RouteWriter::put_back(const IpPrefix& prefix) {
  if (const auto known = entries_.find(prefix); known != entries_.end()) add(prefix, known->second.route);
}

// The prefix is never without a route, or BGP would see it gone and its packets take a shorter one.
void RouteWriter::set(const IpPrefix& prefix, std::optional<WrittenRoute> route) {
  std::optional<WrittenRoute> old;
  if (const auto known = entries_.find(prefix); known != entries_.end()) {
    WrittenRoute wanted = known->second.route;
    wanted.metric = known->second.wanted_metric;
    if (wanted == route) return;
    note_result(prefix, known->second, 0);
    old = entries_.extract(known).mapped().route;
  }
  if (old && route && old->metric == route->metric) {
    WrittenRoute stand_in = *route;
    ++stand_in.metric;
    add_at_free_metric(prefix, stand_in);
    remove(prefix, std::exchange(*old, stand_in));
  }
  if (route) {
    Entry& entry = entries_[prefix] = {*route, route->metric, checks_};
    // What is there may be of an earlier life. The next check tells.
    if (const int result = add_at_free_metric(prefix, entry.route); result != -NLE_EXIST)
      note_result(prefix, entry, result);
  }
  if (old && (!route || entries_[prefix].route != *old)) remove(prefix, *old);
}

std::vector<IpPrefix> RouteWriter::prefixes_within(const IpPrefix& outer) const {
  std::vector<IpPrefix> prefixes;
  for (auto next = entries_.lower_bound(outer); next != entries_.end() && outer.contains(next->first.address);
       ++next)
    prefixes.push_back(next->first);
  return prefixes;
}

// If Linux has dropped it without notice, a daemon may still believe in it. So it has to go once more.
void RouteWriter::remove(const IpPrefix& prefix, const WrittenRoute& route) {
  if (change_route(*socket_, RTM_DELROUTE, table_, prefix, route) == -NLE_OBJ_NOTFOUND && device_ != 0 &&
      add(prefix, route) >= 0)
    change_route(*socket_, RTM_DELROUTE, table_, prefix, route);
}

int RouteWriter::add(const IpPrefix& prefix, const WrittenRoute& route) {
  return change_route(*socket_, RTM_NEWROUTE, table_, prefix, route);
}

// FRR withdraws its own route for a prefix only once it sees the other.
int RouteWriter::add_at_free_metric(const IpPrefix& prefix, WrittenRoute& route) {
  int result = add(prefix, route);
  for (int tried = 1; is_shared_ && result == -NLE_EXIST && tried < kMostMetricsTried; ++tried) {
    ++route.metric;
    result = add(prefix, route);
  }
  return result;
}

void RouteWriter::note_result(const IpPrefix& prefix, Entry& entry, int result) {
  if (std::exchange(entry.is_refused, result < 0) == (result < 0)) return;
  if (!entry.is_refused) {
    --refused_;
  } else if (refused_++ == 0) {
    spdlog::error("cannot put {} in table {}: {}; trying again", to_string(prefix), table_,
                  nl_geterror(result));
  }
}

Instant RouteWriter::mend() {
  const Instant now = Instant::clock::now();
  if (now < check_at_) return check_at_;
  const Duration spent = cpu_time(CLOCK_THREAD_CPUTIME_ID);
  if (const auto first = std::exchange(put_back_from_, std::nullopt)) {
    put_back_some(*first);
  } else {
    if (unread_.empty()) {
      unread_ = {IpFamily::kV6, IpFamily::kV4};
      ++checks_;
    }
    std::optional<RouteDump> dump = std::exchange(dump_, std::nullopt);  // A failure begins it again.
    read_batch(dump ? *dump
                    : dump.emplace(table_, unread_.back(), RouteDump::kLongestBatch, kCaptureProtocol));
  }
  effort_ += cpu_time(CLOCK_THREAD_CPUTIME_ID) - spent;
  if (unread_.empty() && !put_back_from_)
    check_at_ = now + std::max(kCheckInterval, kCheckRestFactor * std::exchange(effort_, {}));
  return check_at_;
}

void RouteWriter::read_batch(RouteDump& dump) {
  const RouteDump::Batch batch = dump.next();
  for (const RouteMessage& entry : batch.entries) {
    for (const KernelRoute& route : entry.routes) check(entry.prefix, as_written(route));
  }
  batch.is_last ? unread_.pop_back() : void(dump_ = std::move(dump));
  if (unread_.empty()) put_back_from_ = IpPrefix{};
}

// The batch may be older than the last change. Removing what has gone does no harm.
void RouteWriter::check(const IpPrefix& prefix, const WrittenRoute& found) {
  if (keeps_to_throws_ && !found.is_throw) return;
  if (device_ != 0 && found.interface != device_ && found != WrittenRoute{kFenceMetric}) return;
  if (const auto known = entries_.find(prefix); known != entries_.end() && found == known->second.route) {
    known->second.seen_in = checks_;
    note_result(prefix, known->second, 0);
  } else {
    change_route(*socket_, RTM_DELROUTE, table_, prefix, found);
  }
}

void RouteWriter::put_back_some(const IpPrefix& first) {
  auto next = entries_.lower_bound(first);
  for (int count = 0; next != entries_.end() && count < kEntriesPerStep; ++next, ++count) {
    auto& [prefix, entry] = *next;
    if (entry.seen_in == checks_) continue;
    const bool is_taken = checks_ - entry.seen_in > kMostMisses;
    const int result = is_taken ? add_at_free_metric(prefix, entry.route) : add(prefix, entry.route);
    has_put_back_ |= result >= 0;
    if (result != -NLE_EXIST || is_taken) note_result(prefix, entry, result);
  }
  if (next != entries_.end()) put_back_from_ = next->first;
}

void try_to_add_route(std::uint32_t table, const IpPrefix& prefix, const WrittenRoute& route) {
  change_route(*open_socket(), RTM_NEWROUTE, table, prefix, route);
}

std::vector<FoundRoute> routers_routes(std::uint32_t from, const RouteTest& is_picked, std::uint8_t type) {
  std::vector<FoundRoute> picked;
  for (const IpFamily family : {IpFamily::kV4, IpFamily::kV6}) {
    RouteDump dump(from, family, RouteDump::kLongestBatch, kCaptureProtocol, type);
    for (RouteDump::Batch batch; !batch.is_last;) {
      batch = dump.next();
      for (const RouteMessage& entry : batch.entries) {
        for (const KernelRoute& route : entry.routes) {
          if (const FoundRoute found{entry.table, entry.prefix, as_written(route)}; is_picked(found))
            picked.push_back(found);
        }
      }
    }
  }
  return picked;
}

// They are all listed first, since Linux passes over IPv6 routes if others go meanwhile.
void remove_routes(const std::vector<FoundRoute>& routes, const std::function<bool()>& is_called_off) {
  const auto socket = open_socket();
  for (int count = 0; const auto& [table, prefix, route] : routes) {
    if (count++ % kEntriesPerStep == 0 && is_called_off && is_called_off()) return;
    change_route(*socket, RTM_DELROUTE, table, prefix, route);
  }
}

void remove_routers_routes_by(int device, std::uint32_t from, const std::function<bool()>& is_called_off) {
  const auto is_by_device = [device](const FoundRoute& found) { return found.route.interface == device; };
  remove_routes(routers_routes(from, is_by_device, RTN_UNICAST), is_called_off);
}

}  // namespace plantain
