#include "core/forward/reassembler.hpp"

namespace plantain {
namespace {

// No replay window reaches back this far, so the missing segment would be refused if it came.
constexpr std::uint64_t kHopelessAge = 2048;
constexpr Duration kLongestWait = 1s;

}  // namespace

Reassembler::Reassembler(std::size_t slots, Counter& abandoned)
    : memory_(slots * kMaxRecordSize), abandoned_(abandoned) {
  waiting_.reserve(slots);
  free_.reserve(slots);
  while (slots > 0) free_.push_back(memory_.data() + --slots * kMaxRecordSize);
}

ByteView Reassembler::add(SegmentName first, std::size_t offset, ByteView piece) {
  const auto partial = find_or_begin(first);
  std::memcpy(partial->bytes + offset, piece.data(), piece.size());
  partial->received += piece.size();
  if (offset == 0) partial->size = load<RecordHeader>(piece.data()).size;
  if (partial->received != partial->size) return {};
  const ByteView record(partial->bytes, partial->size);
  release(partial);
  return record;
}

Instant Reassembler::age(Instant now) {
  for (Partial& partial : waiting_) partial.deadline = std::min(partial.deadline, now + kLongestWait);
  while (!waiting_.empty() && waiting_.front().deadline <= now) {
    abandoned_.add();
    release(waiting_.begin());
  }
  return waiting_.empty() ? kNever : waiting_.front().deadline;
}

Reassembler::Position Reassembler::find_or_begin(SegmentName first) {
  for (auto partial = waiting_.begin(); partial != waiting_.end();) {
    if (partial->first == first) return partial;
    if (partial->first.stream == first.stream && partial->first.counter + kHopelessAge < first.counter) {
      abandoned_.add();
      partial = release(partial);
    } else {
      ++partial;
    }
  }
  if (free_.empty()) {
    abandoned_.add();
    release(waiting_.begin());
  }
  waiting_.push_back({first, free_.back()});
  free_.pop_back();
  return waiting_.end() - 1;
}

Reassembler::Position Reassembler::release(Position partial) {
  free_.push_back(partial->bytes);
  return waiting_.erase(partial);
}

}  // namespace plantain
