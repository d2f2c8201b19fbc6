// The path ID: a path's outgoing ports, its legacy stretches and a hash of the whole path. Decoding
// reads no topology, so an ID means the same everywhere. docs/reference/wire-data.md has the layout.
#pragma once

#include <optional>
#include <span>
#include <vector>

#include "common/base/bytes.hpp"
#include "common/base/ids.hpp"
#include "core/wire/trail.hpp"

namespace plantain {

// A router on a path, and the port by which the path leaves it. The egress is not a hop.
struct PathHop {
  RouterId router{};
  PortNumber port{};
  Mode mode = Mode::kMultipath;

  bool operator==(const PathHop&) const = default;
};

// `hops` is a whole path from the stamping router, with 1 to kMaxHops entries. A legacy egress cannot check
// an ID, so its ID is *open*: it ends with the port of the last upgraded router, and the hops after that must
// be the default route to the egress. The ID is the same wherever in a packet's journey it is stamped, but it
// does not name the path's routers, and stamping in transit needs them all to keep clear of the trail.
Bytes encode_path_id(std::span<const PathHop> hops, RouterId egress, Mode egress_mode = Mode::kMultipath);

// The seal of a packet's trail from the stamping router on, as it is on reaching the router that checks it:
// the egress, or the last hop of an open ID.
std::uint32_t path_hash(TrailView trail, RouterId checker);

struct DecodedPathId {
  std::vector<PathHop> hops;  // Only the last router of each legacy stretch is named; the rest are kNone.
  std::uint32_t hash = 0;
  bool is_open = false;
};

// Null unless `id` is exactly one well-formed path ID.
std::optional<DecodedPathId> decode_path_id(ByteView id);

// Reads an ID in place, for forwarding.
class PathIdView {
 public:
  static constexpr std::size_t kPreambleSize = 2;
  static constexpr std::size_t kHashSize = 4;
  static constexpr std::uint8_t kOpenBit = 8;

  explicit PathIdView(ByteView id) : id_(id), hop_bits_(id.size() > 1 ? (id[1] & 7U) + 2 : 0) {}

  // False if the ID is too short for the hops that it claims. Nothing else may be called then.
  bool is_readable() const {
    return id_.size() > kPreambleSize + kHashSize && hops() > 0 && hops() * hop_bits_ <= field_bits();
  }

  std::size_t hops() const { return id_[0]; }
  bool is_open() const { return (id_[1] & kOpenBit) != 0; }
  // The hop whose router checks the hash.
  std::size_t checking_hop() const { return hops() - static_cast<std::size_t>(is_open()); }
  std::uint32_t hash() const { return load<std::uint32_t>(id_.last(kHashSize).data()); }

  struct Hop {
    PortNumber port;
    bool is_legacy;
  };
  Hop operator[](std::size_t hop) const {
    const unsigned bits = field(hop * hop_bits_, hop_bits_);
    return {PortNumber(bits >> 1), (bits & 1) != 0};
  }
  // False for the egress, which is at hops().
  bool is_legacy(std::size_t hop) const { return hop < hops() && field(hop * hop_bits_, 1) != 0; }
  bool ends_stretch(std::size_t hop) const { return is_legacy(hop) && !is_legacy(hop + 1); }

  // The last router of the n-th legacy stretch; kNone if the ID is too short to hold it.
  RouterId stretch_end(std::size_t stretch) const {
    if (bits_with(stretch + 1) > field_bits()) return RouterId::kNone;
    return RouterId(field(bits_with(stretch), router_bits()));
  }

  // The bits that the hops and this many stretches fill.
  std::size_t bits_with(std::size_t stretches) const {
    return hops() * hop_bits_ + stretches * router_bits();
  }

 private:
  unsigned router_bits() const { return (id_[1] >> 4U) + 1; }
  std::size_t field_bits() const { return (id_.size() - kPreambleSize - kHashSize) * 8; }

  // The hash comes last, so a four-byte load at any field stays inside the ID.
  unsigned field(std::size_t bit, unsigned width) const {
    return load<std::uint32_t>(&id_[kPreambleSize + bit / 8]) >> (bit % 8) & ((1U << width) - 1);
  }

  ByteView id_;
  unsigned hop_bits_;
};

// Every hop with an 8-bit port and its legacy bit, and every other one ending a stretch.
inline constexpr std::size_t kMaxPathIdSize =
    PathIdView::kPreambleSize + (kMaxHops * 9 + 7) / 8 + (kMaxHops + 1) + PathIdView::kHashSize;

}  // namespace plantain
