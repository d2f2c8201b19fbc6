// How long packets can have waited in a queue of the TUN device, and when that is too long (rule P3). The
// device stamps none. But what waits came after the queue was last empty, and what waited at some moment is
// gone once as many frames have been taken as the queue can have held then.
#pragma once

#include <cstdint>
#include <optional>
#include <vector>

#include "common/base/time.hpp"

namespace plantain {

class DeviceBacklog {
 public:
  // Just before a read.
  struct Queue {
    std::size_t capacity = 0;
    std::optional<std::uint64_t> frames_offered;  // So far, with or without room. Not every host tells.
  };

  explicit DeviceBacklog(Instant empty_at) : taken_until_(empty_at) {}
  // For a queue that may hold so many frames from before they were counted.
  DeviceBacklog(Instant empty_at, std::size_t uncounted)
      : taken_until_(empty_at), never_queued_(-std::int64_t(uncounted)) {}

  // Ask before each read.
  bool must_discard(const Queue& queue, Instant now);
  // Say after it how many of the queue's frames are gone, from its very first on.
  void note_taken(std::uint64_t frames);
  void note_empty(Instant when);
  // A queue that nothing counts may seem old only since it is never empty. Before it is discarded for that,
  // the reader should look for its end among so many frames. 0 if not now.
  std::size_t frames_to_search(const Queue& queue, Instant now);
  // No more than these had been queued by then, from the very first on.
  void note_end(std::uint64_t frames, Instant when);

  Duration longest_wait(Instant now) const { return now - taken_until_; }
  // While the queue stands, and a little longer, its last places are kept for what is not the overload's
  // cause.
  struct Limit {
    std::uint64_t most_offered;          // Beyond this count only voice, TCP and light pairs are offered,
    std::uint64_t most_with_minorities;  // and beyond this only voice.
    Instant until;                       // It must lapse, since a device can outlive the router.
  };
  Limit limit(std::size_t capacity) const;

 private:
  struct Mark {
    Instant time;
    std::int64_t most_queued;  // Of all frames until then.
  };

  void count_reads(Instant now);
  bool is_discarding() const { return taken_until_ < discards_until_; }

  Instant taken_until_;  // All that came earlier is gone.
  Instant discards_until_{};
  Instant stands_since_ = kNever;  // The first read since it was empty.
  Instant keeps_places_until_{};
  Instant searched_{};
  std::int64_t offered_ = 0;
  std::int64_t taken_ = 0;
  std::int64_t never_queued_ = 0;         // Of those offered, at least.
  std::int64_t likely_never_queued_ = 0;  // Too high if the queue is longer than was last seen.
  std::vector<Mark> marks_;               // Since taken_until_, oldest first.

  Instant counted_since_{};
  std::int64_t read_ = 0;           // Since then, and not discarded.
  std::int64_t timely_length_ = 0;  // As many as are read well before they are stale.
  bool is_kept_short_ = false;      // To that length.
};

}  // namespace plantain
