#include "runtime/udp/underlay_sender.hpp"

#include <system_error>

#include "core/link/queue/link_context.hpp"
#include "core/wire/datagram.hpp"
#include "runtime/base/settings.hpp"
#include "runtime/udp/lane_separator.hpp"

namespace plantain {
namespace {

// A route or a device can change, so segmentation is tried again after this many bursts.
constexpr std::uint8_t kBurstsBetweenTries = 255;
// The kernel's limits for one segmented send, over IPv4 or IPv6.
constexpr std::size_t kMostSegments = 64;
constexpr std::size_t kMostSegmentedBytes = 65'535 - 48;

// EIO: the device cannot checksum, or IPsec applies. EINVAL or EMSGSIZE: a segment exceeds the route's MTU.
bool refuses_segmentation(int error) {
  return error == EIO || error == EINVAL || error == EMSGSIZE || error == EOPNOTSUPP;
}

}  // namespace

void UnderlaySender::send(const Burst& burst) {
  const std::size_t count = (burst.datagrams.size() + burst.segment_size - 1) / burst.segment_size;
  if (!may_segment_) return send_singly(burst);
  if (std::uint8_t& singly = bursts_to_send_singly_[raw(burst.port)]; count > 1 && singly > 0) {
    --singly;
    counters_[IoEvent::kSegmentationRefused].add();
    return send_singly(burst);
  }
  const int error = send_run(burst, burst.datagrams);
  if (count > 1 && refuses_segmentation(error)) {
    handle_refusal(burst);
  } else if (error != 0) {
    counters_[IoEvent::kSendFailed].add(count);
  }
}

// A worker's lanes share its ports and its hop limit, since a firewall may admit no others.
int UnderlaySender::send_run(const Burst& burst, ByteView bytes) {
  const std::size_t each = std::min(burst.segment_size, bytes.size());
  if (!burst.is_among_lanes) return send_part(burst, bytes, each);
  const unsigned lane = lane_in(load<DatagramHeader>(bytes.data()).kind);
  const auto separator = separator_beside(bytes);
  LastDatagram& last = last_sent_[{burst.port, socket_of(burst.strand), burst.to.tos & ~kEcnBits}];
  if (last.lane != lane && last.size >= each) send_part(burst, separator, 0);
  // Riding on a full burst, it costs no call of its own later.
  const bool has_tail = bytes.size() > each && bytes.size() % each == 0 &&
                        bytes.size() / each < kMostSegments &&
                        bytes.size() + kSeparatorSize <= kMostSegmentedBytes;
  const int error = send_part(burst, bytes, each, has_tail ? ByteView(separator) : ByteView{});
  if (error == 0) last = {lane, has_tail ? kSeparatorSize : (bytes.size() - 1) % each + 1};
  return error;
}

// Null for the link's own port, which also serves while the host gives no more sockets.
UdpSocket* UnderlaySender::socket_of(Strand strand) try {
  if (strand == Strand::kOwn) return nullptr;
  std::unique_ptr<UdpSocket>& socket = strand_sockets_[raw(strand) % strand_sockets_.size()];
  if (socket) return socket.get();
  socket = std::make_unique<UdpSocket>(Endpoint{socket_.local_endpoint().address, 0});
  socket->ask_for_receive_buffer(0);  // Nobody reads it.
  socket->set_mark(socket_.mark());
  if (sources_) socket->allow_any_source();
  return socket.get();
} catch (const std::system_error&) {
  return nullptr;
}

// What waits in a device's queue, or for a neighbour's address, counts against its socket. So a link that
// finds the shared socket full moves to one of its own, where no other link can crowd it out.
int UnderlaySender::send_part(const Burst& burst, ByteView bytes, std::size_t segment_size, ByteView tail) {
  if (burst.crosses_nat) return socket_.send(burst.to, bytes, segment_size);
  if (UdpSocket* const socket = socket_of(burst.strand)) {
    const Destination to = sources_ ? sources_->destination_of(burst) : burst.to;
    if (const int error = socket->send(to, bytes, segment_size, tail); error != EAGAIN) return error;
  }
  std::unique_ptr<SocketGroup>& own = own_sockets_[raw(burst.port)];
  if (!own) {
    if (const int error = socket_.send(burst.to, bytes, segment_size, tail); error != EAGAIN) return error;
    try {
      own = std::make_unique<SocketGroup>(Endpoint{socket_.local_endpoint().address, 0},
                                          GroupOptions{kSocketBufferBytes});
      own->set_mark(socket_.mark());
    } catch (const std::system_error& error) {
      return error.code().value();
    }
  }
  return own->send(burst.to, bytes, segment_size, tail);
}

void UnderlaySender::handle_refusal(const Burst& burst) {
  counters_[IoEvent::kSegmentationRefused].add();
  const std::optional<std::size_t> mtu = path_mtu(burst.to);
  const std::size_t fitting =
      mtu ? datagram_capacity(*mtu, burst.to.endpoint.address.family) : burst.segment_size;
  if (fitting < burst.segment_size) {
    counters_[IoEvent::kMtuLowered].add();
    on_smaller_size_(burst.port, fitting);
  } else {
    bursts_to_send_singly_[raw(burst.port)] = kBurstsBetweenTries;
  }
  send_singly(burst);  // The kernel fragments a lone datagram that is too long.
}

void UnderlaySender::send_singly(const Burst& burst) {
  for_each_segment(burst.datagrams, burst.segment_size, [&](ByteView datagram) {
    if (send_run(burst, datagram) != 0) counters_[IoEvent::kSendFailed].add();
  });
}

}  // namespace plantain
