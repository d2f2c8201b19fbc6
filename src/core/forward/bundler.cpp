#include "core/forward/bundler.hpp"

#include <algorithm>
#include <utility>

namespace plantain {
namespace {

constexpr std::size_t kMaxSegmentsPerBurst = 64;  // The kernel's limit for UDP_SEGMENT.
constexpr std::size_t kMinSegmentSize = 512;      // Keeps SegmentPrefix::back within its four bits.
constexpr std::size_t kSegmentOverhead = kHeaderSize + sizeof(SegmentPrefix) + kTagSize;

}  // namespace

Bundler::Bundler(ForwarderShell& shell, unsigned lane, std::size_t burst_bytes, std::size_t segment_size)
    : shell_(shell),
      envelope_{.kind = DatagramKind(raw(DatagramKind::kData) + lane)},
      segment_size_(std::max(segment_size, kMinSegmentSize)),
      size_limit_(segment_size_),
      capacity_(std::max(burst_bytes, segment_size_)),
      burst_(capacity_) {}

void Bundler::use_session(const LinkSession& session) {
  session_ = &session;
  signer_.emplace(session.send_key.key);
  envelope_.key = session.send_key.id;
  envelope_.to_port = session.neighbor_port;
  envelope_.to_session = session.remote_session;
  limit_segment_size(session.datagram_capacity);
}

void Bundler::limit_segment_size(std::size_t size) {
  size_limit_ = std::clamp(size, kMinSegmentSize, size_limit_);
}

// Nearly every segment ends inside a record, and nearly always between its header and its new hop.
void Bundler::add_spanning(const Record& record, Address hop) {
  const std::size_t here = room();
  const std::size_t there = record.header.size + kTrailHopSize - here;
  const std::size_t lead_end = sizeof(RecordHeader) + lead_of(record).size();
  if (here < lead_end || there < kTrailHopSize || there > segment_size_ - kSegmentOverhead) {
    return add_by_parts(record, hop);
  }
  const ByteView rest = rest_of(record);
  store_next_header(cursor_, record.header);
  copy_body(lead_of(record), rest.first(here - lead_end), cursor_ + sizeof(RecordHeader));
  cursor_ = body_end_;
  next_segment({std::uint16_t(there), std::uint16_t(here), 1});
  std::uint8_t* const to = std::exchange(cursor_, cursor_ + there);
  std::memcpy(to, rest.data() + (here - lead_end), there - kTrailHopSize);
  store_trail_hop(to + there - kTrailHopSize, hop);
}

void Bundler::add_by_parts(const Record& record, Address hop) {
  if (cursor_ == nullptr) {
    segment_size_ = size_limit_;
    open_segment(burst_.data(), {});
  } else if (room() < sizeof(RecordHeader)) {  // A header is never split.
    cursor_ = std::fill_n(cursor_, room(), 0);
    next_segment({});
  }
  store_next_header(cursor_, record.header);
  cursor_ += sizeof(RecordHeader);

  std::array<std::uint8_t, kTrailHopSize> own_hop;
  store_trail_hop(own_hop.data(), hop);
  std::size_t written = sizeof(RecordHeader);
  unsigned back = 0;
  for (ByteView part : {lead_of(record), rest_of(record), ByteView(own_hop)}) {
    while (!part.empty()) {
      if (room() == 0) {
        const std::size_t continued =
            std::min(record.header.size + kTrailHopSize - written, segment_size_ - kSegmentOverhead);
        next_segment({std::uint16_t(continued), std::uint16_t(written), std::uint16_t(++back)});
      }
      const std::size_t count = std::min(part.size(), room());
      cursor_ = std::copy_n(part.data(), count, cursor_);
      written += count;
      part = part.subspan(count);
    }
  }
}

void Bundler::open_segment(std::uint8_t* at, SegmentPrefix prefix) {
  ++envelope_.counter;
  store(at, envelope_);
  store(at + kHeaderSize, prefix);
  cursor_ = at + kHeaderSize + sizeof prefix;
  body_end_ = at + segment_size_ - kTagSize;
}

void Bundler::next_segment(SegmentPrefix prefix) {
  cursor_ += kTagSize;
  const std::size_t used = cursor_ - burst_.data();
  const bool full = used + segment_size_ > std::min(capacity_, kMaxSegmentsPerBurst * segment_size_);
  if (full) sign_and_send();
  open_segment(full ? burst_.data() : cursor_, prefix);
}

// A tag is one long chain of multiplications. Back to back, the processor works on two at once.
void Bundler::sign_and_send() {
  const MutableByteView datagrams(burst_.data(), cursor_);
  for_each_segment(datagrams, segment_size_, [&](MutableByteView datagram) { signer_->sign(datagram); });
  shell_.send(*session_, datagrams, segment_size_);
}

void Bundler::flush() {
  if (cursor_ == nullptr) return;
  cursor_ += kTagSize;
  sign_and_send();
  cursor_ = body_end_ = nullptr;
}

}  // namespace plantain
