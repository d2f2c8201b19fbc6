#include "runtime/udp/udp_socket.hpp"

#include <linux/sock_diag.h>
#include <netinet/udp.h>

#include <algorithm>
#include <array>
#include <cstring>
#include <utility>

#include "runtime/base/socket_address.hpp"
#include "runtime/udp/outgoing_message.hpp"

namespace plantain {
namespace {

int open_socket(IpFamily family) {
  return ::socket(family == IpFamily::kV4 ? AF_INET : AF_INET6, SOCK_DGRAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0);
}

bool set_option(int socket, int level, int name, int value) {
  return ::setsockopt(socket, level, name, &value, sizeof value) == 0;
}

template <typename T>
T get_option(int socket, int level, int name) {
  T value{};
  socklen_t size = sizeof value;
  ::getsockopt(socket, level, name, &value, &size);
  return value;
}

template <typename... Parts>
struct alignas(cmsghdr) ControlBuffer {
  std::array<char, (CMSG_SPACE(sizeof(Parts)) + ...)> bytes{};
};

// The stock limit overflows in one stall of a busy router, so it is passed where CAP_NET_ADMIN allows.
void ask_for_buffer(int socket, int forced, int limited, int bytes) {
  if (!set_option(socket, SOL_SOCKET, forced, bytes)) set_option(socket, SOL_SOCKET, limited, bytes);
}

void read_control(msghdr& header, ReceivedMessage& message) {
  for (cmsghdr* part = CMSG_FIRSTHDR(&header); part != nullptr; part = CMSG_NXTHDR(&header, part)) {
    if (part->cmsg_level == SOL_UDP && part->cmsg_type == UDP_GRO) {
      message.segment_size = load<unsigned>(CMSG_DATA(part));
    } else if (part->cmsg_level == SOL_IP && part->cmsg_type == IP_TOS) {
      message.tos = *CMSG_DATA(part);
    } else if (part->cmsg_level == SOL_IPV6 && part->cmsg_type == IPV6_TCLASS) {
      message.tos = load<int>(CMSG_DATA(part));
    } else if (part->cmsg_level == SOL_SOCKET && part->cmsg_type == SCM_TIMESTAMPNS) {
      const auto time = load<timespec>(CMSG_DATA(part));
      message.arrival = std::chrono::seconds(time.tv_sec) + std::chrono::nanoseconds(time.tv_nsec);
    } else if (part->cmsg_level == SOL_SOCKET && part->cmsg_type == SO_RXQ_OVFL) {
      message.drops_before = load<std::uint32_t>(CMSG_DATA(part));
    } else if ((part->cmsg_level == SOL_IP && part->cmsg_type == IP_ORIGDSTADDR) ||
               (part->cmsg_level == SOL_IPV6 && part->cmsg_type == IPV6_ORIGDSTADDR)) {
      SocketAddress address{};
      std::memcpy(&address, CMSG_DATA(part), std::min(part->cmsg_len - CMSG_LEN(0), sizeof address));
      message.destination = to_endpoint(address).address;
    }
  }
}

}  // namespace

struct ReceiveBatch::Slot {
  iovec buffer;
  SocketAddress sender;
  ControlBuffer<int, int, timespec, std::uint32_t> control;
};

ReceiveBatch::ReceiveBatch(std::size_t messages, std::size_t message_bytes, Senders senders)
    : memory_(messages * message_bytes), slots_(messages), headers_(messages), messages_(messages) {
  for (std::size_t i = 0; i < messages; ++i) {
    Slot& slot = slots_[i];
    slot.buffer = {memory_.data() + i * message_bytes, message_bytes};
    headers_[i].msg_hdr = {senders == Senders::kNamed ? &slot.sender : nullptr,
                           sizeof slot.sender,
                           &slot.buffer,
                           1,
                           &slot.control,
                           sizeof slot.control};
  }
}

ReceiveBatch::~ReceiveBatch() = default;

UdpSocket::UdpSocket(const Endpoint& local, UdpOptions options)
    : descriptor_(checked(open_socket(local.address.family), "cannot open a socket for " + to_string(local))),
      bound_address_(local.address) {
  ask_for_receive_buffer(options.buffer_bytes);
  ask_for_buffer(descriptor(), SO_SNDBUFFORCE, SO_SNDBUF, options.buffer_bytes);
  if (options.stamp_arrivals) set_option(descriptor(), SOL_SOCKET, SO_TIMESTAMPNS, 1);
  if (options.count_drops) set_option(descriptor(), SOL_SOCKET, SO_RXQ_OVFL, 1);
  if (options.coalesce) set_coalescing(descriptor(), true);
  if (options.share_port) set_option(descriptor(), SOL_SOCKET, SO_REUSEPORT, 1);
  if (options.read_tos) {
    if (serves(local.address, IpFamily::kV4)) set_option(descriptor(), SOL_IP, IP_RECVTOS, 1);
    if (serves(local.address, IpFamily::kV6)) set_option(descriptor(), SOL_IPV6, IPV6_RECVTCLASS, 1);
  }
  if (options.read_destination) {
    if (serves(local.address, IpFamily::kV4)) set_option(descriptor(), SOL_IP, IP_RECVORIGDSTADDR, 1);
    if (serves(local.address, IpFamily::kV6)) set_option(descriptor(), SOL_IPV6, IPV6_RECVORIGDSTADDR, 1);
  }
  const SocketAddress address = to_socket_address(local);
  const std::string failure = "cannot listen on UDP " + to_string(local);
  checked(::bind(descriptor(), &address.any, sizeof address), failure);
}

Endpoint UdpSocket::local_endpoint() const {
  SocketAddress address{};
  socklen_t size = sizeof address;
  checked(::getsockname(descriptor(), &address.any, &size), "getsockname");
  return to_endpoint(address);
}

std::span<const ReceivedMessage> UdpSocket::receive(ReceiveBatch& batch, std::size_t most) {
  const int count =
      ::recvmmsg(descriptor(), batch.headers_.data(), std::min(batch.capacity(), most), 0, nullptr);
  for (int i = 0; i < count; ++i) {
    msghdr& header = batch.headers_[i].msg_hdr;
    ReceiveBatch::Slot& slot = batch.slots_[i];
    const std::size_t size = batch.headers_[i].msg_len;
    batch.messages_[i] = {{static_cast<std::uint8_t*>(slot.buffer.iov_base), size},
                          size,
                          header.msg_name != nullptr ? to_endpoint(slot.sender) : Endpoint{}};
    read_control(header, batch.messages_[i]);
    header.msg_namelen = sizeof slot.sender;
    header.msg_controllen = sizeof slot.control;
  }
  return std::span(batch.messages_).first(std::max(count, 0));
}

int UdpSocket::send(const Destination& to, ByteView bytes, std::size_t segment_size, ByteView tail) {
  OutgoingMessage message;
  const msghdr header = message.prepare(to, bound_address_, bytes, segment_size, tail);
  const bool is_segmented = segment_size != 0 && bytes.size() > segment_size;
  if (is_segmented) forbid_fragments(true);
  if (::sendmsg(descriptor(), &header, 0) >= 0) return 0;
  if (errno != EMSGSIZE || is_segmented || !forbids_fragments_) return errno;
  forbid_fragments(false);
  return ::sendmsg(descriptor(), &header, 0) >= 0 ? 0 : errno;
}

// By default Linux sets IPv4's DF on a lone datagram but not on segments, so a narrow path would pass only
// those. While fragments are forbidden, it makes none of a lone datagram that it knows to be too long either.
void UdpSocket::forbid_fragments(bool forbids) {
  if (std::exchange(forbids_fragments_, forbids) == forbids) return;
  // A host with ip_no_pmtu_disc sets DF on neither.
  if (get_option<int>(descriptor(), SOL_IP, IP_MTU_DISCOVER) == IP_PMTUDISC_DONT) return;
  set_option(descriptor(), SOL_IP, IP_MTU_DISCOVER, forbids ? IP_PMTUDISC_DO : IP_PMTUDISC_WANT);
}

std::uint64_t UdpSocket::drops() const {
  using MemoryInfo = std::array<std::uint32_t, SK_MEMINFO_VARS>;
  return get_option<MemoryInfo>(descriptor(), SOL_SOCKET, SO_MEMINFO)[SK_MEMINFO_DROPS];
}

// The kernel reports twice what it granted, the other half being for its own bookkeeping.
int UdpSocket::receive_buffer_bytes() const {
  return get_option<int>(descriptor(), SOL_SOCKET, SO_RCVBUF) / 2;
}

void UdpSocket::ask_for_receive_buffer(int bytes) {
  ask_for_buffer(descriptor(), SO_RCVBUFFORCE, SO_RCVBUF, bytes);
}

void set_coalescing(int socket, bool is_on) { set_option(socket, SOL_UDP, UDP_GRO, is_on ? 1 : 0); }

void UdpSocket::set_mark(std::uint32_t mark) { set_option(descriptor(), SOL_SOCKET, SO_MARK, int(mark)); }

std::uint32_t UdpSocket::mark() const { return get_option<std::uint32_t>(descriptor(), SOL_SOCKET, SO_MARK); }

void UdpSocket::allow_any_source() { set_option(descriptor(), SOL_IP, IP_TRANSPARENT, 1); }

std::optional<std::size_t> path_mtu(const Destination& to) {
  const FileDescriptor socket(open_socket(to.endpoint.address.family));
  set_option(socket.get(), SOL_SOCKET, SO_BINDTOIFINDEX, static_cast<int>(to.outlet.interface));
  const SocketAddress address = to_socket_address(to.endpoint);
  if (::connect(socket.get(), &address.any, sizeof address) < 0) return std::nullopt;
  const bool v4 = to.endpoint.address.family == IpFamily::kV4;
  return get_option<int>(socket.get(), v4 ? SOL_IP : SOL_IPV6, v4 ? IP_MTU : IPV6_MTU);
}

}  // namespace plantain
