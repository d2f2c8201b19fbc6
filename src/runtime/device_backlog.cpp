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
  }
  if (marks_.empty() || now >= marks_.back().time + kBetweenMarks) marks_.push_back({now, most_queued});
  if (longest_wait(now) > kLongestWaitToEnter) discards_until_ = now - kLongestWaitToEnter / 2;
  return taken_until_ < discards_until_;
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
  never_queued_ = offered_ - taken_;
  marks_.clear();
}

}  // namespace plantain
