#include "core/forward/ip_packet.hpp"

#include <netinet/in.h>

#define XXH_INLINE_ALL
#include <xxhash.h>

#include "core/forward/checksum.hpp"

namespace plantain {
namespace {

// Enough for each kind of extension header that may stand before the ports.
constexpr int kMaxExtensionHeaders = 4;

struct Transport {
  std::uint8_t protocol = 0;
  std::size_t offset = 0;
  bool is_fragment = false;
};

Transport transport_of(ByteView packet) {
  if (is_ipv4(packet)) return {packet[9], ip_header_size(packet), (load_be16(&packet[6]) & 0x3fff) != 0};
  Transport next{packet[6], kIpv6HeaderSize};
  for (int skipped = 0; skipped < kMaxExtensionHeaders && next.offset + 8 <= packet.size(); ++skipped) {
    const std::uint8_t* header = &packet[next.offset];
    if (next.protocol == IPPROTO_FRAGMENT) return {header[0], 0, true};
    if (next.protocol != IPPROTO_HOPOPTS && next.protocol != IPPROTO_ROUTING &&
        next.protocol != IPPROTO_DSTOPTS) {
      break;
    }
    next = {header[0], next.offset + 8 + 8 * header[1]};
  }
  return next;
}

bool has_ports(std::uint8_t protocol) {
  return protocol == IPPROTO_TCP || protocol == IPPROTO_UDP || protocol == IPPROTO_DCCP ||
         protocol == IPPROTO_SCTP || protocol == IPPROTO_UDPLITE;
}

IpAddress address_at(ByteView packet, std::size_t v4_offset, std::size_t v6_offset) {
  IpAddress address;
  if (is_ipv4(packet)) {
    store<std::uint64_t>(address.bytes.data(),
                         load<std::uint32_t>(&packet[v4_offset]));  // As it will be read.
  } else {
    address.family = IpFamily::kV6;
    std::memcpy(address.bytes.data(), &packet[v6_offset], 16);
  }
  return address;
}

}  // namespace

bool is_well_formed_ip(ByteView packet) {
  if (packet.empty() || ip_packet_size(packet) != packet.size()) return false;
  if (!is_ipv4(packet)) return true;
  const std::size_t header = ip_header_size(packet);
  return header >= kIpv4HeaderSize && header <= packet.size() && internet_checksum(packet.first(header)) == 0;
}

IpAddress source_of(ByteView packet) { return address_at(packet, kIpv4SourceOffset, kIpv6SourceOffset); }
IpAddress destination_of(ByteView packet) {
  return address_at(packet, kIpv4SourceOffset + 4, kIpv6SourceOffset + 16);
}

bool lower_ttl(MutableByteView packet) {
  std::uint8_t& ttl = packet[is_ipv4(packet) ? 8 : 7];
  if (ttl <= 1) return false;
  --ttl;
  if (is_ipv4(packet)) {  // RFC 1624, equation 3: the word with the TTL fell by one.
    const std::uint16_t old_sum = ~load<std::uint16_t>(&packet[10]);
    store<std::uint16_t>(&packet[10], ~fold(old_sum + 0xfffeU));
  }
  return true;
}

Flow flow_of(ByteView packet) {
  const Transport transport = transport_of(packet);
  Flow flow{source_of(packet), destination_of(packet), transport.protocol};
  if (!transport.is_fragment && has_ports(flow.protocol) && transport.offset + 4 <= packet.size()) {
    flow.source_port = load_be16(&packet[transport.offset]);
    flow.destination_port = load_be16(&packet[transport.offset + 2]);
  }
  return flow;
}

std::uint64_t flow_hash(const Flow& flow) {
  const std::uint8_t* source = flow.source.bytes.data();
  const std::uint8_t* destination = flow.destination.bytes.data();
  const std::array<std::uint64_t, 5> words{
      load<std::uint64_t>(source), load<std::uint64_t>(source + 8), load<std::uint64_t>(destination),
      load<std::uint64_t>(destination + 8),
      std::uint64_t{flow.protocol} << 32 | std::uint64_t{flow.source_port} << 16 | flow.destination_port};
  return XXH3_64bits(words.data(), sizeof words);
}

[[gnu::flatten]] std::uint64_t flow_hash(ByteView packet) { return flow_hash(flow_of(packet)); }

}  // namespace plantain
