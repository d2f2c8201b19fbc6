// When a link that has shrunk may send its next padding (rule B6).
#pragma once

#include <algorithm>

#include "core/link/link_constants.hpp"

namespace plantain {

class PaddingClock {
 public:
  // Padding is made for so long at a time.
  static constexpr Duration kBatch = 10ms;

  Instant due() const { return due_; }
  // After a rest it rises slowly, so that it overfills the way only a little before that shows.
  void note_sent(std::size_t bytes, double full_rate, double most_rate, Instant now) {
    const double share = std::clamp((now - resumes_) / kRise, kFirstShare, 1.0);
    due_ = std::max(due_, now - kBatch) +
           time_to_send(static_cast<double>(bytes), std::min(share * full_rate, most_rate));
  }

  void rest(Instant now) { due_ = resumes_ = now + kRest; }
  bool rests(Instant now) const { return now < resumes_; }

 private:
  // Long enough for other links to catch up, and for this one's trial to lapse.
  static constexpr Duration kRest = 1500ms;
  static constexpr std::chrono::duration<double> kRise = 2s;
  static constexpr double kFirstShare = 0.05;

  Instant due_{};
  Instant resumes_{-1h};
};

}  // namespace plantain
