// The clock by which a stream sends evenly. It runs fast in an overload, and stands still in a rest.
#pragma once

#include <span>
#include <vector>

#include "lab/scenario/scenario.hpp"

namespace plantain {

// Times and readings are in seconds from time 0.
class TrafficClock {
 public:
  // Of the events, only overloads matter.
  explicit TrafficClock(std::span<const Rest> rests, std::span<const Event> events = {});

  double reading_at(double time) const;
  // For a reading at which the clock stands still, when it goes on.
  double time_of(double reading) const;

 private:
  // From `start` on, the clock reads `reading` and runs at `factor`.
  struct Pace {
    double start;
    double reading;
    double factor;
  };

  const Pace& last_pace_up_to(double Pace::*field, double value) const;

  std::vector<Pace> paces_{{0, 0, 1}};
};

}  // namespace plantain
