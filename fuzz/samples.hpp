// Well-formed messages that several fuzzers start from.
#pragma once

#include <xxhash.h>

#include "core/forward/checksum.hpp"
#include "core/forward/ip_packet.hpp"
#include "core/wire/control_message.hpp"
#include "core/wire/path_id.hpp"

namespace plantain {

// Routers 2, 3 and 4 form a triangle, which router 2's port 1 joins to router 1. Router 3 is legacy.
inline std::vector<Advert> sample_adverts() {
  const auto link = [](std::uint8_t port, std::uint16_t far_router, std::uint8_t far_port) {
    return AdvertLink{PortNumber{port}, {RouterId{far_router}, PortNumber{far_port}}, 10};
  };
  const std::vector prefixes{*IpPrefix::parse("10.2.0.0/16"), *IpPrefix::parse("2001:db8:2::/48")};
  return {{{RouterId{2}, 0},
           Sequence{5},
           {Mode::kMultipath, false, "b", {link(1, 1, 1), link(2, 3, 1), link(3, 4, 1)}}},
          {{RouterId{3}, 0}, Sequence{6}, {Mode::kLegacy, false, "c", {link(1, 2, 2), link(2, 4, 2)}}},
          {{RouterId{4}, 0}, Sequence{7}, {Mode::kMultipath, false, "d", {link(1, 2, 3), link(2, 3, 2)}}},
          {{RouterId{2}, kLinkParts},
           Sequence{5},
           {.prefixes = prefixes, .items = {{200, PortNumber{1}, {1, 2}}}}}};
}

// A fuzzer cannot guess a hash, and would never get past it.
inline void correct_content_hash(MutableByteView advert) {
  constexpr std::size_t kHashAt = 12;
  constexpr std::size_t kContentAt = 16;
  if (advert.size() >= kContentAt)
    store(&advert[kHashAt], XXH32(advert.data() + kContentAt, advert.size() - kContentAt, 0));
}

inline Bytes sample_control_message() {
  Bytes body;
  append_status(body, {.synced = true, .acknowledged = 1, .acknowledged_bits = 1ULL << 63});
  Summary summary;
  for (const Advert& advert : sample_adverts()) {
    append_advert(body, advert);
    if (advert.key().holds_links()) summary.entries.push_back({advert.key(), advert.version()});
  }
  append_summary(body, summary);
  return body;
}

// From router 2 through router 1 and the legacy router 3 to router 4.
inline Bytes sample_path_id() {
  const std::vector<PathHop> hops{{RouterId{2}, PortNumber{1}},
                                  {RouterId{1}, PortNumber{2}},
                                  {RouterId{3}, PortNumber{2}, Mode::kLegacy}};
  return encode_path_id(hops, RouterId{4});
}

// A TCP segment with 20 bytes of data, from the first host of router `from` to that of router `to`.
inline Bytes sample_tcp_packet(IpFamily family, std::uint8_t from, std::uint8_t to,
                               std::uint8_t sequence = 0) {
  Bytes tcp{0, 80, 0, 81, 0, 0, 0, sequence, 0, 0, 0, 1, 0x50, 0x10, 1, 0};
  tcp.resize(40);
  Bytes packet{0x45, 0, 0, 60, 0, 0, 0x40, 0, 64, 6, 0, 0, 10, from, 0, 1, 10, to, 0, 1};
  store(&packet[10], internet_checksum(packet));
  if (family == IpFamily::kV6) {
    packet = {0x60, 0, 0, 0, 0, 40, 6, 64};
    for (const std::uint8_t router : {from, to})
      append_bytes(packet, Bytes{0x20, 1, 0xd, 0xb8, 0, router, 0, 0, 0, 0, 0, 0, 0, 0, 0, 1});
  }
  const ByteView addresses = ByteView(packet).last(family == IpFamily::kV4 ? 8 : 32);
  store(&tcp[16], internet_checksum(tcp, add_words(addresses, add_words(Bytes{0, 6, 0, 40}))));
  append_bytes(packet, tcp);
  return packet;
}

}  // namespace plantain
