#include "runtime/device_backlog.hpp"

#include "runtime/socket_group.hpp"

namespace plantain {

void DeviceBacklog::note_taken(std::size_t frames, std::size_t capacity, Instant now) {
  if (frames_counted_ == 0) counting_since_ = now;
  frames_counted_ += frames;
  if (frames_counted_ >= capacity) {
    taken_until_ = counting_since_;
    frames_counted_ = 0;
    is_discarding_ = false;
  }
  watch_.note_read(longest_wait(now), true, now);
}

bool DeviceBacklog::must_discard(Instant now) {
  const Duration wait = longest_wait(now);
  if (!is_discarding_ && (wait > kLongestWaitToEnter || watch_.is_hopeless(wait))) {
    is_discarding_ = true;
    frames_counted_ = 0;
  }
  return is_discarding_;
}

}  // namespace plantain
