// Whose turn it is on a paced link: start-time fair queueing between the classes, and the oldest first within
// one, whichever worker holds them (rule L7).
#pragma once

#include <algorithm>
#include <array>

#include "common/base/time.hpp"
#include "core/wire/traffic_class.hpp"

namespace plantain {

// Weights and not priorities, so that no customer's marking can starve the rest.
inline constexpr std::array<double, kTrafficClasses> kClassWeights{8, 128, 32, 1};

class ClassTurns {
 public:
  // The least goes first.
  double start_of(TrafficClass traffic_class) const {
    return std::max(served_[raw(traffic_class)], virtual_time_);
  }
  bool is_before(TrafficClass a, TrafficClass b) const {
    return start_of(a) < start_of(b) || (start_of(a) == start_of(b) && a == TrafficClass::kExpedited);
  }
  void note_served(TrafficClass traffic_class, std::size_t bytes) {
    const double start = start_of(traffic_class);
    served_[raw(traffic_class)] = start + static_cast<double>(bytes) / kClassWeights[raw(traffic_class)];
    // A class that goes out of turn takes nothing from one that was passed.
    double least_start = start;
    for (std::size_t other = 0; other < kTrafficClasses; ++other) {
      if (waits_elsewhere_since[other] != kNever)
        least_start = std::min(least_start, start_of(TrafficClass(other)));
    }
    virtual_time_ = std::max(least_start, start - kLongestLead);
  }

  // Whether another worker's queue comes before one of this class that has waited since then.
  bool is_others_turn(TrafficClass traffic_class, Instant since) const {
    for (std::size_t other = 0; other < kTrafficClasses; ++other) {
      if (waits_elsewhere_since[other] == kNever) continue;
      if (other == raw(traffic_class) ? waits_elsewhere_since[other] + kSameAge < since
                                      : is_before(TrafficClass(other), traffic_class)) {
        return true;
      }
    }
    return false;
  }
  bool do_others_wait() const { return std::ranges::min(waits_elsewhere_since) != kNever; }

  std::array<Instant, kTrafficClasses> waits_elsewhere_since{kNever, kNever, kNever, kNever};

 private:
  // What a class whose worker was late may make up for, in bytes over its weight.
  static constexpr double kLongestLead = 4096;
  // Workers need not take turns more finely than this.
  static constexpr Duration kSameAge = 2ms;

  std::array<double, kTrafficClasses> served_{};  // Bytes over its weight.
  double virtual_time_ = 0;
};

}  // namespace plantain
