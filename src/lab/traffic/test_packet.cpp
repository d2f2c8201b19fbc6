#include "lab/traffic/test_packet.hpp"

#include <netinet/in.h>

#include <array>
#include <bit>

#include "core/forward/checksum.hpp"
#include "core/forward/ip_packet.hpp"
#include "lab/scenario/network_state.hpp"
#include "lab/trace/records.hpp"

namespace plantain {
namespace {

constexpr std::size_t kUdpHeaderSize = 8;
constexpr std::size_t kTrailerSize = 16;  // Time of sending in microseconds, id, magic.
constexpr std::uint32_t kUntracedMagic = ~kTracedMagic;
constexpr std::uint8_t kHopLimit = 255;
constexpr std::uint16_t kFirstPort = 1024;

// Both return the header's two addresses.
ByteView write_ipv4_header(const PacketPlan& plan, std::uint8_t hop_limit, std::uint64_t hosts,
                           std::uint8_t* out) {
  store<std::uint64_t>(out, 0);
  out[0] = 0x45;
  store_be16(out + 2, plan.size);
  out[6] = 0x40;  // Don't fragment.
  out[8] = hop_limit;
  out[9] = IPPROTO_UDP;
  store<std::uint16_t>(out + 10, 0);
  std::memcpy(out + 12, lab_prefix(plan.source, IpFamily::kV4).address.bytes.data(), 3);
  std::memcpy(out + 16, lab_prefix(plan.destination, IpFamily::kV4).address.bytes.data(), 3);
  out[15] = 64 + (hosts & 127);
  out[19] = 64 + (hosts >> 8 & 127);
  store(out + 10, internet_checksum({out, kIpv4HeaderSize}));
  return {out + 12, 8};
}

ByteView write_ipv6_header(const PacketPlan& plan, std::uint8_t hop_limit, std::uint64_t hosts,
                           std::uint8_t* out) {
  store<std::uint32_t>(out, 0x60);
  store_be16(out + 4, plan.size - kIpv6HeaderSize);
  out[6] = IPPROTO_UDP;
  out[7] = hop_limit;
  std::memcpy(out + 8, lab_prefix(plan.source, IpFamily::kV6).address.bytes.data(), 8);
  std::memcpy(out + 24, lab_prefix(plan.destination, IpFamily::kV6).address.bytes.data(), 8);
  store(out + 16, hosts);
  store(out + 32, ~hosts);
  return {out + 8, 32};
}

// Returns add_words() of what it wrote, or an equivalent. The words rise evenly and never wrap, so their
// sum has a closed form.
std::uint64_t fill_payload(std::uint64_t id, MutableByteView payload) {
  constexpr std::uint64_t kStep = 0x9e3779b97f4a7c15 >> 11;
  static_assert(kLargestTestPacket / 8 <= UINT64_MAX / 2 / kStep);
  const std::uint64_t start = scramble(id) / 2;
  const std::size_t words = payload.size() / 8;
  std::uint64_t word = start;
  for (std::size_t i = 0; i < words; ++i) store(&payload[8 * i], word += kStep);
  const MutableByteView tail = payload.subspan(8 * words);
  for (std::uint8_t& byte : tail) byte = static_cast<std::uint8_t>(word >>= 8);
  return add_words(tail, words * fold(start) + words * (words + 1) / 2 * fold(kStep));
}

void write_packet(const PacketPlan& plan, std::uint32_t sent_us, std::uint8_t hop_limit,
                  MutableByteView out) {
  const std::uint64_t hosts = scramble(plan.flow ^ plan.source << 32 ^ plan.destination << 48);
  const bool is_v4 = hosts >> 63 == 0;
  const ByteView addresses = is_v4 ? write_ipv4_header(plan, hop_limit, hosts, out.data())
                                   : write_ipv6_header(plan, hop_limit, hosts, out.data());
  const MutableByteView udp = out.first(plan.size).subspan(is_v4 ? kIpv4HeaderSize : kIpv6HeaderSize);
  store_be16(&udp[0], kFirstPort + (plan.flow & 0x7fff));
  store_be16(&udp[2], kFirstPort + (plan.flow >> 15));
  store_be16(&udp[4], udp.size());
  store<std::uint16_t>(&udp[6], 0);

  std::uint64_t sum =
      fill_payload(plan.id, udp.subspan(kUdpHeaderSize, udp.size() - kUdpHeaderSize - kTrailerSize));
  std::uint8_t* trailer = udp.last(kTrailerSize).data();
  store(trailer, sent_us);
  store(trailer + 4, plan.id);
  store(trailer + 12, plan.traced ? kTracedMagic : kUntracedMagic);

  // In a packet of odd size the trailer's bytes fall in the other halves of the checksum's words.
  const std::uint16_t trailer_sum = fold(add_words(udp.last(kTrailerSize)));
  sum += plan.size % 2 == 0 ? trailer_sum : std::rotl(trailer_sum, 8);
  sum += add_words(addresses, htons(IPPROTO_UDP) + htons(udp.size()));
  const std::uint16_t checksum = internet_checksum(udp.first(kUdpHeaderSize), sum);
  store<std::uint16_t>(&udp[6], checksum == 0 ? 0xffff : checksum);
}

}  // namespace

void write_test_packet(const PacketPlan& plan, Duration sent, MutableByteView out) {
  write_packet(plan, static_cast<std::uint32_t>(sent / 1us), kHopLimit, out);
}

std::optional<ReceivedPacket> read_test_packet(const TrafficModel& model, ByteView packet, Duration now) {
  if (packet.size() < kSmallestTestPacket) return std::nullopt;
  ByteReader trailer(packet.last(kTrailerSize));
  const auto sent_us = trailer.read<std::uint32_t>();
  const auto id = trailer.read<std::uint64_t>();
  if (stream_of(id) >= model.streams().size()) return std::nullopt;
  const PacketPlan plan = model.describe(id);
  if (plan.size != packet.size()) return std::nullopt;

  std::array<std::uint8_t, kLargestTestPacket> expected;
  write_packet(plan, sent_us, packet[is_ipv4(packet) ? 8 : 7], expected);
  if (std::memcmp(expected.data(), packet.data(), packet.size()) != 0) return std::nullopt;
  const auto now_us = now / 1us;
  const auto transit_us = static_cast<std::int32_t>(static_cast<std::uint32_t>(now_us) - sent_us);
  return ReceivedPacket{plan, std::chrono::microseconds(now_us - transit_us)};
}

}  // namespace plantain
