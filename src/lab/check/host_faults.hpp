// Works out from the labs' own pulses when hosts lost power, came back, froze or were cut off from each
// other. The routers have no say in it.
#pragma once

#include <span>

#include "lab/check/run.hpp"

namespace plantain {

// Adds them to the run's outside events and findings. `host_of` is by router.
void find_host_faults(Run& run, std::span<const std::size_t> host_of);

}  // namespace plantain
