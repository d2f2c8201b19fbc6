#include "runtime/fib/route_writer.hpp"

#include <spdlog/spdlog.h>

#include <utility>

#include "common/base/thread_priority.hpp"
#include "runtime/base/capture_settings.hpp"
#include "runtime/netlink/netlink_request.hpp"

namespace plantain {
namespace {

using namespace netlink;
using NextHop = KernelRoute::NextHop;

constexpr Duration kCheckInterval = 250ms;
constexpr int kCheckRestFactor = 50;
constexpr int kEntriesPerStep = 500;
// A listing can pass over a route. After more misses, what stands in its place is somebody else's.
constexpr std::uint32_t kMostMisses = 2;

std::uint8_t flags_of(const NextHop& hop) { return is_wildcard(hop.gateway) ? 0 : RTNH_F_ONLINK; }

void put_gateway(Request& request, const IpAddress& gateway, IpFamily family) {
  if (is_wildcard(gateway)) return;
  if (gateway.family == family) return request.put(RTA_GATEWAY, gateway);
  const struct {
    sa_family_t family;
    std::array<std::uint8_t, 16> address;
  } via{AF_INET6, gateway.bytes};
  require(nla_put(request.message(), RTA_VIA, sizeof via, &via));
}

void put_way(Request& request, const NextHop& hop, IpFamily family) {
  put_gateway(request, hop.gateway, family);
  if (!hop.encapsulation) return;
  const Bytes& attributes = hop.encapsulation->attributes;
  require(nla_put_u16(request.message(), RTA_ENCAP_TYPE, hop.encapsulation->type));
  require(nla_put(request.message(), RTA_ENCAP | NLA_F_NESTED, attributes.size(), attributes.data()));
}

void put_multipath(Request& request, const KernelRoute::NextHops& hops, IpFamily family) {
  nl_msg* const message = request.message();
  const auto length_from = [&](const void* start) -> std::uint16_t {
    return static_cast<const char*>(nlmsg_tail(nlmsg_hdr(message))) - static_cast<const char*>(start);
  };
  nlattr* const list = nla_reserve(message, RTA_MULTIPATH, 0);
  for (const NextHop& hop : hops) {
    auto* const header = static_cast<rtnexthop*>(nlmsg_reserve(message, sizeof(rtnexthop), RTNH_ALIGNTO));
    if (header == nullptr) throw std::runtime_error("a route has too many next hops");
    put_way(request, hop, family);
    *header = {length_from(header), flags_of(hop), hop.extra_weight, hop.interface};
  }
  list->nla_len = length_from(list);
}

std::uint8_t type_of(const WrittenRoute& route) {
  if (!route.next_hops.empty()) return RTN_UNICAST;
  return route.is_throw ? RTN_THROW : RTN_UNREACHABLE;
}

// IPv6 lists a route that leads nowhere as one by the loopback interface.
WrittenRoute as_written(const KernelRoute& found) {
  return {found.by_source ? found.by_source->metric : found.metric,
          found.is_unicast ? found.next_hops : KernelRoute::NextHops{}, found.is_throw};
}

RouteKey key_of(const RouteMessage& entry, const KernelRoute& route) {
  return {entry.prefix, route.by_source ? route.by_source->sources : IpPrefix{}};
}

// Returns libnl's result. A new route must be alone at its metric, or IPv6 would join it to the other.
int change_route(nl_sock& socket, int type, std::uint32_t table, const RouteKey& key,
                 const WrittenRoute& route) {
  const auto& [prefix, sources] = key;
  const IpFamily family = prefix.address.family;
  const bool is_single = route.next_hops.size() == 1;
  const NextHop first = is_single ? route.next_hops.front() : NextHop{};
  Request request(type, NLM_F_ACK | (type == RTM_NEWROUTE ? NLM_F_CREATE | NLM_F_EXCL : 0),
                  rtmsg{.rtm_family = number_of(family),
                        .rtm_dst_len = prefix.length,
                        .rtm_src_len = sources.length,
                        .rtm_protocol = kCaptureProtocol,
                        .rtm_scope = std::uint8_t(
                            is_single && is_wildcard(first.gateway) ? RT_SCOPE_LINK : RT_SCOPE_UNIVERSE),
                        .rtm_type = type_of(route),
                        .rtm_flags = is_single ? flags_of(first) : 0U});
  request.put(RTA_DST, prefix.address);
  if (sources.length != 0) request.put(RTA_SRC, sources.address);
  require(nla_put_u32(request.message(), RTA_TABLE, table));
  require(nla_put_u32(request.message(), RTA_PRIORITY, route.metric));
  if (is_single) {
    require(nla_put_u32(request.message(), RTA_OIF, first.interface));
    put_way(request, first, family);
  } else if (!route.next_hops.empty()) {
    put_multipath(request, route.next_hops, family);
  }
  require(nl_send_auto(&socket, request.message()));
  return receive(socket, [](const nlmsghdr& /*message*/) {});
}

bool is_part_of(const WrittenRoute& found, const WrittenRoute& route) {
  return found.metric == route.metric && type_of(found) == type_of(route) &&
         std::ranges::all_of(found.next_hops, [&](const NextHop& hop) {
           return std::ranges::any_of(route.next_hops, [&](const NextHop& other) {
             return other.interface == hop.interface && other.gateway == hop.gateway &&
                    other.encapsulation == hop.encapsulation;
           });
         });
}

}  // namespace

RouteWriter::RouteWriter(std::uint32_t table, int device)
    : table_(table), device_(device), socket_(open_socket()) {}

RouteWriter::~RouteWriter() { remove_all({}, Duration::max()); }

void RouteWriter::remove_all(std::span<const IpPrefix> first, Duration time) noexcept {
  try {
    for (const IpPrefix& prefix : first) set(prefix, std::nullopt);
    const Instant began = Instant::clock::now();
    for (const auto& [key, entry] : entries_) {
      if (Instant::clock::now() - began > time) break;
      change_route(*socket_, RTM_DELROUTE, table_, key, entry.route);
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
void RouteWriter::set(const RouteKey& key, std::optional<WrittenRoute> route) {
  std::optional<WrittenRoute> old;
  if (const auto known = entries_.find(key); known != entries_.end()) {
    if (known->second.route == route) return;
    note_result(key, known->second, 0);
    old = std::move(entries_.extract(known).mapped().route);
  }
  if (old && route && old->metric == route->metric) {
    WrittenRoute stand_in = *route;
    ++stand_in.metric;
    add(key, stand_in);
    remove(key, std::exchange(*old, std::move(stand_in)));
  }
  if (route) {
    Entry& entry = entries_[key] = {std::move(*route), checks_};
    // What is there may be of an earlier life. The next check tells.
    if (const int result = add(key, entry.route); result != -NLE_EXIST) note_result(key, entry, result);
  }
  if (old) remove(key, std::move(*old));
}

std::vector<IpPrefix> RouteWriter::prefixes_within(const IpPrefix& outer) const {
  std::vector<IpPrefix> prefixes;
  for (auto next = entries_.lower_bound(outer);
       next != entries_.end() && outer.contains(next->first.prefix.address); ++next)
    prefixes.push_back(next->first.prefix);
  return prefixes;
}

std::vector<IpPrefix> RouteWriter::sources_of(const IpPrefix& prefix) const {
  std::vector<IpPrefix> sources;
  for (auto next = entries_.lower_bound(prefix); next != entries_.end() && next->first.prefix == prefix;
       ++next)
    sources.push_back(next->first.sources);
  return sources;
}

// If Linux has dropped it without notice, a daemon may still believe in it. So it has to go once more.
void RouteWriter::remove(const RouteKey& key, WrittenRoute route) {
  if (change_route(*socket_, RTM_DELROUTE, table_, key, route) == -NLE_OBJ_NOTFOUND && device_ != 0 &&
      add(key, route) >= 0)
    change_route(*socket_, RTM_DELROUTE, table_, key, route);
}

// Linux refuses a gateway that is the host's own address, and before 7.0 an IPv6 one that the main table
// routes by another interface. Nor does it take back every `encap` that it lists, such as a BPF program's.
// Such a route refuses its packets, rather than leave them to a shorter one.
int RouteWriter::add(const RouteKey& key, WrittenRoute& route) {
  const int result = change_route(*socket_, RTM_NEWROUTE, table_, key, route);
  if (result >= 0 || result == -NLE_EXIST) return result;
  if (std::ranges::any_of(route.next_hops, [](const NextHop& hop) { return bool(hop.encapsulation); })) {
    route.next_hops.clear();
  } else if (result == -NLE_INVAL && device_ != 0) {
    route.next_hops = {{device_}};
  } else {
    return result;
  }
  return change_route(*socket_, RTM_NEWROUTE, table_, key, route);
}

void RouteWriter::note_result(const RouteKey& key, Entry& entry, int result) {
  if (std::exchange(entry.is_refused, result < 0) == (result < 0)) return;
  if (!entry.is_refused) {
    --refused_;
  } else if (refused_++ == 0) {
    spdlog::error("cannot put {} in table {}: {}; trying again", to_string(key.prefix), table_,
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
    for (const KernelRoute& route : entry.routes) check(key_of(entry, route), as_written(route));
  }
  batch.is_last ? unread_.pop_back() : void(dump_ = std::move(dump));
  if (unread_.empty()) put_back_from_ = RouteKey{};
}

// The batch may be older than the last change. Removing what has gone does no harm.
void RouteWriter::check(const RouteKey& key, const WrittenRoute& found) {
  if (device_ != 0 && (found.next_hops.empty() || found.next_hops.front().interface != device_)) return;
  if (const auto known = entries_.find(key);
      known != entries_.end() && is_part_of(found, known->second.route)) {
    known->second.seen_in = checks_;
    note_result(key, known->second, 0);
  } else {
    change_route(*socket_, RTM_DELROUTE, table_, key, found);
  }
}

void RouteWriter::put_back_some(const RouteKey& first) {
  auto next = entries_.lower_bound(first);
  for (int count = 0; next != entries_.end() && count < kEntriesPerStep; ++next, ++count) {
    auto& [key, entry] = *next;
    if (entry.seen_in == checks_) continue;
    const int result = add(key, entry.route);
    has_put_back_ |= result >= 0;
    if (result != -NLE_EXIST || checks_ - entry.seen_in > kMostMisses) note_result(key, entry, result);
  }
  if (next != entries_.end()) put_back_from_ = next->first;
}

void try_to_add_route(std::uint32_t table, const IpPrefix& prefix, const WrittenRoute& route) {
  change_route(*open_socket(), RTM_NEWROUTE, table, prefix, route);
}

// They are all listed first, since Linux passes over IPv6 routes if others go meanwhile.
void remove_routers_routes(std::uint32_t from,
                           const std::function<bool(std::uint32_t, const KernelRoute&)>& is_picked,
                           const std::function<bool()>& is_called_off, std::uint8_t type) {
  std::vector<std::tuple<std::uint32_t, RouteKey, WrittenRoute>> picked;
  for (const IpFamily family : {IpFamily::kV4, IpFamily::kV6}) {
    RouteDump dump(from, family, RouteDump::kLongestBatch, kCaptureProtocol, type);
    for (RouteDump::Batch batch; !batch.is_last;) {
      batch = dump.next();
      for (const RouteMessage& entry : batch.entries) {
        for (KernelRoute route : entry.routes) {
          if (route.next_hops.empty()) route.next_hops.emplace_back();
          if (is_picked(entry.table, route))
            picked.emplace_back(entry.table, key_of(entry, route), as_written(route));
        }
      }
    }
  }
  const auto socket = open_socket();
  for (int count = 0; const auto& [table, key, route] : picked) {
    if (count++ % kEntriesPerStep == 0 && is_called_off && is_called_off()) return;
    change_route(*socket, RTM_DELROUTE, table, key, route);
  }
}

void remove_routers_routes_by(int device, std::uint32_t from, const std::function<bool()>& is_called_off) {
  const auto is_by_device = [device](std::uint32_t /*table*/, const KernelRoute& route) {
    return route.next_hops.front().interface == device;
  };
  remove_routers_routes(from, is_by_device, is_called_off, RTN_UNICAST);
}

}  // namespace plantain
