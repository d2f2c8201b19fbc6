// Finds out whether a link has room for some rate, without risking a packet on it (rule B6). The control
// plane orders a probe, and one worker plays it: trains of full-size polls, which the neighbour counts and
// nobody repairs. A train follows only a shorter one that passed, so a link without room is disturbed for
// moments.
#pragma once

#include <optional>
#include <utility>

#include "core/link/base/link_terms.hpp"
#include "core/wire/link_report.hpp"

namespace plantain {

class RateProbe {
 public:
  enum class Outcome : std::uint8_t { kOpen, kPassed, kFailed };
  // What trains cost other links on the same uplink must be too rare to get those graded (rule L5).
  static constexpr Duration kRest = 1200ms;

  // A rate of 0 ends it. Another rate applies from the next train.
  void order(const ProbeOrder& order) {
    if (std::exchange(order_, order).is_comparison == order.is_comparison && is_ordered()) return;
    train_.reset();
    length_ = reordering_ = {};
  }
  // For another class, whose polls are counted apart.
  void start_afresh() {
    order(std::exchange(*this, {}).order_);
    missing_.reset();
  }
  bool is_ordered() const { return order_.rate > 0; }
  double rate() const { return order_.rate; }
  bool is_comparison() const { return order_.is_comparison; }

  Instant due() const { return is_sending() && is_ordered() ? due_ : kNever; }
  void note_sent(const Poll& poll, std::size_t bytes, Instant now);
  // Takes every answer in the probe's class. It passes with the longest train, and fails with any.
  Outcome note_answer(const PollAnswer& answer, Instant now);

 private:
  struct Train {
    double rate;
    std::uint32_t first_poll;
    std::optional<std::uint32_t> missing_before;
    std::uint32_t last_poll = 0;
    Duration sent{};
    Duration least_delay = Duration::max();
    Instant behind_since = kNever;  // By when its polls were sent.
  };

  bool is_sending() const { return !train_ || train_->sent < length_; }

  ProbeOrder order_;
  Duration length_{};      // Of the present or next train. 0 before the first.
  Duration gap_{};         // Between the polls of the last.
  Duration reordering_{};  // By which polls have been overtaken since the order.
  bool is_second_try_ = false;
  Instant due_{};
  std::optional<Train> train_;
  std::optional<std::uint32_t> missing_ = 0;  // Of all polls so far.
};

}  // namespace plantain
