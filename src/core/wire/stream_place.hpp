// How a data datagram's first bytes continue a record that began in an earlier one.
#pragma once

#include <cstddef>
#include <cstdint>

namespace plantain {

// The largest packet, with the longest path ID and trail.
inline constexpr std::size_t kMaxRecordSize = 10'800;
// But for a frame (rule P10).
inline constexpr std::size_t kMaxFrameRecordSize = UINT16_MAX;
// For records, in the smallest datagram.
inline constexpr std::size_t kLeastRoom = 466;

constexpr std::uint64_t most_datagrams_back(std::size_t record_size) { return record_size / kLeastRoom + 1; }
inline constexpr std::uint64_t kMostDatagramsBack = most_datagrams_back(kMaxRecordSize);

// All 0 if they continue none.
struct StreamPlace {
  std::uint16_t continued = 0;  // How many bytes they are,
  std::uint16_t offset = 0;     // where in the record they belong,
  std::uint16_t back = 0;       // and how many counters ago it began.

  bool operator==(const StreamPlace&) const = default;
};

// As it travels. The three need 33 bits, but a piece that comes 16 datagrams after its record began is short.
// So `continued` lends `back` a value of its own high bits.
class [[gnu::packed]] PackedPlace {
 public:
  static constexpr unsigned kFarBack = 16;
  static constexpr unsigned kLowBits = 0xfff;

  constexpr PackedPlace() = default;
  constexpr explicit PackedPlace(StreamPlace place)
      : first_((place.back >= kFarBack ? kIsFarBack : 0) | place.continued | place.offset >> 12 << 14),
        second_((place.offset & kLowBits) | place.back % kFarBack << 12) {}

  constexpr StreamPlace unpacked() const {
    const bool is_far_back = (first_ & kIsFarBack) == kIsFarBack;
    return {std::uint16_t(first_ & (is_far_back ? kLowBits : kIsFarBack | kLowBits)),
            std::uint16_t(first_ >> 14 << 12 | (second_ & kLowBits)),
            std::uint16_t((second_ >> 12) + (is_far_back ? kFarBack : 0))};
  }

 private:
  static constexpr unsigned kIsFarBack = 3 << 12;

  std::uint16_t first_ = 0;
  std::uint16_t second_ = 0;
};

// A frame's places need more bits. Its packed place has an offset that no other record reaches, and `back`
// where `continued` would be. This follows it.
struct LongPlace {
  static constexpr std::uint16_t kMark = 0x3fff;

  std::uint16_t continued = 0;
  std::uint16_t offset = 0;
};

}  // namespace plantain
