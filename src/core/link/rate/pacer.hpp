// A token bucket, kept as the time at which the line is free again, so that several workers can share one.
#pragma once

#include <atomic>

#include "core/link/base/link_constants.hpp"
#include "core/link/base/link_terms.hpp"

namespace plantain {

class Pacer {
 public:
  // A backlog makes up for a worker that woke late, or a crowded host would lose a part of each link: for
  // this long, and up to four times as long where the underlay's queue holds such a burst. What waits there
  // keeps the line busy through a part of the next stall.
  static constexpr Duration kLeastCatchUp = 5ms;

  explicit Pacer(std::atomic<Instant>& free_at) : free_at_(&free_at) {}

  // The bytes that may leave now. A datagram may go while any are left.
  double allowance(double rate, Instant now) const {
    return rate == kUnpaced ? kUnpaced : rate * ((now + kLead - start(free_at_->load(), now)) / 1.0s);
  }

  // What was spent at a much lower rate, or beyond the allowance, is owed only so far.
  void limit_debt(double rate, Instant now) {
    const Instant latest = now + kLongestDebt + time_to_send(kLargestDatagram, rate);
    if (free_at_->load() > latest) free_at_->store(latest);
  }

  // Once every kReviewInterval. Loss is all that tells how short the underlay's queue is.
  void review(bool has_lost) {
    catch_up_ = has_lost ? std::max(catch_up_ * 3 / 4, kLeastCatchUp)
                         : std::min(catch_up_ * 33 / 32, 4 * kLeastCatchUp);
  }

  bool was_backlogged() const { return was_backlogged_; }
  void note_backlog(bool has_backlog) { was_backlogged_ = has_backlog; }
  void spend(std::size_t bytes, double rate, Instant now) {
    if (rate == kUnpaced) return;
    const Duration time = time_to_send(static_cast<double>(bytes), rate);
    Instant free_at = free_at_->load();
    while (!free_at_->compare_exchange_weak(free_at, start(free_at, now) + time)) continue;
  }

  Instant next_turn(double rate) const { return rate == kUnpaced ? Instant{} : free_at_->load() - kLead / 2; }

 private:
  // How far the sender may be ahead of the line, which is what an urgent packet may find in the underlay.
  static constexpr Duration kLead = 500us;
  // Beyond the time of one datagram.
  static constexpr Duration kLongestDebt = 50ms;
  static constexpr double kLargestDatagram = 65'535;

  Instant start(Instant free_at, Instant now) const {
    return std::max(free_at, was_backlogged_ ? now - catch_up_ : now);
  }

  std::atomic<Instant>* free_at_;
  Duration catch_up_ = 2 * kLeastCatchUp;
  bool was_backlogged_ = false;
};

}  // namespace plantain
