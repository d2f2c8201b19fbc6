// Counts the refused datagrams of a stream that its sender may have repaired for no reason (rule L5). It
// repairs only what a report has shown to be missing, so any other duplicate is the underlay's or a
// stranger's.
#pragma once

#include <vector>

#include "core/wire/link_report.hpp"

namespace plantain {

class NeedlessRepairs {
 public:
  // These have been overtaken, by data or by a poll.
  void note_missing(CounterRange counters);
  void note_refused(std::uint64_t counter);
  // About once a second.
  void forget_old();

  std::uint32_t count() const { return count_; }

 private:
  struct Missed : CounterRange {
    std::uint32_t refused = 0;
    std::uint32_t age = 0;
  };

  std::vector<Missed> missed_;  // In order.
  std::uint32_t count_ = 0;
};

}  // namespace plantain
