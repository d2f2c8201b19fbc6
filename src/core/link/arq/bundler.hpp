// Cuts one stream's records into equal datagrams. It fills in their prefix's place in the stream; the header,
// the acknowledgement and the tag are written when a datagram first leaves.
#pragma once

#include <utility>

#include "core/link/arq/send_buffer.hpp"
#include "core/wire/data_record.hpp"
#include "core/wire/datagram.hpp"

namespace plantain {

inline constexpr std::size_t kSmallestDatagram = 512;  // Keeps a record within kMostDatagramsBack.

class Bundler {
 public:
  Bundler(SendBuffer& buffer, std::size_t datagram_size)
      : buffer_(buffer), size_(datagram_size), size_limit_(datagram_size) {}

  // Both hold from the next datagram that is begun.
  void limit_size(std::size_t size) {
    size_limit_ = size;
    keep_small(is_small_, size_);
  }
  void keep_small(bool is_small, std::size_t size = kSmallestDatagram) {
    is_small_ = is_small;
    size_ = is_small ? std::min({std::max(size, kSmallestDatagram), size_, size_limit_}) : size_limit_;
  }
  bool is_kept_small() const { return is_small_; }
  std::size_t room_in_a_datagram() const;

  // For the records that are added from now on. A datagram holds those of one strand.
  void use_strand(Strand strand) {
    if (strand == strand_) return;
    close();
    strand_ = strand;
  }

  // A datagram with no record.
  void add_empty(Strand strand, Instant now) {
    close();
    const Strand before = std::exchange(strand_, strand);
    open({}, 0, now);
    use_strand(before);
    close();
  }

  // Appends the record with `hop` added to its trail. The result must be within kMaxRecordSize, unless it is
  // a frame. Returns whether that filled a block, which is as much as one burst can carry.
  bool add(const Record& record, Address hop, std::uint8_t ecn, Instant now) {
    const std::size_t size = record.header.size + kTrailHopSize;
    if (size > room()) return add_spanning(record, hop, ecn, now);
    std::uint8_t* const to = cursor_;
    cursor_ += size;
    ecn_ &= ecn;
    store_next_header(to, record.header);
    copy_body(record.lead(), record.rest(), to + sizeof(RecordHeader));
    store_trail_hop(to + size - kTrailHopSize, hop);
    return false;
  }

  // The last datagram of the buffer takes more records until it is closed.
  bool is_open() const { return cursor_ != nullptr; }
  void close();
  // Of all the datagrams that were ever closed.
  std::uint64_t bytes_closed() const { return bytes_closed_; }

 private:
  // A field at a time: loading a header whole, just after some of its fields changed, stalls the processor.
  static void store_next_header(std::uint8_t* to, const RecordHeader& header) {
    store<std::uint16_t>(to + offsetof(RecordHeader, size), header.size + kTrailHopSize);
    store(to + offsetof(RecordHeader, kind), header.kind);
    store(to + offsetof(RecordHeader, mark), header.mark);
    store(to + offsetof(RecordHeader, egress), header.egress);
    store(to + offsetof(RecordHeader, to_router), header.to_router);
    store(to + offsetof(RecordHeader, to_port), header.to_port);
    store<std::uint8_t>(to + offsetof(RecordHeader, hops), header.hops + 1);
    store(to + offsetof(RecordHeader, stamp), header.stamp);
    store(to + offsetof(RecordHeader, flags), header.flags);
    store(to + offsetof(RecordHeader, waited), header.waited);
  }

  static void copy_body(ByteView lead, ByteView rest, std::uint8_t* to) {
    if (!lead.empty()) std::memcpy(to, lead.data(), lead.size());
    std::memcpy(to + lead.size(), rest.data(), rest.size());
  }

  std::size_t room() const { return body_end_ - cursor_; }
  bool add_spanning(const Record& record, Address hop, std::uint8_t ecn, Instant now);
  [[gnu::noinline]] bool add_by_parts(const Record& record, Address hop, std::uint8_t ecn, Instant now);
  bool open_for_rest(const RecordHeader& header, std::size_t written, std::uint16_t back, std::uint8_t ecn,
                     Instant now);
  bool open(StreamPlace place, std::uint8_t ecn, Instant now);

  // The open datagram: its first free byte, and where its tag goes if it fills.
  std::uint8_t* cursor_ = nullptr;
  std::uint8_t* body_end_ = nullptr;
  // What its records' ECN fields have in common. So it is ECN-capable only if they all are (RFC 6040).
  std::uint8_t ecn_ = 0;
  Strand strand_{};

  SendBuffer& buffer_;
  std::size_t size_;
  std::size_t size_limit_;
  bool is_small_ = false;
  std::uint64_t bytes_closed_ = 0;
};

}  // namespace plantain
