#include "lab/traffic/traffic_clock.hpp"

#include <algorithm>
#include <map>
#include <optional>

namespace plantain {

TrafficClock::TrafficClock(std::span<const Rest> rests, std::span<const Event> events) {
  struct Change {
    std::optional<double> overload;
    std::optional<bool> is_resting;
  };
  std::map<Duration, Change> changes;
  for (const Event& event : events) {
    if (event.kind == EventKind::kOverload) changes[event.at].overload = event.factor;
  }
  for (const Rest& rest : rests) {
    changes[rest.from].is_resting = true;
    changes[rest.to].is_resting = false;
  }

  double overload = 1;
  bool is_resting = false;
  for (const auto& [at, change] : changes) {
    overload = change.overload.value_or(overload);
    is_resting = change.is_resting.value_or(is_resting);
    const double start = to_seconds(at);
    paces_.push_back({start, reading_at(start), is_resting ? 0 : overload});
  }
}

double TrafficClock::reading_at(double time) const {
  const Pace& pace = last_pace_up_to(&Pace::start, time);
  return pace.reading + (time - pace.start) * pace.factor;
}

// The pace that ends a rest has the rest's reading, so the one found never has a factor of 0.
double TrafficClock::time_of(double reading) const {
  const Pace& pace = last_pace_up_to(&Pace::reading, reading);
  return pace.start + (reading - pace.reading) / pace.factor;
}

const TrafficClock::Pace& TrafficClock::last_pace_up_to(double Pace::*field, double value) const {
  const auto is_reached = [&](const Pace& pace) { return pace.*field <= value; };
  return *(std::partition_point(paces_.begin() + 1, paces_.end(), is_reached) - 1);
}

}  // namespace plantain
