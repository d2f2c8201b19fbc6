// Joins the pieces of records that span segments, in whatever order they come. The replay window has
// already removed duplicates, so a record is whole when its pieces add up to its size.
#pragma once

#include <vector>

#include "common/base/pages.hpp"
#include "common/base/time.hpp"
#include "core/forward/counters.hpp"
#include "core/wire/data_record.hpp"

namespace plantain {

// At most one record begins in a segment and ends in another, so that segment names it.
struct SegmentName {
  std::uint64_t stream = 0;  // One lane of one session.
  std::uint64_t counter = 0;

  bool operator==(const SegmentName&) const = default;
};

class Reassembler {
 public:
  // When all slots are taken, the oldest record is given up and counted in `abandoned`.
  Reassembler(std::size_t slots, Counter& abandoned);

  // The piece at offset 0 holds the whole header, and every piece ends within kMaxRecordSize.
  // Returns the record if this was its last piece; it lasts until the next call.
  ByteView add(SegmentName first, std::size_t offset, ByteView piece);
  // Gives up the records that have waited too long, as those of a link that has failed do. Returns when
  // to call again, if ever.
  Instant age(Instant now);

 private:
  struct Partial {
    SegmentName first;
    std::uint8_t* bytes = nullptr;
    std::uint16_t received = 0;
    std::uint16_t size = 0;  // 0 until the header has come.
    Instant deadline = kNever;
  };
  using Position = std::vector<Partial>::iterator;

  Position find_or_begin(SegmentName first);
  Position release(Position partial);

  ScratchBuffer memory_;
  std::vector<std::uint8_t*> free_;  // A stack, so that a healthy link keeps to one slot in the cache.
  std::vector<Partial> waiting_;     // Oldest first.
  Counter& abandoned_;
};

}  // namespace plantain
