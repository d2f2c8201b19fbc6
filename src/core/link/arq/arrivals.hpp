// Which counters of one stream have been accepted: the replay check, and the source of acknowledgements. It
// keeps the gaps and not a window, so it covers all that the sender may send again, at any rate.
#pragma once

#include <optional>
#include <vector>

#include "common/base/time.hpp"
#include "core/wire/link_report.hpp"

namespace plantain {

// What is left of one report.
struct RoomForGaps {
  std::size_t listed = kMostGapsInReport;
  std::size_t counters_mapped = kMostCountersMapped;

  std::size_t bytes() const { return listed * 2 * sizeof(std::uint32_t) + counters_mapped / 8; }
};
// It leaves half of the smallest datagram for the other items.
inline constexpr RoomForGaps kRoomInASmallReport{.listed = 16, .counters_mapped = 1024};

class Arrivals {
 public:
  // A datagram that would open one more is treated as lost.
  static constexpr std::size_t kMostGaps = 4096;

  // How long the datagram had been missed. Null if it is refused: each counter is accepted at most once.
  std::optional<Duration> accept(std::uint64_t counter, Instant now) {
    if (counter != highest_ + 1 || counter <= fence_) return accept_out_of_order(counter, now);
    highest_ = counter;
    highest_came_ = now;
    return Duration{};
  }

  void apply(const Limits& limits);
  void trim() { gaps_.shrink_to_fit(); }

  // Nothing up to this is missed.
  std::uint64_t settled() const { return gaps_.empty() ? highest_ : gaps_.front().first - 1; }
  bool has_gaps() const { return !gaps_.empty(); }
  std::uint64_t highest() const { return highest_; }
  std::uint64_t fence() const { return fence_; }
  ArrivalTime arrival(Instant now) const;
  // It takes the room that it uses.
  Acknowledgement describe(RoomForGaps& room, Instant now) const;

 private:
  struct Gap : CounterRange {
    Instant opened;
  };

  std::optional<Duration> accept_out_of_order(std::uint64_t counter, Instant now);

  std::uint64_t highest_ = 0;
  std::uint64_t fence_ = 0;
  Instant highest_came_ = kNever;
  std::vector<Gap> gaps_;  // In order.
};

}  // namespace plantain
