// Equal TCP segments of one flow that cross the network under one header (rule P10). It is an IP packet, but
// TCP's checksum field holds the number of segments: the links' tags guard it, and who cuts it sums it.
#pragma once

#include <absl/functional/function_ref.h>

#include <optional>

#include "core/forward/segments.hpp"
#include "core/wire/data_record.hpp"

namespace plantain {

class TcpFrame {
 public:
  // It leaves a record room for a usual path ID and some sixty hops.
  static constexpr std::size_t kLargest = 65'280;
  static constexpr std::size_t kLeastSegmentPayload = 512;
  static constexpr std::size_t kMostSegments = kLargest / kLeastSegmentPayload;
  static constexpr std::size_t kLargestHeaders = kIpv6HeaderSize + 60;

  // Takes any bytes.
  static std::optional<TcpFrame> parse(ByteView bytes);
  // Of all the full segments of a long packet, which may hold anything. It rewrites the headers, even if it
  // then finds that they can be no frame's.
  static std::optional<TcpFrame> make(MutableByteView packet, std::size_t segment_payload);

  ByteView bytes() const { return bytes_; }
  ByteView headers() const { return bytes_.first(header_size_); }
  std::size_t transport_start() const { return ip_header_size(bytes_); }
  std::size_t segments() const { return segments_; }
  std::size_t segment_payload() const { return segment_payload_; }
  std::size_t segment_size() const { return header_size_ + segment_payload_; }

  // Each is an ordinary packet, which lasts for the call.
  void for_each_segment(absl::FunctionRef<void(MutableByteView)> visit) const;
  // The same as records that are like `whole`, whose header has the size of one of them.
  void for_each_record(const Record& whole, absl::FunctionRef<void(Record&)> visit) const;

 private:
  TcpFrame(ByteView bytes, std::size_t header_size, std::size_t segments)
      : bytes_(bytes),
        header_size_(header_size),
        segments_(segments),
        segment_payload_((bytes.size() - header_size) / segments) {}

  void write_each_to(MutableByteView segment, absl::FunctionRef<void()> written) const;

  ByteView bytes_;
  std::size_t header_size_;
  std::size_t segments_;
  std::size_t segment_payload_;
};

}  // namespace plantain
