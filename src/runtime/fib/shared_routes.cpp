#include "runtime/fib/shared_routes.hpp"

#include <spdlog/spdlog.h>

#include "common/base/file_descriptor.hpp"
#include "common/base/thread_priority.hpp"
#include "runtime/base/capture_settings.hpp"
#include "runtime/base/kernel_settings.hpp"
#include "runtime/fib/route_writer.hpp"

namespace plantain {
namespace {

using namespace netlink;

constexpr int kRouteNoticeBytes = 4 << 20;
constexpr int kRouteNoticesPerStep = 1024;
// Next hops die and revive without notice, so the table is read again while it has such routes.
constexpr Duration kRereadInterval = 250ms;
constexpr int kRereadRestFactor = 20;

// None unless it is a route of the main table that any packet may take.
std::optional<IpPrefix> main_prefix_in(const nlmsghdr& message) {
  const auto& header = header_of<rtmsg>(message);
  const std::optional<IpFamily> family = family_of(header.rtm_family);
  if (!family || header.rtm_table != kMainTable || header.rtm_tos != 0 || header.rtm_src_len != 0 ||
      (header.rtm_flags & RTM_F_CLONED) != 0)
    return std::nullopt;
  return IpPrefix{Attributes(message, sizeof header).address(RTA_DST, *family), header.rtm_dst_len};
}

Request about_copy(int type, int flags, std::uint32_t table, const IpPrefix& prefix) {
  Request request(type, NLM_F_ACK | flags,
                  rtmsg{.rtm_family = number_of(prefix.address.family),
                        .rtm_dst_len = prefix.length,
                        .rtm_protocol = kCaptureProtocol,
                        .rtm_type = RTN_UNICAST});
  request.put(RTA_DST, prefix.address);
  require(nla_put_u32(request.message(), RTA_TABLE, table));
  return request;
}

}  // namespace

// A large IPv6 table that keeps changing takes minutes to list, and holds up its writers meanwhile. So that
// is read only once it is known to have such a route.
SharedRoutes::SharedRoutes(std::uint32_t table, int device) : table_(table), device_(device) {
  require(nl_socket_set_buffer_size(notices_.get(), kRouteNoticeBytes, 0));
  require(nl_socket_add_memberships(notices_.get(), RTNLGRP_IPV4_ROUTE, RTNLGRP_IPV6_ROUTE, 0));
  of(IpFamily::kV4).is_outdated = true;
  for (const FoundRoute& left : routers_routes(table, [](const FoundRoute& /*found*/) { return true; }))
    of(left.prefix.address.family).is_outdated = true;
}

// None if it has no next hop by the device, or no other. Dead ones are left out.
std::optional<SharedRoutes::Copy> SharedRoutes::copy_of(const nlmsghdr& route) const {
  const Attributes attributes(route, sizeof(rtmsg));
  Copy copy;
  bool has_device = false;
  bool has_own = false;
  for (ByteView hops = attributes.bytes(RTA_MULTIPATH); hops.size() >= sizeof(rtnexthop);) {
    auto hop = load<rtnexthop>(hops.data());
    (hop.rtnh_ifindex == device_ ? has_device : has_own) = true;
    if (hop.rtnh_ifindex != device_ && (hop.rtnh_flags & RTNH_F_DEAD) == 0) {
      hop.rtnh_flags &= RTNH_F_ONLINK;
      append(copy.next_hops, hop);
      append_bytes(copy.next_hops, hops.first(hop.rtnh_len).subspan(sizeof hop));
    }
    hops = hops.subspan(hop.rtnh_len);
  }
  if (!has_device || !has_own) return std::nullopt;
  append_bytes(copy.metrics, attributes.bytes(RTA_METRICS));
  return copy;
}

void SharedRoutes::take_notices() {
  for (int count = 0; count < kRouteNoticesPerStep; ++count) {
    if (::recv(descriptor(), buffer_.data(), buffer_.size(), MSG_DONTWAIT) < 0) {
      if (errno != ENOBUFS) return;
      of(IpFamily::kV4).is_outdated = true;
      continue;
    }
    const auto& notice = *reinterpret_cast<const nlmsghdr*>(buffer_.data());
    const std::optional<IpPrefix> prefix = main_prefix_in(notice);
    if (prefix && copy_of(notice)) of(prefix->address.family).is_outdated = true;
  }
}

Instant SharedRoutes::step() {
  take_notices();
  const Instant now = Instant::clock::now();
  if (reading_) return read_batch(*std::exchange(reading_, std::nullopt)), now;
  Instant due = kNever;
  for (const IpFamily family : {IpFamily::kV4, IpFamily::kV6}) {
    if (!of(family).is_outdated) continue;
    due = std::min(due, of(family).rests_until);
    if (now < due) continue;
    Reading reading{family, open_socket()};
    Request dump(RTM_GETROUTE, NLM_F_DUMP, rtmsg{.rtm_family = number_of(family), .rtm_table = kMainTable});
    require(nl_send_auto(reading.socket.get(), dump.message()));
    reading_ = std::move(reading);
    of(family).is_outdated = false;
    return now;
  }
  return due;
}

// A prefix's best route comes first. A failure begins the reading again.
void SharedRoutes::read_batch(Reading reading) {
  Family& family = of(reading.family);
  const bool was_outdated = std::exchange(family.is_outdated, true);
  const Duration spent = cpu_time(CLOCK_THREAD_CPUTIME_ID);
  int left = checked(
      TEMP_FAILURE_RETRY(::recv(nl_socket_get_fd(reading.socket.get()), buffer_.data(), buffer_.size(), 0)),
      kFailure);
  bool is_last = false;
  for (auto* message = reinterpret_cast<nlmsghdr*>(buffer_.data()); nlmsg_ok(message, left) != 0;
       message = nlmsg_next(message, &left)) {
    is_last |= message->nlmsg_type != RTM_NEWROUTE;
    const std::optional<IpPrefix> prefix = is_last ? std::nullopt : main_prefix_in(*message);
    if (!prefix || std::exchange(reading.last, prefix) == prefix) continue;
    if (std::optional<Copy> copy = copy_of(*message)) reading.found[*prefix] = std::move(*copy);
  }
  reading.effort += cpu_time(CLOCK_THREAD_CPUTIME_ID) - spent;
  if (is_last) {
    write(reading.family, std::move(reading.found));
    family.rests_until =
        Instant::clock::now() + std::max(kRereadInterval, kRereadRestFactor * reading.effort);
  } else {
    reading_ = std::move(reading);
  }
  family.is_outdated = was_outdated || !family.copies.empty();
}

void SharedRoutes::write(IpFamily family, std::map<IpPrefix, Copy> wanted) {
  const Visit ignore = [](const nlmsghdr& /*message*/) {};
  const auto is_of_family = [&](const FoundRoute& found) { return found.prefix.address.family == family; };
  std::set<IpPrefix> present;
  for (const FoundRoute& found : routers_routes(table_, is_of_family)) present.insert(found.prefix);
  for (const IpPrefix& prefix : present) {
    if (!wanted.contains(prefix) || wanted[prefix].next_hops.empty())
      about_copy(RTM_DELROUTE, 0, table_, prefix).try_to_run(ignore);
  }
  for (const auto& [prefix, copy] : wanted) {
    const bool is_new = of(family).copies[prefix] != copy;
    if (copy.next_hops.empty() || (present.contains(prefix) && !is_new)) continue;
    Request request = about_copy(RTM_NEWROUTE, NLM_F_CREATE | NLM_F_REPLACE, table_, prefix);
    int result = nla_put(request.message(), RTA_MULTIPATH, copy.next_hops.size(), copy.next_hops.data());
    if (result >= 0 && !copy.metrics.empty())
      result = nla_put(request.message(), RTA_METRICS, copy.metrics.size(), copy.metrics.data());
    if (result >= 0) result = request.try_to_run(ignore);
    if (result < 0 && is_new)
      spdlog::warn("cannot copy the host's own next hops of {}: {}", to_string(prefix), nl_geterror(result));
  }
  of(family).copies = std::move(wanted);
}

}  // namespace plantain
