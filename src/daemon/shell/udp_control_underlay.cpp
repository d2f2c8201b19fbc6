#include "daemon/shell/udp_control_underlay.hpp"

#include "runtime/outgoing_message.hpp"

namespace plantain {
namespace {

constexpr std::size_t kSendBatch = 32;

}  // namespace

UdpControlUnderlay::UdpControlUnderlay(const Endpoint& listen)
    : sockets_{UdpSocket(listen), UdpSocket(endpoint_of(listen, Channel::kBeat), {.report_errors = true})} {}

void UdpControlUnderlay::send(Channel channel, std::span<ControlDatagram> datagrams) {
  for (std::span<ControlDatagram> left = datagrams; !left.empty();) {
    left = left.subspan(send_some(sockets_[raw(channel)], left.first(std::min(left.size(), kSendBatch))));
  }
}

std::size_t UdpControlUnderlay::send_some(UdpSocket& socket, std::span<ControlDatagram> datagrams) {
  std::array<OutgoingMessage, kSendBatch> messages;
  std::array<mmsghdr, kSendBatch> headers;
  for (std::size_t i = 0; i < datagrams.size(); ++i) {
    headers[i] = {messages[i].prepare(datagrams[i].to, socket.bound_address(), datagrams[i].bytes)};
  }
  const int sent = ::sendmmsg(socket.descriptor(), headers.data(), datagrams.size(), 0);
  short_batches_ += sent < std::ssize(datagrams);
  if (sent > 0) return sent;
  // An ICMP error about one neighbour fails the next send, to whichever neighbour that is.
  send_failures_ += socket.send(datagrams.front().to, datagrams.front().bytes) != 0;
  return 1;
}

void UdpControlUnderlay::send_sign_of_life(const ControlDatagram& datagram) {
  sockets_[raw(Channel::kBeat)].send(datagram.to, datagram.bytes);
}

void UdpControlUnderlay::read_errors(Instant /*now*/) {
  Unreachable error;
  while (const std::optional<Endpoint> to = sockets_[raw(Channel::kBeat)].take_unreachable(error.quoted)) {
    errors_.push_back({*to, error.quoted});
  }
}

ControlIoCounts UdpControlUnderlay::counts() const {
  return {short_batches_ + sockets_[raw(Channel::kBeat)].sends_retried(), send_failures_};
}

}  // namespace plantain
