// Customers' packets that wait for something which is on its way (rule P8). It takes memory only while it
// holds some. Each packet's wait is added to its record, so that its egress can allow for it (rule P3).
#pragma once

#include <optional>

#include "core/forward/held_packets.hpp"

namespace plantain {

class WaitingRoom {
 public:
  using Arrival = HeldPackets::Arrival;

  // With what a record has waited before. That leaves it time for a repair before it is too late.
  static constexpr Duration kLongestInAll = 800ms;

  WaitingRoom(std::size_t most_bytes, Duration longest) : most_bytes_(most_bytes), longest_(longest) {}

  bool empty() const { return !packets_; }
  // When to review, if nothing else has changed.
  Instant due() const { return due_; }

  // False if there is no room or no time, or if it is just being released.
  bool add(const Record& record, Arrival arrival, Instant now) {
    const Instant deadline = now + allowed(record);
    if (is_reviewing_ || deadline <= now) return false;
    if (!packets_ && !has_memory_to_spare(most_bytes_)) return false;
    if (!packets_) packets_.emplace(most_bytes_);
    due_ = std::min(due_, deadline);
    return packets_->add(record, arrival, deadline);
  }

  // Calls release(record, arrival), in order of arrival, unless there is time left and must_wait(record).
  template <typename MustWait, typename Release>
  void review(Instant now, MustWait must_wait, Release release) {
    if (!packets_) return;
    is_reviewing_ = true;
    due_ = kNever;
    packets_->sift([&](Record& record, Arrival arrival, Instant deadline) {
      if (now < deadline && must_wait(record)) {
        due_ = std::min(due_, std::max(deadline, now + kBetweenDeadlines));
        return true;
      }
      record.header.add_wait(allowed(record) - (deadline - now));
      release(record, arrival);
      return false;
    });
    is_reviewing_ = false;
    if (packets_->empty()) packets_.reset();
  }

 private:
  static constexpr Duration kBetweenDeadlines = 20ms;  // Or each packet's would cost a pass over all.

  Duration allowed(const Record& record) const {
    return std::min(longest_, kLongestInAll - record.header.waited * RecordHeader::kWaitedUnit);
  }

  const std::size_t most_bytes_;
  const Duration longest_;
  std::optional<HeldPackets> packets_;
  Instant due_ = kNever;
  bool is_reviewing_ = false;
};

}  // namespace plantain
