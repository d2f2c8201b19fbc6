// Works out how far each host's time 0 is from the others', from packets that crossed between them.
#pragma once

#include "lab/check/journeys.hpp"

namespace plantain {

struct Clocks {
  // By position in Run::hosts: how much that host's times read too high, against the median host.
  std::vector<Duration> errors;
  std::size_t groups = 1;  // Of hosts whose clocks could be compared.
};

Clocks compare_clocks(const Run& run, const TrafficModel& model, const PacketIndex& index,
                      const JourneyStore& journeys);

}  // namespace plantain
