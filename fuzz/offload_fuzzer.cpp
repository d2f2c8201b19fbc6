// Packets from a TUN device, each after its offload header, are cut into segments and joined again.
#include "fuzzer.hpp"
#include "runtime/tcp_offload.hpp"
#include "samples.hpp"

namespace plantain {

std::vector<Bytes> seeds() {
  std::vector<Bytes> all;
  for (const IpFamily family : {IpFamily::kV4, IpFamily::kV6}) {
    const bool is_v4 = family == IpFamily::kV4;
    const std::uint16_t tcp_start = is_v4 ? kIpv4HeaderSize : kIpv6HeaderSize;
    const auto segmentation =
        is_v4 ? OffloadHeader::Segmentation::kTcpV4 : OffloadHeader::Segmentation::kTcpV6;
    std::vector<Bytes> reads(3);
    append(reads[0], OffloadHeader{});
    append(reads[1], OffloadHeader{});
    append(reads[2], OffloadHeader{OffloadHeader::kNeedsChecksum, segmentation,
                                   static_cast<std::uint16_t>(tcp_start + 20), 8, tcp_start, 16});
    for (std::size_t i = 0; i < reads.size(); ++i)
      append_bytes(reads[i], sample_tcp_packet(family, 1, 2, 20 * i));
    all.push_back(series_of(reads));
  }
  return all;
}

bool decode(ByteView input) {
  TcpRun run;
  const auto take_run = [&] {
    const std::size_t joined_segments = run.segments();
    if (joined_segments == 0) return;
    const TcpRun::Joined joined = run.take();
    std::size_t cut_segments = 0;
    finish_offloads(joined.header, joined.packet, [&](MutableByteView) { ++cut_segments; });
    require(cut_segments == joined_segments, "a run is cut into as many segments as were joined");
  };
  const auto offer = [&](MutableByteView emitted) {
    const Bytes packet(emitted.begin(), emitted.end());
    if (packet.empty() || ip_packet_size(packet) != packet.size() || run.add(packet)) return;
    take_run();
    run.add(packet);
  };

  bool all_finished = true;
  for (Bytes& read : messages_in(input)) {
    if (read.size() < sizeof(OffloadHeader)) continue;
    all_finished &= finish_offloads(load<OffloadHeader>(read.data()),
                                    MutableByteView(read).subspan(sizeof(OffloadHeader)), offer);
  }
  take_run();
  return all_finished;
}

}  // namespace plantain
