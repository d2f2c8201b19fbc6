// Events at which nothing happens. They are blamed as a cut is, so what they seem to cost is the run's noise.
#pragma once

#include "lab/check/report.hpp"
#include "lab/check/timeline.hpp"

namespace plantain {

// Each link has one every 2 s, the longest that an event is blamed for, unless a real event is near.
class Shams {
 public:
  Shams(const Timeline& timeline, Duration duration) : timeline_(timeline), duration_(duration) {}

  // The one of the 2 s up to `time`.
  std::optional<Sham> before(LinkIndex link, Duration time) const;

 private:
  const Timeline& timeline_;
  Duration duration_;
};

}  // namespace plantain
