#include "core/forward/fragments.hpp"

#include <netinet/ip.h>
#include <netinet/udp.h>

#include <algorithm>
#include <array>

namespace plantain {
namespace {

constexpr std::size_t kFragmentUnit = 8;

// Options that belong in the first fragment alone become padding, so the header keeps its size.
void blank_uncopied(MutableByteView options) {
  while (options.size() >= 2 && options[0] != IPOPT_END) {
    const std::size_t size =
        options[0] == IPOPT_NOP ? 1 : std::clamp<std::size_t>(options[1], 2, options.size());
    if (IPOPT_COPIED(options[0]) == 0) std::fill_n(options.begin(), size, IPOPT_NOP);
    options = options.subspan(size);
  }
}

}  // namespace

std::optional<Fragment> as_fragment(ByteView packet) {
  if (ip_packet_size(packet) == 0) return std::nullopt;
  const Transport transport = transport_of(packet);
  if (!transport.is_fragment) return std::nullopt;
  // Only IPv4 repeats the protocol in every piece.
  const Flow datagram{.source = source_of(packet),
                      .destination = destination_of(packet),
                      .protocol = is_ipv4(packet) ? transport.protocol : std::uint8_t{0},
                      .source_port = std::uint16_t(transport.fragment_id >> 16),
                      .destination_port = std::uint16_t(transport.fragment_id)};
  const std::uint32_t begin = transport.fragment_offset;
  const bool states_size = transport.protocol == IPPROTO_UDP && transport.bytes.size() >= sizeof(udphdr);
  return Fragment{flow_hash(datagram), begin, begin + transport.fragment_size, !transport.has_more_fragments,
                  states_size ? load_be16(&transport.bytes[offsetof(udphdr, len)]) : std::uint16_t{0}};
}

bool may_fragment(ByteView packet) {
  if (!is_ipv4(packet)) return false;
  const std::uint16_t word = load_be16(&packet[kIpv4FragmentOffset]);
  return (word & kDontFragment) == 0 &&
         (word & kFragmentPosition) * kFragmentUnit + packet.size() <= IP_MAXPACKET;
}

void for_each_fragment(ByteView packet, std::size_t mtu, const std::function<void(ByteView)>& emit) {
  const std::size_t header = ip_header_size(packet);
  const std::size_t step = (mtu - header) / kFragmentUnit * kFragmentUnit;
  const std::uint16_t word = load_be16(&packet[kIpv4FragmentOffset]);
  const ByteView payload = packet.subspan(header);
  std::array<std::uint8_t, kLargestJumbo> buffer;
  std::copy_n(packet.begin(), header, buffer.begin());
  for (std::size_t done = 0; done < payload.size(); done += step) {
    const std::size_t size = std::min(step, payload.size() - done);
    const MutableByteView fragment(buffer.data(), header + size);
    std::copy_n(&payload[done], size, &fragment[header]);
    store_be16(&fragment[kIpv4FragmentOffset],
               (word + done / kFragmentUnit) | (done + size < payload.size() ? kMoreFragments : 0));
    set_ip_length(fragment);
    emit(fragment);
    blank_uncopied(fragment.first(header).subspan(kIpv4HeaderSize));
  }
}

}  // namespace plantain
