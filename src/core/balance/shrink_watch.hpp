// Tells a link that has shrunk from one that is only busy (rule B6). It has shrunk if it keeps dropping at
// clearly less than its stated rate, or than it has carried before. See journal/shrunken-links.md.
#pragma once

#include <absl/functional/function_ref.h>

#include <vector>

#include "core/balance/link_reading.hpp"
#include "core/balance/ways_round.hpp"

namespace plantain {

class ShrinkWatch {
 public:
  // Call it about every 100 ms while the link answers.
  void note(const LinkReading& reading, bool is_price_unanswered, absl::FunctionRef<WayRound()> way_round,
            Instant now);
  // What gathers in a silence says nothing of the rate.
  void note_silence() { samples_.clear(); }

  bool has_shrunk() const { return mended_rate_ > 0; }
  // In bytes a second. A link that is costed out carries nothing else that could show its mend.
  double padding() const;

 private:
  struct Sample {
    Instant at;
    double offered_bytes;
    double refused_bytes;
    double delivered_bytes;
    bool has_queue;
    bool has_class_queue;
  };

  // Over so many intervals, of which the last ended `ago` intervals ago.
  double rate_of(double Sample::*bytes, std::size_t intervals, std::size_t ago = 0) const;
  double rate_delivered_in(std::size_t intervals, std::size_t of_last) const;
  bool carries_less_than(double rate) const;
  bool drops_behind(bool Sample::*queue) const;
  bool was_overrun() const;
  bool is_relieved() const;
  void cost_out(double expected_rate, Duration least_time, Instant now);
  void review(WayRound way_round, Instant now);

  std::vector<Sample> samples_;
  double stated_rate_ = 0;
  double proven_rate_ = 0;
  Instant short_since_ = kNever;

  double mended_rate_ = 0;  // What it must carry to return.
  Instant costed_out_{};
  Instant last_way_round_{};
  bool had_room_ = false;  // The way round did, for this link's traffic.
  Duration least_time_out_{};
  Instant returned_ = Instant::min();
  Duration time_needed_{};  // It stays in use for so long after the network could not do without it.
  Instant needed_until_ = Instant::min();
};

}  // namespace plantain
