#include "core/wire/path_id.hpp"

#define XXH_INLINE_ALL
#include <xxhash.h>

#include <algorithm>
#include <array>
#include <bit>

namespace plantain {
namespace {

// Appends fields to a byte string, least significant bit first.
class BitWriter {
 public:
  explicit BitWriter(Bytes& out) : out_(out) {}

  void put(unsigned value, unsigned width) {
    pending_ |= value << count_;
    for (count_ += width; count_ >= 8; count_ -= 8, pending_ >>= 8) out_.push_back(pending_);
  }

  void pad_to_byte() { put(0, (8 - count_) % 8); }

 private:
  Bytes& out_;
  std::uint32_t pending_ = 0;
  unsigned count_ = 0;
};

bool ends_stretch(std::span<const PathHop> hops, std::size_t hop) {
  return hops[hop].mode == Mode::kLegacy && (hop + 1 == hops.size() || hops[hop + 1].mode != Mode::kLegacy);
}

}  // namespace

std::uint32_t path_hash(TrailView trail, RouterId checker) {
  return XXH32(trail.bytes().data(), trail.bytes().size(), raw(checker));
}

Bytes encode_path_id(std::span<const PathHop> hops, RouterId egress, Mode egress_mode) {
  const bool is_open = egress_mode == Mode::kLegacy;
  while (is_open && hops.size() > 1 && hops.back().mode == Mode::kLegacy) hops = hops.first(hops.size() - 1);

  std::array<std::uint8_t, kMaxHops * kTrailHopSize> trail;
  unsigned all_ports = 1;
  unsigned all_routers = 1;
  for (std::size_t hop = 0; hop < hops.size(); ++hop) {
    store_trail_hop(&trail.at(hop * kTrailHopSize), {hops[hop].router, hops[hop].port});
    all_ports |= raw(hops[hop].port);
    if (ends_stretch(hops, hop)) all_routers |= raw(hops[hop].router);
  }
  const unsigned port_bits = std::bit_width(all_ports);
  const unsigned router_bits = std::bit_width(all_routers);

  Bytes id;
  id.reserve(8 + 2 * hops.size());
  BitWriter writer(id);
  writer.put(hops.size(), 8);
  writer.put(port_bits - 1, 3);
  writer.put(static_cast<unsigned>(is_open), 1);
  writer.put(router_bits - 1, 4);
  for (const PathHop& hop : hops) writer.put(raw(hop.port) << 1 | (hop.mode == Mode::kLegacy), port_bits + 1);
  for (std::size_t hop = 0; hop < hops.size(); ++hop) {
    if (ends_stretch(hops, hop)) writer.put(raw(hops[hop].router), router_bits);
  }
  writer.pad_to_byte();
  append(id, is_open ? path_hash({trail.data(), hops.size() - 1}, hops.back().router)
                     : path_hash({trail.data(), hops.size()}, egress));
  return id;
}

std::optional<DecodedPathId> decode_path_id(ByteView id) {
  const PathIdView view(id);
  if (!view.is_readable()) return std::nullopt;
  if (view.is_open() && view.is_legacy(view.checking_hop())) return std::nullopt;
  DecodedPathId decoded{.hash = view.hash(), .is_open = view.is_open()};
  std::size_t stretches = 0;
  for (std::size_t hop = 0; hop < view.hops(); ++hop) {
    PathHop next{.port = view[hop].port, .mode = view.is_legacy(hop) ? Mode::kLegacy : Mode::kMultipath};
    if (next.port == PortNumber::kNone) return std::nullopt;
    if (view.ends_stretch(hop)) {
      next.router = view.stretch_end(stretches++);
      if (next.router == RouterId::kNone) return std::nullopt;
    }
    decoded.hops.push_back(next);
  }
  const std::size_t field_bytes = (view.bits_with(stretches) + 7) / 8;
  if (id.size() != PathIdView::kPreambleSize + field_bytes + PathIdView::kHashSize) return std::nullopt;
  return decoded;
}

}  // namespace plantain
