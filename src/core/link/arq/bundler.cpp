#include "core/link/arq/bundler.hpp"

#include <algorithm>
#include <utility>

namespace plantain {
namespace {

constexpr std::size_t kOverhead = kHeaderSize + sizeof(DataPrefix) + kTagSize;
static_assert(kSmallestDatagram - kOverhead == kLeastRoom);
static_assert(kMaxRecordSize - (PackedPlace::kFarBack - 1) * kLeastRoom <= PackedPlace::kLowBits);

}  // namespace

std::size_t Bundler::room_in_a_datagram() const { return size_ - kOverhead; }

// Nearly every datagram ends inside a record, and nearly always between its header and its new hop.
bool Bundler::add_spanning(const Record& record, Address hop, std::uint8_t ecn, Instant now) {
  const std::size_t here = room();
  const std::size_t there = record.header.size + kTrailHopSize - here;
  const std::size_t lead_end = sizeof(RecordHeader) + record.lead().size();
  if (here < lead_end || there < kTrailHopSize || there > size_ - kOverhead || record.header.is_frame()) {
    return add_by_parts(record, hop, ecn, now);
  }
  const ByteView rest = record.rest();
  store_next_header(cursor_, record.header);
  copy_body(record.lead(), rest.first(here - lead_end), cursor_ + sizeof(RecordHeader));
  cursor_ = body_end_;
  ecn_ &= ecn;
  const bool filled_block = open({std::uint16_t(there), std::uint16_t(here), 1}, ecn, now);
  std::uint8_t* const to = std::exchange(cursor_, cursor_ + there);
  std::memcpy(to, rest.data() + (here - lead_end), there - kTrailHopSize);
  store_trail_hop(to + there - kTrailHopSize, hop);
  return filled_block;
}

bool Bundler::add_by_parts(const Record& record, Address hop, std::uint8_t ecn, Instant now) {
  bool filled_block = false;
  if (!is_open()) {
    open({}, ecn, now);
  } else if (room() < sizeof(RecordHeader)) {  // A header is never split.
    cursor_ = std::fill_n(cursor_, room(), 0);
    filled_block = open({}, ecn, now);
  }
  ecn_ &= ecn;
  store_next_header(cursor_, record.header);
  cursor_ += sizeof(RecordHeader);

  std::array<std::uint8_t, kTrailHopSize> own_hop;
  store_trail_hop(own_hop.data(), hop);
  std::size_t written = sizeof(RecordHeader);
  std::uint16_t back = 0;
  for (ByteView part : {record.lead(), record.rest(), ByteView(own_hop)}) {
    while (!part.empty()) {
      if (room() == 0) filled_block |= open_for_rest(record.header, written, ++back, ecn, now);
      const std::size_t count = std::min(part.size(), room());
      cursor_ = std::copy_n(part.data(), count, cursor_);
      written += count;
      part = part.subspan(count);
    }
  }
  return filled_block;
}

bool Bundler::open_for_rest(const RecordHeader& header, std::size_t written, std::uint16_t back,
                            std::uint8_t ecn, Instant now) {
  const std::size_t most = size_ - kOverhead - (header.is_frame() ? sizeof(LongPlace) : 0);
  const LongPlace place{std::uint16_t(std::min(header.size + kTrailHopSize - written, most)),
                        std::uint16_t(written)};
  if (!header.is_frame()) return open({place.continued, place.offset, back}, ecn, now);
  const bool filled_block = open({back, LongPlace::kMark}, ecn, now);
  store(std::exchange(cursor_, cursor_ + sizeof place), place);
  return filled_block;
}

bool Bundler::open(StreamPlace place, std::uint8_t ecn, Instant now) {
  close();
  const KeptDatagram& datagram = buffer_.add(size_, now);
  store(datagram.bytes + kHeaderSize + offsetof(DataPrefix, place), PackedPlace(place));
  cursor_ = datagram.bytes + kHeaderSize + sizeof(DataPrefix);
  body_end_ = datagram.bytes + size_ - kTagSize;
  ecn_ = ecn;
  return datagram.starts_block;
}

void Bundler::close() {
  if (!is_open()) return;
  KeptDatagram& datagram = buffer_[buffer_.end() - 1];
  datagram.size = cursor_ + kTagSize - datagram.bytes;
  datagram.ecn = ecn_;
  datagram.strand = strand_;
  bytes_closed_ += datagram.size;
  cursor_ = body_end_ = nullptr;
}

}  // namespace plantain
