// Keeps what a neighbour's direction of a link used to carry. A neighbour that restarts has forgotten that,
// and could not tell that the link has shrunk (rule B6).
#pragma once

#include "core/balance/degradation_detector.hpp"
#include "core/wire/overrun_report.hpp"

namespace plantain {

class RateReminder {
 public:
  // After each reading, with what the neighbour floods of its direction.
  void note(const DeliveryLog& log, const Overrun& overrun, double former_rate) {
    rate_ = std::max(rate_, former_rate);
    if (log.covers(1) && log.received_rate(1) > rate_)
      rate_ = std::max(rate_, log.usual_received_rate(kReadingsToProve));
    const bool is_unaware =
        overrun.delivered > 0 && !overrun.has_shrunk && overrun.delivered < kShrunkShare * rate_;
    if (former_rate > 0 || is_unaware) {
      if (readings_left_ == 0 || told_ < kShrunkShare * rate_) told_ = rate_;
      readings_left_ = kReadingsToTell;
    } else if (readings_left_ > 0) {
      --readings_left_;
    }
  }

  // 0 while the neighbour has no use for it.
  double rate_to_tell() const { return readings_left_ > 0 ? told_ : 0; }

 private:
  // A link that is down has no readings, so the neighbour may stay away for any time.
  static constexpr int kReadingsToTell = 50;

  double rate_ = 0;
  double told_ = 0;
  int readings_left_ = 0;
};

}  // namespace plantain
