#include "runtime/device_backlog.hpp"

#include "runtime/socket_group.hpp"

namespace plantain {

// It discards well below the limit, or the queue would stand there for as long as an overload lasts.
bool DeviceBacklog::must_discard(const Queue& queue, Instant now) {
  constexpr Duration kBetweenMarks = 20ms;
  std::int64_t most_queued = taken_ + std::int64_t(queue.capacity);
  if (queue.frames_offered) {
    offered_ = std::int64_t(*queue.frames_offered);
    most_queued = std::min(most_queued, offered_ - never_queued_);
    likely_never_queued_ = std::max(likely_never_queued_, offered_ - most_queued);
  }
  if (marks_.empty() || now >= marks_.back().time + kBetweenMarks) marks_.push_back({now, most_queued});
  stands_since_ = std::min(stands_since_, now);
  if (now >= stands_since_ + kBetweenMarks) keeps_places_until_ = now + kLongestWaitToEnter;
  if (longest_wait(now) > kLongestWaitToEnter) discards_until_ = now - kLongestWaitToEnter / 2;
  return taken_until_ < discards_until_;
}

std::uint64_t DeviceBacklog::most_to_offer(std::size_t capacity) const {
  constexpr std::size_t kKeptPart = 8;
  return likely_never_queued_ + taken_ + capacity - capacity / kKeptPart;
}

void DeviceBacklog::note_taken(std::uint64_t frames) {
  taken_ = std::int64_t(frames);
  while (!marks_.empty() && taken_ >= marks_.front().most_queued) {
    taken_until_ = marks_.front().time;
    marks_.erase(marks_.begin());
  }
}

void DeviceBacklog::note_empty(Instant when) {
  taken_until_ = discards_until_ = when;
  likely_never_queued_ = never_queued_ = offered_ - taken_;
  stands_since_ = kNever;
  marks_.clear();
}

}  // namespace plantain
