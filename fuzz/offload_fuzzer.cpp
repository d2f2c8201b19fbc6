// Packets from a TUN device, each after its offload header, are cut into segments and joined again.
#include "core/forward/tcp_frame.hpp"
#include "fuzzer.hpp"
#include "runtime/tun/joined_frames.hpp"
#include "samples.hpp"

namespace plantain {

std::vector<Bytes> seeds() {
  std::vector<Bytes> all;
  for (const IpFamily family : {IpFamily::kV4, IpFamily::kV6}) {
    const bool is_v4 = family == IpFamily::kV4;
    const std::uint16_t tcp_start = is_v4 ? kIpv4HeaderSize : kIpv6HeaderSize;
    const auto segmentation =
        is_v4 ? OffloadHeader::Segmentation::kTcpV4 : OffloadHeader::Segmentation::kTcpV6;
    std::vector<Bytes> reads(4);
    append(reads[0], OffloadHeader{});
    append(reads[1], OffloadHeader{});
    append(reads[2], OffloadHeader{OffloadHeader::kNeedsChecksum, segmentation,
                                   static_cast<std::uint16_t>(tcp_start + 20), 8, tcp_start, 16});
    append(reads[3], OffloadHeader{OffloadHeader::kNeedsChecksum, OffloadHeader::Segmentation::kUdp,
                                   static_cast<std::uint16_t>(tcp_start + 8), 8, tcp_start, 6});
    for (std::size_t i = 0; i < reads.size(); ++i)
      append_bytes(reads[i], sample_tcp_packet(family, 1, 2, 20 * i));
    all.push_back(series_of(reads));
  }
  return all;
}

bool decode(ByteView input) {
  JoinedFrames frames;
  std::size_t waiting = 0;
  const auto take_frames = [&] {
    frames.take_all([&](const OffloadHeader& header, std::span<const ByteView> parts) {
      Bytes frame;
      for (const ByteView part : parts) append_bytes(frame, part);
      finish_offloads(header, frame, [&](MutableByteView) { --waiting; });
    });
    require(waiting == 0, "frames are cut into as many packets as were joined");
  };
  const auto offer = [&](MutableByteView emitted) {
    const Bytes packet(emitted.begin(), emitted.end());
    if (packet.empty() || ip_packet_size(packet) != packet.size()) return;
    while (!frames.add(packet, true)) take_frames();
    ++waiting;
  };
  const auto offer_frame = [&](ByteView bytes) { TcpFrame::parse(bytes).value().for_each_segment(offer); };

  bool all_finished = true;
  for (Bytes& read : messages_in(input)) {
    if (read.size() < sizeof(OffloadHeader)) continue;
    all_finished &= finish_offloads(load<OffloadHeader>(read.data()),
                                    MutableByteView(read).subspan(sizeof(OffloadHeader)), offer, offer_frame);
  }
  take_frames();
  return all_finished;
}

}  // namespace plantain
