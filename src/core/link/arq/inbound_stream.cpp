#include "core/link/arq/inbound_stream.hpp"

#include <algorithm>

namespace plantain {

// The kernel says when its socket dropped, but not what. So the socket answers for all that went missing
// between the two arrivals around a drop, and the link for the rest.
void InboundStream::note_overtaken(std::uint64_t last) {
  const std::uint64_t known = std::max(arrivals_.highest(), overtaken_);
  if (last <= known) return;
  if (socket_dropped_ >= last_advance_) dropped_here_ += last - known;
  overtaken_ = last;
}

void InboundStream::note_interleaved(Instant now) {
  constexpr unsigned kMany = 64;
  if (++interleaved_ < kMany) return;
  interleaved_ = 0;
  if (now < std::exchange(counted_from_, now) + kReviewInterval) interleaved_until_ = now + kReviewInterval;
}

void InboundStream::note_copy(std::uint64_t counter, Transmission transmission, bool is_accepted) {
  if (transmission == Transmission::kRepair) return needless_.note_repair(counter, is_accepted);
  needless_.note_refused_first(counter);
}

void InboundStream::note_poll(const Poll& poll, Instant now) {
  const std::uint64_t highest = arrivals_.highest();
  if (const auto ahead = static_cast<std::int32_t>(poll.last_sent.value_or(highest) - highest); ahead > 0) {
    if (overtaken_ <= highest) std::tie(polled_after_, polled_at_) = std::pair(highest, now);
    polled_until_ = highest + ahead;
    note_overtaken(highest + ahead);
  }
  ++answer_.polls_heard;
  if (poll.stamp > answer_.poll.stamp) {
    if (socket_dropped_ >= last_poll_) dropped_here_ += poll.number - answer_.poll.number - 1;
    answer_.poll = poll;
    last_advance_ = last_poll_ = now;
  }
  is_polled_ = true;
  report_due_ = now;
}

}  // namespace plantain
