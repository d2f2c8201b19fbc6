// Works out how far each host's time 0 is from the others', from packets that crossed between them.
#pragma once

#include "lab/check/journeys.hpp"

namespace plantain {

// By position in Run::hosts: how much that host's times read too high, against the median host.
std::vector<Duration> estimate_clock_errors(const Run& run, const TrafficModel& model,
                                            const PacketIndex& index, const JourneyStore& journeys);

}  // namespace plantain
