// Finds a class that gets no answer while the others do, as where the underlay drops one DSCP (rule L5).
#pragma once

#include <array>
#include <vector>

#include "common/base/time.hpp"
#include "core/wire/traffic_class.hpp"

namespace plantain {

class ClassLossDetector {
 public:
  void note_sent(TrafficClass traffic_class, Instant now);
  // What left in this class at `sent` has arrived. An overloaded end or link answers seldom, and gets longer.
  void note_answer(TrafficClass traffic_class, Instant sent, bool is_overloaded);

  bool is_any_shut_out() const;

 private:
  // A strike: another class has overtaken one more witness. A queue that all share gives none, and an outage
  // only one.
  struct Class {
    std::vector<Instant> witnesses;  // When some of what is unanswered was sent.
    Instant last_strike{};
    std::size_t strikes = 0;
    std::size_t sends_since_strike = 0;
  };

  std::array<Class, kTrafficClasses> classes_;
};

}  // namespace plantain
