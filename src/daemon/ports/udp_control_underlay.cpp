#include "daemon/ports/udp_control_underlay.hpp"

#include <algorithm>
#include <functional>

#include "core/wire/hello.hpp"
#include "runtime/udp/outgoing_message.hpp"
#include "runtime/udp/socket_group.hpp"

namespace plantain {
namespace {

constexpr std::size_t kSendBatch = 32;

bool is_offer(const ControlDatagram& datagram) {
  const auto header = read_header(datagram.bytes);
  const auto hello =
      header && header->kind == DatagramKind::kHello ? decode_hello(datagram.bytes) : std::nullopt;
  return hello && hello->stage == HelloStage::kOffer;
}

}  // namespace

UdpControlUnderlay::UdpControlUnderlay(const Endpoint& listen, std::uint32_t mark)
    : ports_{ControlPort(listen), ControlPort(endpoint_of(listen, Channel::kBeat))},
      pulses_(first_to_share(can_steer() ? endpoint_of(listen, Channel::kData) : Endpoint{listen.address, 0},
                             {.stamp_arrivals = true})) {
  pulses_.set_mark(mark);
  for (ControlPort& port : ports_) {
    port.for_neighbors.set_mark(mark);
    port.for_strangers.set_mark(mark);
  }
}

void UdpControlUnderlay::set_neighbors(std::span<const IpAddress> addresses) {
  for (ControlPort& port : ports_) port.set_neighbors(addresses);
}

int UdpControlUnderlay::descriptor(Channel channel, Origin origin) const {
  if (channel == Channel::kData) return pulses_.descriptor();
  const ControlPort& port = ports_[raw(channel)];
  return (origin == Origin::kNeighbor ? port.for_neighbors : port.for_strangers).descriptor();
}

std::span<const ReceivedMessage> UdpControlUnderlay::receive(Channel channel, Origin origin,
                                                             ReceiveBatch& batch) {
  if (channel == Channel::kData) return pulses_.receive(batch);
  ControlPort& port = ports_[raw(channel)];
  return (origin == Origin::kNeighbor ? port.for_neighbors : port.for_strangers).receive(batch);
}

std::uint64_t UdpControlUnderlay::drops(Channel channel) const {
  return ports_[raw(channel)].for_neighbors.drops() + ports_[raw(channel)].for_strangers.drops();
}

// An offer to a neighbour that is switched off waits for its address, and counts against its socket
// meanwhile. So offers leave by the socket that nothing else needs.
void UdpControlUnderlay::send(Channel channel, std::span<ControlDatagram> datagrams) {
  if (channel == Channel::kData) return send_all(pulses_, datagrams);
  const auto offers = std::stable_partition(datagrams.begin(), datagrams.end(), std::not_fn(is_offer));
  send_all(ports_[raw(channel)].for_neighbors, {datagrams.begin(), offers});
  send_all(ports_[raw(channel)].for_strangers, {offers, datagrams.end()});
}

void UdpControlUnderlay::send_all(UdpSocket& socket, std::span<ControlDatagram> datagrams) {
  while (!datagrams.empty())
    datagrams = datagrams.subspan(send_some(socket, datagrams.first(std::min(datagrams.size(), kSendBatch))));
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
