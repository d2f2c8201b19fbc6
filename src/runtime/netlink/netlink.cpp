#include "runtime/netlink/netlink.hpp"

#include <linux/fib_rules.h>
#include <linux/icmpv6.h>
#include <linux/if.h>
#include <linux/if_tun.h>
#include <linux/ipv6.h>
#include <linux/netconf.h>
#include <linux/nexthop.h>
#include <linux/rtnetlink.h>

#include <array>
#include <cstring>
#include <stdexcept>

#define XXH_INLINE_ALL
#include <xxhash.h>

#include "common/base/file_descriptor.hpp"
#include "runtime/base/capture_settings.hpp"
#include "runtime/base/kernel_settings.hpp"
#include "runtime/netlink/netlink_request.hpp"

namespace plantain {
namespace {

using namespace netlink;

constexpr int kNoticeBufferBytes = 4 << 20;
constexpr int kNoticesPerRead = 4096;
// A batch with this much room left did not end for lack of it.
constexpr std::size_t kAmpleRoom = 4096;

std::optional<Destination> parse_vxlan(const Attributes& details) {
  const bool v4 = details[IFLA_VXLAN_GROUP] != nullptr;
  const IpFamily family = v4 ? IpFamily::kV4 : IpFamily::kV6;
  const IpAddress remote = details.address(v4 ? IFLA_VXLAN_GROUP : IFLA_VXLAN_GROUP6, family);
  if (!is_routable(remote) || details[IFLA_VXLAN_PORT] == nullptr) return std::nullopt;
  return Destination(
      {remote, ntohs(load<std::uint16_t>(details.bytes(IFLA_VXLAN_PORT).data()))},
      {details.address(v4 ? IFLA_VXLAN_LOCAL : IFLA_VXLAN_LOCAL6, family), details.word(IFLA_VXLAN_LINK)});
}

bool has_ipv6(const Attributes& interface) {
  const ByteView settings = interface.nested(IFLA_AF_SPEC).nested(AF_INET6).bytes(IFLA_INET6_CONF);
  const std::size_t offset = DEVCONF_DISABLE_IPV6 * sizeof(std::int32_t);
  return offset < settings.size() && load<std::int32_t>(&settings[offset]) == 0;
}

KernelInterface parse_interface(const nlmsghdr& message) {
  const auto& header = header_of<ifinfomsg>(message);
  const Attributes attributes(message, sizeof header);
  const Attributes info = attributes.nested(IFLA_LINKINFO);
  const bool is_tun_or_tap = info.text(IFLA_INFO_KIND) == "tun";
  const Attributes details = info.nested(IFLA_INFO_DATA);
  const bool is_vxlan_here = info.text(IFLA_INFO_KIND) == "vxlan" && attributes[IFLA_LINK_NETNSID] == nullptr;
  rtnl_link_stats64 stats{};
  const ByteView counts = attributes.bytes(IFLA_STATS64);
  std::copy_n(counts.begin(), std::min(counts.size(), sizeof stats), reinterpret_cast<std::uint8_t*>(&stats));
  const unsigned flags = message.nlmsg_type == RTM_DELLINK ? 0 : header.ifi_flags;
  const ByteView address = attributes.bytes(IFLA_ADDRESS);
  const bool has_carrier = (flags & IFF_LOWER_UP) != 0;
  const bool rests_on_one_here =
      attributes[IFLA_LINK_NETNSID] == nullptr && info.text(IFLA_INFO_KIND) != "veth";
  return {.index = header.ifi_index,
          .name = attributes.text(IFLA_IFNAME),
          .is_up = (flags & IFF_UP) != 0,
          .has_carrier = has_carrier,
          .is_dormant = has_carrier && (flags & IFF_RUNNING) == 0,
          .has_ipv6 = has_ipv6(attributes),
          .is_reported_promptly =
              attributes[IFLA_LINK] != nullptr && int(attributes.word(IFLA_LINK)) != header.ifi_index,
          .lower = rests_on_one_here ? int(attributes.word(IFLA_LINK)) : 0,
          .master = int(attributes.word(IFLA_MASTER)),
          .group = attributes.word(IFLA_GROUP),
          .is_tun = is_tun_or_tap,
          .is_tap = is_tun_or_tap && details.byte(IFLA_TUN_TYPE) == IFF_TAP,
          .uses_arp = (flags & IFF_NOARP) == 0,
          .hardware_address = {address.begin(), address.end()},
          .is_multi_queue = is_tun_or_tap && details.byte(IFLA_TUN_MULTI_QUEUE) != 0,
          .has_open_queues = is_tun_or_tap && details.word(IFLA_TUN_NUM_QUEUES) != 0,
          .dropped_sends = stats.tx_dropped,
          .tunnel = is_vxlan_here ? parse_vxlan(details) : std::nullopt};
}

void add_to_identity(KernelRoute& route, ByteView bytes) {
  route.identity = XXH3_64bits_withSeed(bytes.data(), bytes.size(), route.identity);
}

// `route` has all that its next hops share. Only a dump's word on a dead IPv4 hop is taken: an IPv6 hop lives
// with its interface, and a notice may be older than what is known of the carrier.
void add_next_hop(RouteMessage& message, const KernelRoute& route, const rtnexthop& hop,
                  const Attributes& attributes, bool is_dumped) {
  const bool v4 = message.prefix.address.family == IpFamily::kV4;
  if (!v4 || message.routes.empty()) message.routes.push_back(route);
  KernelRoute& owner = message.routes.back();
  add_to_identity(owner, bytes_of(hop.rtnh_ifindex));
  for (const unsigned type : {RTA_GATEWAY, RTA_VIA, RTA_ENCAP, RTA_FLOW})
    add_to_identity(owner, attributes.bytes(type));
  if (v4) add_to_identity(owner, bytes_of(hop.rtnh_hops << 8 | (hop.rtnh_flags & RTNH_F_ONLINK)));
  owner.shares_load &= attributes[RTA_GATEWAY] != nullptr;
  if (hop.rtnh_ifindex == 0) return;
  owner.next_hops.push_back({.interface = hop.rtnh_ifindex,
                             .gateway = gateway_in(attributes, message.prefix.address.family),
                             .is_dead = v4 && is_dumped && (hop.rtnh_flags & RTNH_F_DEAD) != 0,
                             .has_ipv6_gateway = attributes[RTA_VIA] != nullptr,
                             .is_linkdown = !v4 && (hop.rtnh_flags & RTNH_F_LINKDOWN) != 0});
}

// But for its next hops.
KernelRoute parse_route(const rtmsg& header, const Attributes& attributes) {
  KernelRoute route{.metric = attributes.word(RTA_PRIORITY), .object = attributes.word(RTA_NH_ID)};
  // A route is listed as a black hole while its object is one.
  const bool is_by_object = route.object != 0 && header.rtm_type == RTN_BLACKHOLE;
  const std::uint8_t type = is_by_object ? std::uint8_t{RTN_UNICAST} : header.rtm_type;
  route.is_unicast = type == RTN_UNICAST;
  route.is_throw = type == RTN_THROW;
  route.is_written_by_router = header.rtm_protocol == kCaptureProtocol;
  route.identity = route.object;
  if (header.rtm_family == AF_INET) {
    add_to_identity(route, std::array{header.rtm_protocol, header.rtm_scope, type});
    for (const unsigned part : {RTA_PREFSRC, RTA_METRICS}) add_to_identity(route, attributes.bytes(part));
    route.preferred_source = attributes.word(RTA_PREFSRC);
    return route;
  }
  if (header.rtm_src_len != 0) {
    const IpAddress source = attributes.address(RTA_SRC, IpFamily::kV6);
    route.metric = XXH3_64bits_withSeed(source.bytes.data(), source.bytes.size(),
                                        std::uint64_t{route.metric} << 8 | header.rtm_src_len);
    if (header.rtm_src_len == 1) route.source_half = source.bytes[0] == 0 ? 1 : 2;
  }
  route.shares_load =
      route.object == 0 && (header.rtm_protocol != RTPROT_RA || attributes[RTA_MULTIPATH] != nullptr);
  if (attributes.byte(RTA_PREF) == ICMPV6_ROUTER_PREF_HIGH) route.preference = 1;
  if (attributes.byte(RTA_PREF) == ICMPV6_ROUTER_PREF_LOW) route.preference = -1;
  if (const ByteView info = attributes.bytes(RTA_CACHEINFO); info.size() >= sizeof(rta_cacheinfo)) {
    const std::int32_t ticks = load<rta_cacheinfo>(info.data()).rta_expires;
    if (ticks != 0) route.expires = Instant::clock::now() + Duration(1s) / ::sysconf(_SC_CLK_TCK) * ticks;
  }
  return route;
}

RouteMessage::Change change_in(const nlmsghdr& message, IpFamily family) {
  using enum RouteMessage::Change;
  if (message.nlmsg_type == RTM_DELROUTE) return kRemoved;
  if ((message.nlmsg_flags & NLM_F_REPLACE) != 0) return kReplaced;
  return family == IpFamily::kV6 || (message.nlmsg_flags & NLM_F_APPEND) != 0 ? kAppended : kPrepended;
}

std::optional<RouteMessage> parse_route_message(const nlmsghdr& message) {
  const auto& header = header_of<rtmsg>(message);
  const std::optional<IpFamily> family = family_of(header.rtm_family);
  if (!family || (header.rtm_flags & RTM_F_CLONED) != 0) return std::nullopt;
  const Attributes attributes(message, sizeof header);
  const IpAddress address = attributes.address(RTA_DST, *family);
  RouteMessage parsed{change_in(message, *family),
                      attributes.word(RTA_TABLE),
                      {address, header.rtm_dst_len},
                      header.rtm_src_len != 0};
  if (header.rtm_tos != 0 || (!is_wildcard(address) && !is_routable(address))) return parsed;

  const KernelRoute route = parse_route(header, attributes);
  const bool is_dumped = (message.nlmsg_flags & NLM_F_MULTI) != 0;
  if (route.object != 0) {
    parsed.routes = {route};
  } else if (const nlattr* const multipath = attributes[RTA_MULTIPATH]) {
    const void* const end = static_cast<const char*>(nla_data(multipath)) + nla_len(multipath);
    for (auto* hop = static_cast<rtnexthop*>(nla_data(multipath)); hop < end; hop = RTNH_NEXT(hop))
      add_next_hop(parsed, route, *hop, {RTNH_DATA(hop), int(hop->rtnh_len - sizeof *hop)}, is_dumped);
  } else {
    const rtnexthop hop{.rtnh_flags = std::uint8_t(header.rtm_flags),
                        .rtnh_ifindex = int(attributes.word(RTA_OIF))};
    add_next_hop(parsed, route, hop, attributes, is_dumped);
  }
  return parsed;
}

std::optional<KernelNotice> parse_notice(const nlmsghdr& message) {
  switch (message.nlmsg_type) {
    case RTM_NEWLINK:
    case RTM_DELLINK:
      if (const auto& header = header_of<ifinfomsg>(message); header.ifi_family == AF_INET6)
        return Ipv6Notice{header.ifi_index};
      if (header_of<ifinfomsg>(message).ifi_family != AF_UNSPEC)
        return std::nullopt;  // About a bridge's port.
      return InterfaceNotice{parse_interface(message), message.nlmsg_type == RTM_DELLINK};
    case RTM_NEWADDR:
    case RTM_DELADDR: {
      const auto& header = header_of<ifaddrmsg>(message);
      const std::optional<IpFamily> family = family_of(header.ifa_family);
      if (!family) return std::nullopt;
      return AddressNotice{Attributes(message, sizeof header).address(IFA_LOCAL, *family),
                           int(header.ifa_index), message.nlmsg_type == RTM_DELADDR,
                           (header.ifa_flags & IFA_F_SECONDARY) != 0};
    }
    case RTM_NEWNEXTHOP:
    case RTM_DELNEXTHOP:
      return ObjectNotice{Attributes(message, sizeof(nhmsg)).word(NHA_ID),
                          message.nlmsg_type == RTM_DELNEXTHOP};
    case RTM_NEWNETCONF:
      return SettingsNotice{};
    case RTM_DELNETCONF:  // As when an MTU under 1,280 ends IPv6. The interface's own notice comes too soon
                          // to tell.
      if (header_of<netconfmsg>(message).ncm_family != AF_INET6) return std::nullopt;
      return Ipv6Notice{int(Attributes(message, sizeof(netconfmsg)).word(NETCONFA_IFINDEX))};
    case RTM_NEWROUTE:
    case RTM_DELROUTE:
      return parse_route_message(message);
    default:
      return std::nullopt;
  }
}

std::optional<KernelInterface> ask_for_interface(Request request) {
  std::optional<KernelInterface> interface;
  request.run([&](const nlmsghdr& message) { interface = parse_interface(message); });
  return interface;
}

Request request_for_link(const Destination& destination) {
  Request request = route_request(destination.endpoint.address, destination.outlet.address);
  if (destination.outlet.interface != 0)
    require(nla_put_u32(request.message(), RTA_OIF, destination.outlet.interface));
  // Rules may route by mark, protocol and port.
  require(nla_put_u32(request.message(), RTA_MARK, kLinkMark));
  require(nla_put_u8(request.message(), RTA_IP_PROTO, IPPROTO_UDP));
  require(nla_put_u16(request.message(), RTA_DPORT, htons(destination.endpoint.port)));
  return request;
}

}  // namespace

std::vector<KernelInterface> kernel_interfaces() {
  std::vector<KernelInterface> interfaces;
  Request(RTM_GETLINK, NLM_F_DUMP, ifinfomsg{}).run([&](const nlmsghdr& message) {
    interfaces.push_back(parse_interface(message));
  });
  return interfaces;
}

std::optional<KernelInterface> kernel_interface(const std::string& name) {
  if (name.empty() || name.size() >= IFNAMSIZ) return std::nullopt;
  Request request(RTM_GETLINK, 0, ifinfomsg{});
  require(nla_put_string(request.message(), IFLA_IFNAME, name.c_str()));
  return ask_for_interface(std::move(request));
}

std::optional<KernelInterface> kernel_interface(int index) {
  if (index <= 0) return std::nullopt;
  return ask_for_interface({RTM_GETLINK, 0, ifinfomsg{.ifi_index = index}});
}

std::vector<IpAddress> kernel_addresses(int interface) {
  std::vector<IpAddress> addresses;
  Request(RTM_GETADDR, NLM_F_DUMP, ifaddrmsg{.ifa_index = std::uint32_t(interface)})
      .run([&](const nlmsghdr& message) {
        const auto& header = header_of<ifaddrmsg>(message);
        const std::optional<IpFamily> family = family_of(header.ifa_family);
        const Attributes attributes(message, sizeof header);
        if (family && int(header.ifa_index) == interface)
          addresses.push_back(
              attributes.address(attributes[IFA_LOCAL] != nullptr ? IFA_LOCAL : IFA_ADDRESS, *family));
      });
  return addresses;
}

int kernel_way_to(const Destination& destination) {
  int interface = 0;
  request_for_link(destination).try_to_run([&](const nlmsghdr& message) {
    interface = Attributes(message, sizeof(rtmsg)).word(RTA_OIF);
  });
  return interface;
}

bool kernel_routes_by_marks() {
  bool is_found = false;
  Request(RTM_GETRULE, NLM_F_DUMP, fib_rule_hdr{}).run([&](const nlmsghdr& message) {
    const Attributes attributes(message, sizeof(fib_rule_hdr));
    is_found |= attributes[FRA_FWMASK] != nullptr && attributes.byte(FRA_PROTOCOL) != kCaptureProtocol;
  });
  return is_found;
}

NextHopObjects kernel_next_hop_objects() {
  NextHopObjects objects;
  objects.is_whole = Request(RTM_GETNEXTHOP, NLM_F_DUMP, nhmsg{}).run([&](const nlmsghdr& message) {
    const Attributes attributes(message, sizeof(nhmsg));
    NextHopObject object{int(attributes.word(NHA_OIF)), attributes[NHA_BLACKHOLE] != nullptr,
                         header_of<nhmsg>(message).nh_family == AF_INET6};
    const ByteView group = attributes.bytes(NHA_GROUP);
    for (std::size_t at = 0; at + sizeof(nexthop_grp) <= group.size(); at += sizeof(nexthop_grp))
      object.members.push_back(load<nexthop_grp>(&group[at]).id);
    objects.by_id[attributes.word(NHA_ID)] = std::move(object);
  });
  return objects;
}

LinkdownSettings kernel_linkdown_settings() {
  static_assert(LinkdownSettings::kAll == NETCONFA_IFINDEX_ALL);
  LinkdownSettings settings;
  settings.is_whole = Request(RTM_GETNETCONF, NLM_F_DUMP, netconfmsg{}).run([&](const nlmsghdr& message) {
    const std::optional<IpFamily> family = family_of(header_of<netconfmsg>(message).ncm_family);
    const Attributes attributes(message, sizeof(netconfmsg));
    if (family && attributes.word(NETCONFA_IGNORE_ROUTES_WITH_LINKDOWN) != 0)
      settings.passing_over.emplace(*family, int(attributes.word(NETCONFA_IFINDEX)));
  });
  return settings;
}

bool has_kernel_route_by(int interface) {
  Request request(RTM_GETROUTE, NLM_F_DUMP, rtmsg{});
  require(nla_put_u32(request.message(), RTA_OIF, interface));
  bool is_found = false;
  request.run([&](const nlmsghdr& message) {
    const std::optional<RouteMessage> entry = parse_route_message(message);
    is_found |= entry && !entry->routes.empty() &&
                (!entry->routes.front().is_written_by_router || is_routers_table(entry->table));
  });
  return is_found;
}

void await_kernel_changes() { kernel_interface("lo"); }

// A batch is as long as the longest read that its socket has seen, so an acknowledgement is read first.
RouteDump::RouteDump(std::uint32_t table, IpFamily family, std::size_t batch_bytes, std::uint8_t protocol,
                     std::uint8_t type, int interface)
    : family_(family), socket_(open_socket()), buffer_(batch_bytes) {
  require(nl_send_simple(socket_.get(), NLMSG_NOOP, NLM_F_ACK, nullptr, 0));
  receive();
  Request request(RTM_GETROUTE, NLM_F_DUMP,
                  rtmsg{.rtm_family = number_of(family), .rtm_protocol = protocol, .rtm_type = type});
  require(nla_put_u32(request.message(), RTA_TABLE, table));
  if (interface != 0) require(nla_put_u32(request.message(), RTA_OIF, interface));
  require(nl_send_auto(socket_.get(), request.message()));
}

std::size_t RouteDump::receive() {
  return checked(
      TEMP_FAILURE_RETRY(::recv(nl_socket_get_fd(socket_.get()), buffer_.data(), buffer_.size(), 0)),
      kFailure);
}

RouteDump::Batch RouteDump::next() {
  int left = receive();
  Batch batch{.is_full = left + kAmpleRoom > buffer_.size()};
  for (auto* message = reinterpret_cast<nlmsghdr*>(buffer_.data()); nlmsg_ok(message, left) != 0;
       message = nlmsg_next(message, &left)) {
    if (message->nlmsg_type == NLMSG_DONE || message->nlmsg_type == NLMSG_ERROR) {
      const int error = -header_of<int>(*message);  // ENOENT if the table has never had a route.
      if (error > 0 && error != ENOENT) throw std::system_error(error, std::generic_category(), kFailure);
      batch.is_last = true;
    } else if (std::optional<RouteMessage> entry = parse_route_message(*message)) {
      if (entry->prefix.address.family == family_ && !entry->routes.empty())
        batch.entries.push_back(std::move(*entry));
    }
  }
  return batch;
}

KernelNotices::KernelNotices(Topics topics) : socket_(open_socket()) {
  require(nl_socket_set_nonblocking(socket_.get()));
  require(nl_socket_add_membership(socket_.get(), RTNLGRP_LINK));
  if (topics == Topics::kInterfaces) return;
  require(nl_socket_add_membership(socket_.get(), RTNLGRP_IPV4_IFADDR));
  if (topics == Topics::kInterfacesAndIpv4Addresses) return;
  require(nl_socket_set_buffer_size(socket_.get(), kNoticeBufferBytes, 0));
  require(nl_socket_add_memberships(socket_.get(), RTNLGRP_IPV4_ROUTE, RTNLGRP_IPV6_ROUTE,
                                    RTNLGRP_IPV6_IFADDR, RTNLGRP_NEXTHOP, RTNLGRP_IPV4_NETCONF,
                                    RTNLGRP_IPV6_NETCONF, RTNLGRP_IPV6_IFINFO, 0));
}

int KernelNotices::descriptor() const { return nl_socket_get_fd(socket_.get()); }

bool KernelNotices::read(const std::function<void(const KernelNotice&)>& visit) {
  const auto parse = [&](const nlmsghdr& message) {
    if (const auto notice = parse_notice(message)) visit(*notice);
  };
  for (int count = 0; count < kNoticesPerRead; ++count) {
    const int result = netlink::receive(*socket_, parse);
    if (result == -NLE_AGAIN) return true;
    if (result < 0) visit(LostNotices{});
  }
  return false;
}

void KernelNotices::discard() {
  char byte = 0;
  while (::recv(descriptor(), &byte, sizeof byte, 0) >= 0 || errno == ENOBUFS) continue;
}

}  // namespace plantain
