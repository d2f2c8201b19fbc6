#include "core/forward/packet_print.hpp"

#include <netinet/in.h>
#include <netinet/tcp.h>

#include <algorithm>

#define XXH_INLINE_ALL
#include <xxhash.h>

#include "core/forward/tcp_frame.hpp"

namespace plantain {
namespace {

// Enough to reach the headers inside a tunnel, and less than a first fragment holds.
constexpr std::size_t kBytesPrinted = 240;
constexpr std::size_t kTcpHeaderSize = 20;
constexpr std::size_t kTcpNumbersSize = 12;  // The ports, and the sequence and acknowledgement numbers.
constexpr std::size_t kTcpFlagsOffset = 13;

std::uint64_t hash(ByteView bytes, std::uint64_t seed) {
  return XXH3_64bits_withSeed(bytes.data(), std::min(bytes.size(), kBytesPrinted), seed);
}

// IPv6's is left out, since a host that joins fragments and cuts them again gives them a new one.
std::uint64_t identification_of(ByteView packet) { return is_ipv4(packet) ? load_be16(&packet[4]) : 0; }

}  // namespace

std::uint64_t packet_print(ByteView packet, std::uint64_t seed) {
  const Transport transport = transport_of(packet);
  const ByteView bytes = transport.bytes;
  const std::uint64_t ends = hash(addresses_of(packet), seed) ^ transport.protocol;
  const std::uint64_t datagram = ends ^ identification_of(packet) << 8;
  if (bytes.empty()) {
    const std::uint64_t place =
        is_ipv4(packet) ? load_be16(&packet[kIpv4FragmentOffset]) & kFragmentPosition : 0;
    return hash(packet.subspan(std::min(ip_header_size(packet), packet.size())), datagram ^ place << 24);
  }
  if (transport.protocol != IPPROTO_TCP || bytes.size() < kTcpHeaderSize) return hash(bytes, datagram);

  const std::size_t header_size = std::clamp<std::size_t>((bytes[12] >> 4) * 4, kTcpHeaderSize, bytes.size());
  const ByteView numbers = bytes.first(kTcpNumbersSize);
  if ((bytes[kTcpFlagsOffset] & TH_SYN) != 0)
    return hash(numbers, datagram);  // Routers lower its MSS option.
  if (header_size == bytes.size()) return hash(bytes, datagram);
  // Joining and cutting change the identification, the flags and the checksum.
  return hash(numbers, hash(bytes.first(header_size).subspan(kTcpHeaderSize), ends));
}

// All the numbers are written before any is read, or each read would wait for its own.
[[gnu::flatten]] void print_segments(const TcpFrame& frame, std::uint64_t seed, std::uint64_t* prints) {
  const ByteView header = frame.headers().subspan(frame.transport_start());
  const std::uint64_t shared =
      hash(header.subspan(kTcpHeaderSize), hash(addresses_of(frame.bytes()), seed) ^ IPPROTO_TCP);
  const std::uint32_t first = ntohl(load<std::uint32_t>(&header[tcp::kSequence]));
  std::array<std::array<std::uint8_t, kTcpNumbersSize>, TcpFrame::kMostSegments> numbers;
  for (std::size_t i = 0; i < frame.segments(); ++i) {
    std::copy_n(header.begin(), kTcpNumbersSize, numbers[i].begin());
    store(&numbers[i][tcp::kSequence], htonl(first + i * frame.segment_payload()));
  }
  for (std::size_t i = 0; i < frame.segments(); ++i) prints[i] = hash(numbers[i], shared);
}

std::optional<std::uint64_t> datagram_print(ByteView packet, std::uint64_t seed) {
  if (!is_ipv4(packet)) return std::nullopt;
  const std::uint16_t word = load_be16(&packet[kIpv4FragmentOffset]);
  if (word == kDontFragment || (word == 0 && packet.size() <= kBytesPrinted)) return std::nullopt;
  return hash(addresses_of(packet), ~seed ^ packet[9] ^ identification_of(packet) << 8);
}

// Pieces begin at multiples of eight bytes.
std::optional<std::uint64_t> tail_print(ByteView packet, std::uint64_t datagram_print) {
  const Transport transport = transport_of(packet);
  if (transport.has_more_fragments || transport.fragment_size == 0) return std::nullopt;
  return hash(packet.last((transport.fragment_size - 1) % 8 + 1),
              datagram_print + transport.fragment_offset + transport.fragment_size);
}

std::optional<std::uint64_t> middle_print(ByteView packet, std::uint64_t datagram_print, std::size_t n) {
  constexpr std::size_t kApart = 512;
  constexpr std::size_t kSize = 8;
  const Transport transport = transport_of(packet);
  const std::size_t begin = transport.fragment_offset;
  const std::size_t place = ((std::max<std::size_t>(begin, 1) - 1) / kApart + 1 + n) * kApart;
  if (place + kSize > begin + transport.fragment_size) return std::nullopt;
  return hash(packet.last(transport.fragment_size).subspan(place - begin, kSize), ~datagram_print + place);
}

std::uint64_t siblings_print(ByteView fragment, std::uint64_t seed) {
  const Transport transport = transport_of(fragment);
  return hash(bytes_of(transport.fragment_id), hash(addresses_of(fragment), ~seed) ^ transport.protocol);
}

}  // namespace plantain
