// How long an overtaken datagram is waited for (rule L1). Needless repairs can fill a link, so the wait grows
// while most repairs turn out needless.
#pragma once

#include <algorithm>
#include <cstdint>

#include "core/link/base/link_constants.hpp"

namespace plantain {

class ReorderingWindow {
 public:
  void note_arrived(std::uint64_t datagrams) { arrived_ += datagrams; }
  void note_lost(std::uint64_t datagrams) { lost_ += datagrams; }
  void note_late(std::uint64_t datagrams) { late_ += datagrams; }
  // Once every kReviewInterval.
  void review() {
    const bool is_too_short = late_ * 2 > lost_ && late_ * kArrivalsPerHarmlessRepair > arrived_;
    wait_ =
        std::clamp(is_too_short ? wait_ * 3 / 2 : wait_ - wait_ / 32, kAcknowledgementDelay, kLongestWait);
    arrived_ = lost_ = late_ = 0;
  }

  Duration wait() const { return wait_; }

 private:
  // Leaves time for ten attempts.
  static constexpr Duration kLongestWait = 100ms;
  static constexpr std::uint64_t kArrivalsPerHarmlessRepair = 50;

  std::uint64_t arrived_ = 0;
  std::uint64_t lost_ = 0;
  std::uint64_t late_ = 0;
  Duration wait_ = kAcknowledgementDelay;
};

}  // namespace plantain
