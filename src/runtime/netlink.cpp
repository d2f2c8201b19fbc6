#include "runtime/netlink.hpp"

#include <linux/if.h>
#include <linux/if_tun.h>
#include <linux/rtnetlink.h>
#include <netlink/attr.h>
#include <netlink/msg.h>
#include <netlink/netlink.h>

#include <array>
#include <cstring>
#include <stdexcept>

namespace plantain {
namespace {

constexpr std::size_t kLongestDatagram = 32 << 10;
constexpr int kNoticeBufferBytes = 4 << 20;
constexpr int kNoticesPerRead = 4096;

using Visit = std::function<void(const nlmsghdr&)>;

// For libnl's results.
void require(int result) {
  if (result >= 0) return;
  throw std::runtime_error(std::string("cannot ask the kernel about its interfaces and routes: ") +
                           nl_geterror(result));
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
  IpAddress address(unsigned type, IpFamily family, std::size_t offset = 0) const {
    IpAddress address{family};
    if (found_[type] == nullptr) return address;
    std::memcpy(address.bytes.data(), static_cast<const char*>(nla_data(found_[type])) + offset,
                std::min(nla_len(found_[type]) - offset, address.bytes.size()));
    return address;
  }

 private:
  std::array<nlattr*, 32> found_{};
};

template <typename Header>
const Header& header_of(const nlmsghdr& message) {
  return *static_cast<const Header*>(nlmsg_data(&message));
}

KernelInterface parse_interface(const nlmsghdr& message) {
  const auto& header = header_of<ifinfomsg>(message);
  const Attributes attributes(message, sizeof header);
  const Attributes info = attributes.nested(IFLA_LINKINFO);
  const bool is_tun_or_tap = info.text(IFLA_INFO_KIND) == "tun";
  const Attributes details = info.nested(IFLA_INFO_DATA);
  const unsigned flags = message.nlmsg_type == RTM_DELLINK ? 0 : header.ifi_flags;
  return {.index = header.ifi_index,
          .name = attributes.text(IFLA_IFNAME),
          .is_up = (flags & IFF_UP) != 0,
          .has_carrier = (flags & IFF_RUNNING) != 0 && (flags & IFF_LOWER_UP) != 0,
          .is_reported_promptly =
              attributes[IFLA_LINK] != nullptr && int(attributes.word(IFLA_LINK)) != header.ifi_index,
          .is_tun = is_tun_or_tap && details.byte(IFLA_TUN_TYPE) == IFF_TUN,
          .is_multi_queue = is_tun_or_tap && details.byte(IFLA_TUN_MULTI_QUEUE) != 0};
}

void add_next_hop(KernelRoute& route, int interface, unsigned flags, const Attributes& attributes) {
  if ((flags & RTNH_F_DEAD) != 0) return;
  route.next_hops.push_back({interface, attributes[RTA_VIA] != nullptr
                                            ? attributes.address(RTA_VIA, IpFamily::kV6, sizeof(rtvia))
                                            : attributes.address(RTA_GATEWAY, route.prefix.address.family)});
}

std::optional<KernelRoute> parse_route(const nlmsghdr& message) {
  const auto& header = header_of<rtmsg>(message);
  if (header.rtm_family != AF_INET && header.rtm_family != AF_INET6) return std::nullopt;
  if (header.rtm_src_len != 0 || header.rtm_tos != 0 || (header.rtm_flags & RTM_F_CLONED) != 0)
    return std::nullopt;
  const Attributes attributes(message, sizeof header);
  const IpFamily family = header.rtm_family == AF_INET ? IpFamily::kV4 : IpFamily::kV6;
  KernelRoute route{.table = attributes.word(RTA_TABLE),
                    .prefix = {attributes.address(RTA_DST, family), header.rtm_dst_len},
                    .metric = attributes.word(RTA_PRIORITY),
                    .is_unicast = header.rtm_type == RTN_UNICAST};
  const nlattr* const multipath = attributes[RTA_MULTIPATH];
  if (multipath == nullptr) {
    add_next_hop(route, attributes.word(RTA_OIF), header.rtm_flags, attributes);
    return route;
  }
  const void* const end = static_cast<const char*>(nla_data(multipath)) + nla_len(multipath);
  for (auto* hop = static_cast<rtnexthop*>(nla_data(multipath)); hop < end; hop = RTNH_NEXT(hop)) {
    add_next_hop(route, hop->rtnh_ifindex, hop->rtnh_flags,
                 {RTNH_DATA(hop), int(hop->rtnh_len - sizeof *hop)});
  }
  return route;
}

std::optional<KernelNotice> parse_notice(const nlmsghdr& message) {
  using enum RouteNotice::Change;
  if (message.nlmsg_type == RTM_NEWLINK || message.nlmsg_type == RTM_DELLINK) {
    if (header_of<ifinfomsg>(message).ifi_family != AF_UNSPEC) return std::nullopt;  // About a bridge's port.
    return InterfaceNotice{parse_interface(message)};
  }
  if (message.nlmsg_type != RTM_NEWROUTE && message.nlmsg_type != RTM_DELROUTE) return DoubtNotice{};
  std::optional<KernelRoute> route = parse_route(message);
  if (!route) return std::nullopt;
  if (message.nlmsg_type == RTM_DELROUTE) return RouteNotice{kRemoved, std::move(*route)};
  return RouteNotice{(message.nlmsg_flags & NLM_F_REPLACE) != 0 ? kReplaced : kAdded, std::move(*route)};
}

std::shared_ptr<nl_sock> open_socket() {
  std::shared_ptr<nl_sock> socket(nl_socket_alloc(), nl_socket_free);
  if (!socket) throw std::bad_alloc();
  nl_socket_disable_seq_check(socket.get());
  nl_socket_disable_auto_ack(socket.get());
  nl_socket_set_msg_buf_size(socket.get(), kLongestDatagram);
  require(nl_connect(socket.get(), NETLINK_ROUTE));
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

  // Begins again if a change interrupts the answer, so `visit` may see a thing twice. What does not exist has
  // an empty answer.
  void run(const Visit& visit) {
    const auto socket = open_socket();
    const int on = 1;  // Or a dump ignores its filter.
    ::setsockopt(nl_socket_get_fd(socket.get()), SOL_NETLINK, NETLINK_GET_STRICT_CHK, &on, sizeof on);
    int result = 0;
    do {
      require(nl_send_auto(socket.get(), message()));
      result = receive(*socket, visit);
    } while (result == -NLE_DUMP_INTR);
    if (result != -NLE_NODEV && result != -NLE_OBJ_NOTFOUND) require(result);
  }

 private:
  std::unique_ptr<nl_msg, decltype(&nlmsg_free)> message_;
};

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
  std::optional<KernelInterface> interface;
  request.run([&](const nlmsghdr& message) { interface = parse_interface(message); });
  return interface;
}

void for_each_kernel_route(std::uint32_t table, int interface,
                           const std::function<void(const KernelRoute&)>& visit) {
  Request request(RTM_GETROUTE, NLM_F_DUMP, rtmsg{});
  require(nla_put_u32(request.message(), RTA_TABLE, table));
  if (interface != 0) require(nla_put_u32(request.message(), RTA_OIF, interface));
  request.run([&](const nlmsghdr& message) {
    if (const auto route = parse_route(message)) visit(*route);
  });
}

KernelNotices::KernelNotices(Topics topics) : socket_(open_socket()) {
  require(nl_socket_set_nonblocking(socket_.get()));
  require(nl_socket_add_membership(socket_.get(), RTNLGRP_LINK));
  if (topics == Topics::kInterfaces) return;
  require(nl_socket_set_buffer_size(socket_.get(), kNoticeBufferBytes, 0));
  require(nl_socket_add_memberships(socket_.get(), RTNLGRP_IPV4_ROUTE, RTNLGRP_IPV6_ROUTE,
                                    RTNLGRP_IPV4_IFADDR, RTNLGRP_NEXTHOP, 0));
}

int KernelNotices::descriptor() const { return nl_socket_get_fd(socket_.get()); }

void KernelNotices::read(const std::function<void(const KernelNotice&)>& visit) {
  const auto parse = [&](const nlmsghdr& message) {
    if (const auto notice = parse_notice(message)) visit(*notice);
  };
  for (int count = 0; count < kNoticesPerRead; ++count) {
    const int result = receive(*socket_, parse);
    if (result == -NLE_AGAIN) return;
    if (result < 0) visit(DoubtNotice{});
  }
}

void KernelNotices::discard() {
  char byte = 0;
  while (::recv(descriptor(), &byte, sizeof byte, 0) >= 0 || errno == ENOBUFS) continue;
}

}  // namespace plantain
