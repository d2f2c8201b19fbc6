// Cutting a long TCP or UDP packet into ordinary ones, as Linux would.
#pragma once

#include <absl/container/inlined_vector.h>

#include "core/forward/ip_packet.hpp"

namespace plantain {

inline constexpr std::size_t kIpv4IdOffset = 4;

namespace tcp {
inline constexpr std::size_t kSequence = 4;
inline constexpr std::size_t kAcknowledgement = 8;
inline constexpr std::size_t kDataOffset = 12;
inline constexpr std::size_t kFlags = 13;
inline constexpr std::size_t kChecksum = 16;
inline constexpr std::size_t kLeastHeader = 20;

inline constexpr std::uint8_t kFin = 0x01;
inline constexpr std::uint8_t kPush = 0x08;
inline constexpr std::uint8_t kAck = 0x10;
inline constexpr std::uint8_t kWindowReduced = 0x80;
}  // namespace tcp

namespace udp {
inline constexpr std::size_t kLength = 4;
inline constexpr std::size_t kChecksum = 6;
}  // namespace udp

inline std::uint16_t checksum_offset(bool is_tcp) { return is_tcp ? tcp::kChecksum : udp::kChecksum; }
// Of IP and TCP or UDP together; 0 if they do not lie within the packet.
std::size_t size_of_headers(ByteView packet, std::size_t transport_start, bool is_tcp);

// To UDP, 0 means that there is none.
inline std::uint16_t never_zero(std::uint16_t checksum) { return checksum == 0 ? 0xffff : checksum; }

// What the headers of all a long packet's segments share, with its sums. Summing each segment's own would
// read what was just stored, which stalls the processor.
class SharedHeaders {
 public:
  SharedHeaders(ByteView headers, std::size_t start, bool is_tcp, std::uint64_t pseudo_sum_but_length);

  // Before the payload of a segment that follows `index` others, which held `done` bytes.
  void write(MutableByteView segment, std::uint64_t payload_sum, std::size_t index, std::size_t done,
             bool is_last) const;

 private:
  template <typename Field>
  Field take(std::size_t at) {
    const auto value = load<Field>(&bytes_[at]);
    store(&bytes_[at], Field{});
    return value;
  }

  absl::InlinedVector<std::uint8_t, 128> bytes_;  // With 0 in each field that differs.
  std::size_t start_;
  bool is_tcp_;
  std::uint8_t flags_ = 0;
  std::uint16_t id_ = 0;
  std::uint32_t sequence_ = 0;
  std::uint64_t ip_sum_ = 0;
  std::uint64_t transport_sum_ = 0;
};

}  // namespace plantain
