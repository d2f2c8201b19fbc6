// Decides how many of a stream's datagrams the shell may send in one call, and so as one segmentation offload
// (rule L2). Some drivers, hypervisors and policers drop such a burst without a word, or all of it but the
// first datagram. So each size is tried once before it is used, and is given up if it stops arriving.
//
// A burst's second datagram is its witness: it shares the fate of a failed offload, and seldom that of a
// tail.
#pragma once

#include "core/link/arq/mtu_black_hole_detector.hpp"

namespace plantain {

class BurstLossDetector {
 public:
  // Small sends are what keeps a worker that is short of CPU behind, and its backlog holds up each trial's
  // answer. So beside one, bursts are trusted until one is lost.
  void note_late_end(bool is_late) { has_late_end_ = is_late; }

  // How many of those that wait go together next.
  std::size_t take(std::size_t waiting, bool is_repair, Instant now) {
    if (has_late_end_ && !has_failed_ && !is_repair) return waiting;
    if (waiting <= proved_ || is_repair || now < next_trial_) return std::min(waiting, proved_);
    next_trial_ = now + rest_;
    rest_ = std::min(4 * rest_, kLongestRest);
    return std::min(waiting, (has_failed_ ? kWaryGrowth : kFirstGrowth) * proved_);
  }

  void note_accepted(std::size_t count, Instant sent) {
    if (sent <= gave_up_) return;
    losses_.note_accepted(count);
    if (count <= proved_) return;
    proved_ = count;
    next_trial_ = {};
    rest_ = kFirstRest;
  }

  // As MtuBlackHoleDetector::note_lost(). Returns whether bursts that used to arrive no longer do.
  bool note_lost(std::size_t count, Instant sent, Instant proof, Instant now) {
    has_failed_ |= count > proved_;
    if (count > proved_ || !losses_.note_lost(count, sent, proof)) return false;
    proved_ = 1;
    has_failed_ = true;
    gave_up_ = now;
    return true;
  }

 private:
  // Between trials, of which each that fails costs a repair.
  static constexpr Duration kFirstRest = 50ms;
  static constexpr Duration kLongestRest = 60s;
  // Two trials reach the largest burst. Once one has failed, smaller steps find what passes.
  static constexpr std::size_t kFirstGrowth = 8;
  static constexpr std::size_t kWaryGrowth = 2;

  std::size_t proved_ = 1;
  bool has_late_end_ = false;
  bool has_failed_ = false;
  MtuBlackHoleDetector losses_;
  Instant gave_up_{};
  Instant next_trial_{};
  Duration rest_ = kFirstRest;
};

}  // namespace plantain
