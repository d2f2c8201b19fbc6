#include "runtime/device_backlog.hpp"

#include "runtime/socket_group.hpp"

namespace plantain {

void DeviceBacklog::note_empty(Instant when) {
  taken_until_ = discards_until_ = when;
  marks_.clear();
}

void DeviceBacklog::note_taken(std::size_t frames, std::size_t capacity, Instant now) {
  constexpr Duration kBetweenMarks = 20ms;
  if (marks_.empty() || now >= marks_.back().time + kBetweenMarks) marks_.push_back({now, frames_taken_});
  frames_taken_ += frames;
  while (!marks_.empty() && frames_taken_ - marks_.front().frames_taken >= capacity) {
    taken_until_ = marks_.front().time;
    marks_.erase(marks_.begin());
  }
}

bool DeviceBacklog::must_discard(Instant now) {
  if (taken_until_ >= discards_until_ && longest_wait(now) > kLongestWaitToEnter) discards_until_ = now;
  return taken_until_ < discards_until_;
}

}  // namespace plantain
