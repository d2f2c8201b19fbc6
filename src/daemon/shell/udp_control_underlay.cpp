#include "daemon/shell/udp_control_underlay.hpp"

#include "runtime/outgoing_message.hpp"

namespace plantain {
namespace {

constexpr std::size_t kSendBatch = 32;

}  // namespace

UdpControlUnderlay::UdpControlUnderlay(const Endpoint& listen)
    : sockets_{UdpSocket(listen), UdpSocket(endpoint_of(listen, Channel::kBeat))} {}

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
  send_failures_ += sent <= 0;
  return std::max(sent, 1);
}

}  // namespace plantain
