// How long packets can have waited in a queue of the TUN device, and when that is too long (rule P3). The
// device stamps none. But what waits came after the queue was last empty, and what waited at some moment is
// gone once as many frames have been taken as the queue holds.
#pragma once

#include <cstdint>
#include <vector>

#include "common/base/time.hpp"

namespace plantain {

class DeviceBacklog {
 public:
  explicit DeviceBacklog(Instant empty_at) : taken_until_(empty_at) {}

  void note_empty(Instant when);
  // By a read that began at `now` and left more, from a queue that holds `capacity` frames at most.
  void note_taken(std::size_t frames, std::size_t capacity, Instant now);

  Duration longest_wait(Instant now) const { return now - taken_until_; }
  // Ask before each read. Once true, it stays so for all that waited then.
  bool must_discard(Instant now);

 private:
  struct Mark {
    Instant time;
    std::uint64_t frames_taken;
  };

  Instant taken_until_;  // All that came earlier is gone.
  Instant discards_until_{};
  std::uint64_t frames_taken_ = 0;
  std::vector<Mark> marks_;  // Since taken_until_, oldest first.
};

}  // namespace plantain
