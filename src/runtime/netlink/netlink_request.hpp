// libnl's messages and requests, for the modules that speak netlink. Failures throw std::runtime_error.
#pragma once

#include <linux/rtnetlink.h>
#include <netlink/attr.h>
#include <netlink/msg.h>
#include <netlink/netlink.h>

#include <algorithm>
#include <array>
#include <functional>
#include <memory>
#include <optional>
#include <stdexcept>
#include <string>

#include "common/base/bytes.hpp"
#include "common/base/ip.hpp"

namespace plantain::netlink {

inline constexpr std::size_t kLongestDatagram = 32 << 10;
inline constexpr const char* kFailure = "cannot ask the kernel about its interfaces and routes";

using Visit = std::function<void(const nlmsghdr&)>;

// For libnl's results.
inline void require(int result) {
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

inline std::uint8_t number_of(IpFamily family) { return family == IpFamily::kV4 ? AF_INET : AF_INET6; }

inline std::optional<IpFamily> family_of(std::uint8_t number) {
  if (number != AF_INET && number != AF_INET6) return std::nullopt;
  return number == AF_INET ? IpFamily::kV4 : IpFamily::kV6;
}

inline IpAddress gateway_in(const Attributes& attributes, IpFamily family) {
  if (attributes[RTA_GATEWAY] != nullptr) return attributes.address(RTA_GATEWAY, family);
  const ByteView via = attributes.bytes(RTA_VIA);
  IpAddress gateway{IpFamily::kV6};
  if (via.size() != sizeof(rtvia) + gateway.bytes.size()) return {};
  std::ranges::copy(via.subspan(sizeof(rtvia)), gateway.bytes.begin());
  return gateway;
}

inline std::shared_ptr<nl_sock> open_socket(int protocol = NETLINK_ROUTE) {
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
inline int receive(nl_sock& socket, Visit visit) {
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

inline Request route_request(const IpAddress& destination, const std::optional<IpAddress>& source) {
  const std::uint8_t bits = destination.bits();
  Request request(RTM_GETROUTE, 0,
                  rtmsg{number_of(destination.family), bits, source ? bits : std::uint8_t{0}});
  request.put(RTA_DST, destination);
  if (source) request.put(RTA_SRC, *source);
  return request;
}

}  // namespace plantain::netlink
