// The sending half of a link: cuts a stream of records into equal, signed segments.
#pragma once

#include <optional>

#include "common/base/pages.hpp"
#include "core/forward/forwarder.hpp"
#include "core/wire/data_record.hpp"
#include "core/wire/datagram.hpp"

namespace plantain {

class Bundler {
 public:
  Bundler(ForwarderShell& shell, unsigned lane, std::size_t burst_bytes, std::size_t segment_size);

  // With nothing waiting. The session must outlive its use, and keep its epoch.
  void use_session(const LinkSession& session);
  // Takes effect after the next flush.
  void limit_segment_size(std::size_t size);

  // Queues the record with `hop` added to its trail. The result must be within kMaxRecordSize.
  void add(const Record& record, Address hop) {
    const std::size_t size = record.header.size + kTrailHopSize;
    if (size > room()) return add_spanning(record, hop);
    std::uint8_t* const to = cursor_;
    cursor_ += size;
    store_next_header(to, record.header);
    copy_body(lead_of(record), rest_of(record), to + sizeof(RecordHeader));
    store_trail_hop(to + size - kTrailHopSize, hop);
  }

  void flush();

 private:
  // A record that came from a link lies in one piece. One that starts here has no trail yet.
  static ByteView lead_of(const Record& record) {
    return record.trail.hops() == 0 ? record.path_id : ByteView{};
  }
  static ByteView rest_of(const Record& record) {
    if (record.trail.hops() == 0) return record.payload;
    return {record.path_id.data(), record.header.size - sizeof(RecordHeader)};
  }

  // A field at a time: loading a header whole, just after some of its fields changed, stalls the processor.
  static void store_next_header(std::uint8_t* to, const RecordHeader& header) {
    store<std::uint16_t>(to + offsetof(RecordHeader, size), header.size + kTrailHopSize);
    store(to + offsetof(RecordHeader, kind), header.kind);
    store(to + offsetof(RecordHeader, mark), header.mark);
    store(to + offsetof(RecordHeader, egress), header.egress);
    store(to + offsetof(RecordHeader, to_router), header.to_router);
    store(to + offsetof(RecordHeader, to_port), header.to_port);
    store<std::uint8_t>(to + offsetof(RecordHeader, hops), header.hops + 1);
    store(to + offsetof(RecordHeader, path_id_size), header.path_id_size);
  }

  static void copy_body(ByteView lead, ByteView rest, std::uint8_t* to) {
    if (!lead.empty()) std::memcpy(to, lead.data(), lead.size());
    std::memcpy(to + lead.size(), rest.data(), rest.size());
  }

  std::size_t room() const { return body_end_ - cursor_; }
  void add_spanning(const Record& record, Address hop);
  [[gnu::noinline]] void add_by_parts(const Record& record, Address hop);
  void open_segment(std::uint8_t* at, SegmentPrefix prefix);
  void next_segment(SegmentPrefix prefix);
  void sign_and_send();

  // The open segment: its first free byte, and where its tag goes if it fills. Null when nothing waits.
  std::uint8_t* cursor_ = nullptr;
  std::uint8_t* body_end_ = nullptr;

  ForwarderShell& shell_;
  const LinkSession* session_ = nullptr;
  std::optional<Authenticator> signer_;
  DatagramHeader envelope_;
  std::size_t segment_size_;
  std::size_t size_limit_;
  std::size_t capacity_;
  ScratchBuffer burst_;
};

}  // namespace plantain
