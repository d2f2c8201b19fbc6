#include "runtime/netlink.hpp"

#include <linux/fib_rules.h>
#include <linux/icmpv6.h>
#include <linux/if.h>
#include <linux/if_tun.h>
#include <linux/ipv6.h>
#include <linux/netconf.h>
#include <linux/netfilter/nf_tables.h>
#include <linux/netfilter/nf_tables_compat.h>
#include <linux/netfilter/nfnetlink.h>
#include <linux/nexthop.h>
#include <linux/rtnetlink.h>
#include <netlink/attr.h>
#include <netlink/msg.h>
#include <netlink/netlink.h>

#include <array>
#include <cstring>
#include <fstream>
#include <iterator>
#include <stdexcept>

#define XXH_INLINE_ALL
#include <xxhash.h>

#include "common/base/file_descriptor.hpp"

namespace plantain {
namespace {

constexpr std::size_t kLongestDatagram = 32 << 10;
constexpr int kNoticeBufferBytes = 4 << 20;
constexpr int kNoticesPerRead = 4096;
// A batch with this much room left did not end for lack of it.
constexpr std::size_t kAmpleRoom = 4096;
constexpr const char* kFailure = "cannot ask the kernel about its interfaces and routes";

using Visit = std::function<void(const nlmsghdr&)>;

// For libnl's results.
void require(int result) {
  if (result >= 0) return;
  throw std::runtime_error(std::string(kFailure) + ": " + nl_geterror(result));
}

class Attributes {
 public:
  Attributes(void* start, int size) {
    nla_parse(found_.data(), found_.size() - 1, static_cast<nlattr*>(start), size, nullptr);
  }
  Attributes(const nlmsghdr& message, int header_size)
      : Attributes(nlmsg_attrdata(&message, header_size), nlmsg_attrlen(&message, header_size)) {}

  const nlattr* operator[](unsigned type) const { return found_[type]; }
  Attributes nested(unsigned type) const {
    if (found_[type] == nullptr) return {nullptr, 0};
    return {nla_data(found_[type]), nla_len(found_[type])};
  }
  std::uint8_t byte(unsigned type) const { return found_[type] != nullptr ? nla_get_u8(found_[type]) : 0; }
  std::uint32_t word(unsigned type) const { return found_[type] != nullptr ? nla_get_u32(found_[type]) : 0; }
  std::string text(unsigned type) const {
    return found_[type] != nullptr ? nla_get_string(found_[type]) : "";
  }
  ByteView bytes(unsigned type) const {
    if (found_[type] == nullptr) return {};
    return {static_cast<const std::uint8_t*>(nla_data(found_[type])), std::size_t(nla_len(found_[type]))};
  }
  IpAddress address(unsigned type, IpFamily family) const {
    IpAddress address{family};
    std::copy_n(bytes(type).begin(), std::min(bytes(type).size(), address.bytes.size()),
                address.bytes.begin());
    return address;
  }

 private:
  std::array<nlattr*, 40> found_{};
};

template <typename Header>
const Header& header_of(const nlmsghdr& message) {
  return *static_cast<const Header*>(nlmsg_data(&message));
}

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
          .is_tun = is_tun_or_tap && details.byte(IFLA_TUN_TYPE) == IFF_TUN,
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

std::uint8_t number_of(IpFamily family) { return family == IpFamily::kV4 ? AF_INET : AF_INET6; }

std::optional<IpFamily> family_of(std::uint8_t number) {
  if (number != AF_INET && number != AF_INET6) return std::nullopt;
  return number == AF_INET ? IpFamily::kV4 : IpFamily::kV6;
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

std::shared_ptr<nl_sock> open_socket(int protocol = NETLINK_ROUTE) {
  std::shared_ptr<nl_sock> socket(nl_socket_alloc(), nl_socket_free);
  if (!socket) throw std::bad_alloc();
  nl_socket_disable_seq_check(socket.get());
  nl_socket_disable_auto_ack(socket.get());
  nl_socket_set_msg_buf_size(socket.get(), kLongestDatagram);
  require(nl_connect(socket.get(), protocol));
  const int on = 1;  // Or a dump ignores its filter.
  ::setsockopt(nl_socket_get_fd(socket.get()), SOL_NETLINK, NETLINK_GET_STRICT_CHK, &on, sizeof on);
  return socket;
}

// One notice, or a whole answer. Returns libnl's result.
int receive(nl_sock& socket, Visit visit) {
  const auto call = [](nl_msg* message, void* callee) -> int {
    (*static_cast<Visit*>(callee))(*nlmsg_hdr(message));
    return NL_OK;
  };
  nl_socket_modify_cb(&socket, NL_CB_VALID, NL_CB_CUSTOM, call, &visit);
  return nl_recvmsgs_default(&socket);
}

class Request {
 public:
  template <typename Header>
  Request(int type, int flags, Header header) : message_(nlmsg_alloc_simple(type, flags), nlmsg_free) {
    if (!message_) throw std::bad_alloc();
    require(nlmsg_append(message(), &header, sizeof header, NLMSG_ALIGNTO));
  }

  nl_msg* message() { return message_.get(); }

  void put(unsigned type, const IpAddress& address) {
    require(nla_put(message(), type, address.bits() / 8, address.bytes.data()));
  }

  // Returns libnl's result.
  int try_to_run(const Visit& visit, int protocol = NETLINK_ROUTE) {
    const auto socket = open_socket(protocol);
    require(nl_send_auto(socket.get(), message()));
    return receive(*socket, visit);
  }

  // What does not exist has an empty answer. False if a change interrupted it, so that it may lack something.
  bool run(const Visit& visit) {
    const int result = try_to_run(visit);
    if (result != -NLE_NODEV && result != -NLE_OBJ_NOTFOUND && result != -NLE_DUMP_INTR) require(result);
    return result != -NLE_DUMP_INTR;
  }

 private:
  std::unique_ptr<nl_msg, decltype(&nlmsg_free)> message_;
};

std::optional<KernelInterface> ask_for_interface(Request request) {
  std::optional<KernelInterface> interface;
  request.run([&](const nlmsghdr& message) { interface = parse_interface(message); });
  return interface;
}

Request route_request(const IpAddress& destination, const std::optional<IpAddress>& source) {
  const std::uint8_t bits = destination.bits();
  Request request(RTM_GETROUTE, 0,
                  rtmsg{number_of(destination.family), bits, source ? bits : std::uint8_t{0}});
  request.put(RTA_DST, destination);
  if (source) request.put(RTA_SRC, *source);
  return request;
}

// Of the interface or of all, whichever is higher: 0 for none, 1 for strict and 2 for loose.
std::uint32_t reverse_path_filter(int interface) {
  std::uint32_t mode = 0;
  for (const int index : {interface, int{NETCONFA_IFINDEX_ALL}}) {
    Request request(RTM_GETNETCONF, 0, netconfmsg{AF_INET});
    require(nla_put_u32(request.message(), NETCONFA_IFINDEX, index));
    request.try_to_run([&](const nlmsghdr& message) {
      mode = std::max(mode, Attributes(message, sizeof(netconfmsg)).word(NETCONFA_RP_FILTER));
    });
  }
  return mode;
}

bool has_ipv4_address(int interface) {
  bool is_found = false;
  Request(RTM_GETADDR, NLM_F_DUMP, ifaddrmsg{.ifa_family = AF_INET, .ifa_index = std::uint32_t(interface)})
      .run([&](const nlmsghdr& /*message*/) { is_found = true; });
  return is_found;
}

bool looks_at_routes(const nlmsghdr& rule) {
  const nlattr* const list = Attributes(rule, sizeof(nfgenmsg))[NFTA_RULE_EXPRESSIONS];
  if (list == nullptr) return false;
  int left = nla_len(list);
  for (auto* each = static_cast<nlattr*>(nla_data(list)); nla_ok(each, left) != 0;
       each = nla_next(each, &left)) {
    const Attributes expression(nla_data(each), nla_len(each));
    const std::string name = expression.text(NFTA_EXPR_NAME);
    if (name == "fib" ||
        (name == "match" && expression.nested(NFTA_EXPR_DATA).text(NFTA_MATCH_NAME) == "rpfilter"))
      return true;
  }
  return false;
}

// Its rules cannot be had by netlink, but it lists its tables and the matches that they may use.
bool may_legacy_iptables_look_at_routes() {
  return std::ranges::any_of(std::array{"ip", "ip6"}, [](const std::string& family) {
    const std::string start = "/proc/thread-self/net/" + family + "_tables_";
    std::ifstream tables(start + "names");
    std::ifstream matches(start + "matches");
    const std::istream_iterator<std::string> end;
    return tables.peek() != EOF &&
           std::find(std::istream_iterator<std::string>(matches), end, "rpfilter") != end;
  });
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

int kernel_way_to(const Destination& destination) {
  Request request = route_request(destination.endpoint.address, destination.outlet.address);
  if (destination.outlet.interface != 0)
    require(nla_put_u32(request.message(), RTA_OIF, destination.outlet.interface));
  // Rules may route by protocol and port.
  require(nla_put_u8(request.message(), RTA_IP_PROTO, IPPROTO_UDP));
  require(nla_put_u16(request.message(), RTA_DPORT, htons(destination.endpoint.port)));
  int interface = 0;
  request.try_to_run(
      [&](const nlmsghdr& message) { interface = Attributes(message, sizeof(rtmsg)).word(RTA_OIF); });
  return interface;
}

bool kernel_routes_by_marks() {
  bool is_found = false;
  Request(RTM_GETRULE, NLM_F_DUMP, fib_rule_hdr{}).run([&](const nlmsghdr& message) {
    is_found |= Attributes(message, sizeof(fib_rule_hdr))[FRA_FWMASK] != nullptr;
  });
  return is_found;
}

// The rules are those of __fib_validate_source(). Asked outright, the kernel would log each refusal as a
// martian.
bool kernel_accepts_source(const IpAddress& source, int interface, bool may_firewall_refuse) {
  std::uint8_t type = RTN_UNREACHABLE;
  int way_back = 0;
  route_request(source, std::nullopt).try_to_run([&](const nlmsghdr& message) {
    type = header_of<rtmsg>(message).rtm_type;
    way_back = Attributes(message, sizeof(rtmsg)).word(RTA_OIF);
  });
  if ((type == RTN_UNICAST && way_back == interface) || !kernel_interface(interface)) return true;
  if (may_firewall_refuse || source.family == IpFamily::kV6) return !may_firewall_refuse;
  if (type != RTN_UNICAST && type != RTN_UNREACHABLE) return false;
  const std::uint32_t mode = reverse_path_filter(interface);
  return mode == 0 || (mode != 1 && type == RTN_UNICAST && has_ipv4_address(interface));
}

bool FirewallWatch::may_filter_by_route() {
  const auto ask = [](int what, int flags, const Visit& visit) {
    return Request(NFNL_SUBSYS_NFTABLES << 8 | what, flags, nfgenmsg{}).try_to_run(visit, NETLINK_NETFILTER);
  };
  try {
    std::optional<std::uint32_t> generation;
    const int result = ask(NFT_MSG_GETGEN, 0, [&](const nlmsghdr& message) {
      generation = Attributes(message, sizeof(nfgenmsg)).word(NFTA_GEN_ID);
    });
    if (!generation) {
      has_such_rule_ = result == -NLE_PERM;  // Otherwise the kernel has no nftables.
    } else if (generation != generation_) {
      bool is_found = false;
      if (ask(NFT_MSG_GETRULE, NLM_F_DUMP, [&](const nlmsghdr& rule) { is_found |= looks_at_routes(rule); }) <
          0)
        return has_such_rule_;
      has_such_rule_ = is_found;
    }
    generation_ = generation;
  } catch (const std::runtime_error&) {
    has_such_rule_ = true;
    generation_.reset();
  }
  return has_such_rule_ || may_legacy_iptables_look_at_routes();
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
    is_found |= entry && !entry->routes.empty();
  });
  return is_found;
}

void await_kernel_changes() { kernel_interface("lo"); }

// A batch is as long as the longest read that its socket has seen, so an acknowledgement is read first.
RouteDump::RouteDump(std::uint32_t table, IpFamily family, std::size_t batch_bytes)
    : family_(family), socket_(open_socket()), buffer_(batch_bytes) {
  require(nl_send_simple(socket_.get(), NLMSG_NOOP, NLM_F_ACK, nullptr, 0));
  receive();
  Request request(RTM_GETROUTE, NLM_F_DUMP, rtmsg{.rtm_family = number_of(family)});
  require(nla_put_u32(request.message(), RTA_TABLE, table));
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
  require(nl_socket_set_buffer_size(socket_.get(), kNoticeBufferBytes, 0));
  require(nl_socket_add_memberships(socket_.get(), RTNLGRP_IPV4_ROUTE, RTNLGRP_IPV6_ROUTE,
                                    RTNLGRP_IPV4_IFADDR, RTNLGRP_IPV6_IFADDR, RTNLGRP_NEXTHOP,
                                    RTNLGRP_IPV4_NETCONF, RTNLGRP_IPV6_NETCONF, RTNLGRP_IPV6_IFINFO, 0));
}

int KernelNotices::descriptor() const { return nl_socket_get_fd(socket_.get()); }

bool KernelNotices::read(const std::function<void(const KernelNotice&)>& visit) {
  const auto parse = [&](const nlmsghdr& message) {
    if (const auto notice = parse_notice(message)) visit(*notice);
  };
  for (int count = 0; count < kNoticesPerRead; ++count) {
    const int result = receive(*socket_, parse);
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
