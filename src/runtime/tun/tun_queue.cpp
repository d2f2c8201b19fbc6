#include "runtime/tun/tun_queue.hpp"

#include <net/ethernet.h>
#include <netinet/in.h>
#include <sys/uio.h>

#include <array>

#include "core/forward/ecn.hpp"
#include "core/forward/prefix_trie.hpp"

namespace plantain {
namespace {

bool is_expedited(ByteView packet) { return class_of(tos_of(packet)) == TrafficClass::kExpedited; }

// By the start of a frame.
std::size_t packets_in(const OffloadHeader& header, ByteView start) {
  if (header.segment_payload == 0 || start.size() < kIpv4HeaderSize) return 1;
  const std::size_t transport = std::max<std::size_t>(header.checksum_start, ip_header_size(start));
  const std::size_t headers =
      size_of_headers(start, transport, header.segmentation != OffloadHeader::Segmentation::kUdp);
  return (std::max(claimed_ip_size(start), headers + 1) - headers - 1) / header.segment_payload + 1;
}

}  // namespace

// The headers land on the end of the packet before, which is then put back.
std::optional<TunQueue::Frame> TunQueue::read_frame(std::uint8_t* to, std::size_t most) {
  const std::size_t link_size = link_header_size(ends_.kind);
  const std::size_t headers = sizeof(OffloadHeader) + link_size;
  const auto covered = load<std::array<std::uint8_t, kHeadroom>>(to - kHeadroom);
  const ssize_t size = ::read(descriptor(), to - headers, headers + most);
  if (size < 0 && errno == EBADFD) ends_ = {};
  Frame frame{load<OffloadHeader>(to - headers)};
  if (link_size != 0) frame.named = router_named_by(load<EthernetAddress>(to - link_size));
  store(to - kHeadroom, covered);
  if (size < static_cast<ssize_t>(headers)) return std::nullopt;
  ++frames_read_;
  if (frame.header.checksum_start != 0) frame.header.checksum_start -= link_size;
  frame.packet = {to, std::min(size - headers, most)};
  has_new_voice_ |= is_expedited(frame.packet);
  return frame;
}

void TunQueue::finish(const Frame& frame, const Accept& accept) {
  const auto& [header, named, packet] = frame;
  named_ = named;
  const auto accept_frame = [&](MutableByteView bytes) {
    offers_tcp_frame_ = true;
    accept(bytes);
    offers_tcp_frame_ = false;
  };
  if (!finish_offloads(header, packet, accept, accept_frame)) {
    counters_[IoEvent::kTunMalformed].add();
  } else if ((header.flags & OffloadHeader::kNeedsChecksum) != 0) {
    counters_[IoEvent::kTunChecksumFilled].add();
  }
}

// Voice cannot pass long frames in the device's queue, but it can here. They leave the cache as they wait, so
// this is done only while there is voice.
void TunQueue::let_voice_pass(const Accept& accept) {
  if (has_voice()) read_ahead(kMostAhead, accept);
}

bool TunQueue::read_ahead(std::size_t most, const Accept& accept) {
  for (std::size_t held = ahead_.size(); held < most; ++held) {
    if (spare_memory_.empty()) spare_memory_.emplace_back(kReadSize);
    const std::optional<Frame> frame = read_frame(spare_memory_.back().data() + kHeadroom);
    if (!frame) return true;
    if (is_expedited(frame->packet)) {
      finish(*frame, accept);
    } else {
      ahead_.push_back({std::move(spare_memory_.back()), *frame, frames_read_ - 1});
      spare_memory_.pop_back();
    }
  }
  return false;
}

bool TunQueue::read_to_the_end(std::size_t most, const Accept& accept) {
  most = std::min(most, kMostInAShortQueue);
  return has_memory_to_spare(most * kReadSize) && read_ahead(most, accept);
}

void TunQueue::take_frame_ahead(const Accept& accept) {
  FrameAhead first = std::move(ahead_.front());
  ahead_.pop_front();
  finish(first.frame, accept);
  spare_memory_.push_back(std::move(first.memory));
  if (first.frame.header.segmentation != OffloadHeader::Segmentation::kNone) let_voice_pass(accept);
}

// Ordinary packets are gathered, since a large table is searched far more quickly for many at once.
TunQueue::Read TunQueue::read(const Accept& accept) {
  if (has_read_ahead()) return take_frame_ahead(accept), Read{1};
  std::uint8_t* const start = read_buffer_.data() + kHeadroom;
  std::size_t accepted = 0;
  std::size_t gathered = 0;
  const auto accept_gathered = [&] {
    if (gathered > accepted) accept({start + std::exchange(accepted, gathered), start + gathered});
  };
  Read read;
  while (read.frames < kLookupBatch && gathered < kMostGathered) {
    const std::optional<Frame> frame = read_frame(start + gathered);
    read.has_more = frame.has_value();
    if (!frame) break;
    ++read.frames;
    const bool is_ordinary = frame->header.segmentation == OffloadHeader::Segmentation::kNone &&
                             !frame->packet.empty() && ip_packet_size(frame->packet) == frame->packet.size();
    if (!is_ordinary || frame->named != named_) accept_gathered();
    const Accept gather = [&](MutableByteView packet) { gathered += packet.size(); };
    finish(*frame, is_ordinary ? gather : accept);
    if (!is_ordinary) return let_voice_pass(accept), read;
  }
  accept_gathered();
  return read;
}

TunQueue::Read TunQueue::discard() {
  constexpr std::size_t kHeadersSize = 256;  // The device drops the rest of a frame.
  for (const FrameAhead& each : ahead_)
    counters_[IoEvent::kStale].add(packets_in(each.frame.header, each.frame.packet));
  Read read{ahead_.size()};
  ahead_.clear();
  for (; read.frames < kMostAhead; ++read.frames) {
    const auto start = read_frame(read_buffer_.data() + kHeadroom, kHeadersSize);
    if (!start) return {read.frames, false};
    counters_[IoEvent::kStale].add(packets_in(start->header, start->packet));
  }
  return read;
}

// The host's filters and captures see a frame as one packet, and Linux itself joins no UDP unless asked. So
// nor does this until it needs to.
void TunQueue::deliver(ByteView packet) {
  ++delivered_;
  has_new_voice_ |= is_expedited(packet);
  while (!frames_.add(packet, ends_.takes_joined_udp && is_busy())) write_all();
}

void TunQueue::deliver(const TcpFrame& frame) {
  write_all();
  delivered_ += frame.segments();
  has_new_voice_ |= is_expedited(frame.bytes());
  std::array<std::uint8_t, TcpFrame::kLargestHeaders> room;
  const MutableByteView headers(room.data(), std::ranges::copy(frame.headers(), room.data()).out);
  const auto start = static_cast<std::uint16_t>(frame.transport_start());
  store(&headers[start + tcp::kChecksum],
        fold(pseudo_header_sum(frame.bytes(), IPPROTO_TCP, frame.bytes().size() - start)));
  using enum OffloadHeader::Segmentation;
  const OffloadHeader header{OffloadHeader::kNeedsChecksum,
                             is_ipv4(headers) ? kTcpV4 : kTcpV6,
                             std::uint16_t(headers.size()),
                             std::uint16_t(frame.segment_payload()),
                             start,
                             tcp::kChecksum};
  const std::array<ByteView, 2> parts{headers, frame.bytes().subspan(headers.size())};
  if (!write(header, parts)) write_singly(header, parts);
}

void TunQueue::flush(Instant now) {
  write_all();
  if (std::exchange(has_new_voice_, false)) voice_until_ = now + kVoiceLasts;
  if (voice_until_ && now >= *voice_until_) voice_until_.reset();
  if (now >= free_spares_at_) {
    spare_memory_.clear();
    free_spares_at_ = now + 1s;
  }
  if (now < counting_since_ + kBusyTime) return;
  const std::size_t periods = (now - std::exchange(counting_since_, now)) / kBusyTime;
  was_busy_ = std::exchange(delivered_, 0) / periods >= kBusyPackets;
}

void TunQueue::write_all() {
  frames_.take_all([this](const OffloadHeader& header, std::span<const ByteView> parts) {
    if (write(header, parts)) return;
    const bool is_joined = header.segmentation != OffloadHeader::Segmentation::kNone;
    is_joined ? write_singly(header, parts) : counters_[IoEvent::kDeliveryFailed].add();
  });
}

void TunQueue::write_singly(const OffloadHeader& header, std::span<const ByteView> parts) {
  counters_[IoEvent::kTunCoalescingRefused].add();
  Bytes frame;
  for (const ByteView part : parts) append_bytes(frame, part);
  finish_offloads(header, frame, [this](ByteView segment) {
    if (!write({}, {&segment, 1})) counters_[IoEvent::kDeliveryFailed].add();
  });
}

bool TunQueue::write(const OffloadHeader& header, std::span<const ByteView> parts) {
  std::array<iovec, 1 + JoinedFrames::kMostSegments> all;
  constexpr EthernetAddress kBackbone{0x02, 0x70, 0, 1};
  const std::size_t link_size = link_header_size(ends_.kind);
  struct {
    OffloadHeader offload;
    EthernetHeader ethernet;
  } headers{header, {ethernet_address_naming(RouterId::kNone), kBackbone}};
  store_be16(headers.ethernet.type.data(), is_ipv4(parts[0]) ? ETHERTYPE_IP : ETHERTYPE_IPV6);
  if (header.checksum_start != 0) headers.offload.checksum_start += link_size;
  if (header.header_size != 0) headers.offload.header_size += link_size;
  all[0] = {&headers, sizeof header + link_size};
  for (std::size_t i = 0; i < parts.size(); ++i)
    all[1 + i] = {const_cast<std::uint8_t*>(parts[i].data()), parts[i].size()};
  return ::writev(ends_.writing ? ends_.writing.get() : descriptor(), all.data(),
                  static_cast<int>(1 + parts.size())) >= 0;
}

}  // namespace plantain
