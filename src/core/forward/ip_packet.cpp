#include "core/forward/ip_packet.hpp"

#include <netinet/in.h>

#include <bit>

#define XXH_INLINE_ALL
#include <xxhash.h>

#include "core/forward/checksum.hpp"

namespace plantain {
namespace {

constexpr std::size_t kExtensionUnit = 8;
constexpr std::uint8_t kGreHasChecksum = 0x80;
constexpr std::uint8_t kGreHasKey = 0x20;

// ESP's SPI or GRE's key.
std::uint32_t tunnel_key(const Transport& transport) {
  const ByteView header = transport.bytes;
  if (header.size() < 4) return 0;
  if (transport.protocol == IPPROTO_ESP) return load<std::uint32_t>(header.data());
  if (transport.protocol != IPPROTO_GRE || (header[0] & kGreHasKey) == 0) return 0;
  const std::size_t key = (header[0] & kGreHasChecksum) != 0 ? 8 : 4;
  if (header.size() < key + 4) return 0;
  const bool is_pptp = (header[1] & 7) == 1;  // Half of whose key is the payload's length.
  return is_pptp ? load_be16(&header[key + 2]) : load<std::uint32_t>(&header[key]);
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

void set_ip_length(MutableByteView packet) {
  if (!is_ipv4(packet)) return store_be16(&packet[4], packet.size() - kIpv6HeaderSize);
  store_be16(&packet[2], packet.size());
  store_be16(&packet[kIpv4ChecksumOffset], 0);
  store(&packet[kIpv4ChecksumOffset], internet_checksum(packet.first(ip_header_size(packet))));
}

std::uint64_t pseudo_header_sum(ByteView packet, std::uint8_t protocol, std::size_t transport_size) {
  return add_words(addresses_of(packet), htons(protocol) + htons(transport_size));
}

bool lower_ttl(MutableByteView packet) {
  std::uint8_t& ttl = packet[ttl_offset(packet)];
  if (ttl <= 1) return false;
  --ttl;
  if (is_ipv4(packet)) {  // RFC 1624, equation 3: the word with the TTL fell by one.
    const std::uint16_t old_sum = ~load<std::uint16_t>(&packet[10]);
    store<std::uint16_t>(&packet[10], ~fold(old_sum + 0xfffeU));
  }
  return true;
}

Transport transport_of(ByteView packet) {
  if (is_ipv4(packet)) {
    const std::uint16_t fragment = load_be16(&packet[kIpv4FragmentOffset]);
    const ByteView bytes = packet.subspan(std::min(ip_header_size(packet), packet.size()));
    return {packet[9],
            (fragment & kFragmentPosition) == 0 ? bytes : ByteView{},
            (fragment & (kMoreFragments | kFragmentPosition)) != 0,
            load_be16(&packet[4]),
            std::uint16_t((fragment & kFragmentPosition) * kExtensionUnit),
            std::uint16_t(bytes.size()),
            (fragment & kMoreFragments) != 0};
  }
  Transport next{packet[6], packet.subspan(kIpv6HeaderSize)};
  while (next.bytes.size() >= kExtensionUnit) {
    const ByteView header = next.bytes;
    if (next.protocol == IPPROTO_FRAGMENT) {
      return {header[0],
              load_be16(&header[2]) < kExtensionUnit ? header.subspan(kExtensionUnit) : ByteView{},
              true,
              ntohl(load<std::uint32_t>(&header[4])),
              std::uint16_t(load_be16(&header[2]) / kExtensionUnit * kExtensionUnit),
              std::uint16_t(header.size() - kExtensionUnit),
              (header[3] & 1) != 0};
    }
    if (next.protocol != IPPROTO_HOPOPTS && next.protocol != IPPROTO_ROUTING &&
        next.protocol != IPPROTO_DSTOPTS) {
      break;
    }
    next = {header[0], header.subspan(std::min(kExtensionUnit * (header[1] + 1), header.size()))};
  }
  return next;
}

bool has_ports(std::uint8_t protocol) {
  return protocol == IPPROTO_TCP || protocol == IPPROTO_UDP || protocol == IPPROTO_DCCP ||
         protocol == IPPROTO_SCTP || protocol == IPPROTO_UDPLITE;
}

Flow flow_of(ByteView packet) {
  const Transport transport = transport_of(packet);
  Flow flow{source_of(packet), destination_of(packet), transport.protocol};
  if (!transport.is_fragment && has_ports(flow.protocol) && transport.bytes.size() >= 4) {
    flow.source_port = load_be16(transport.bytes.data());
    flow.destination_port = load_be16(&transport.bytes[2]);
  } else if (flow.protocol != IPPROTO_ICMPV6) {
    const std::uint32_t label = is_ipv4(packet) ? 0 : (packet[1] & 15) << 16 | load_be16(&packet[2]);
    flow.tunnel = std::uint64_t{label} << 32 | (transport.is_fragment ? 0 : tunnel_key(transport));
  }
  return flow;
}

std::uint64_t flow_hash(const Flow& flow) {
  const std::uint8_t* source = flow.source.bytes.data();
  const std::uint8_t* destination = flow.destination.bytes.data();
  const std::array<std::uint64_t, 5> words{
      load<std::uint64_t>(source), load<std::uint64_t>(source + 8), load<std::uint64_t>(destination),
      load<std::uint64_t>(destination + 8),
      (std::uint64_t{flow.protocol} << 32 | std::uint64_t{flow.source_port} << 16 | flow.destination_port) ^
          std::rotl(flow.tunnel, 8)};
  return XXH3_64bits(words.data(), sizeof words);
}

[[gnu::flatten]] std::uint64_t flow_hash(ByteView packet) { return flow_hash(flow_of(packet)); }

}  // namespace plantain
