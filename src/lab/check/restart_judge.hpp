// The restart promise: a restarted router sends a neighbour nothing older than the neighbour held when
// their link came up, and its own newest advertisement is in force 2 s after they can reach each other.
#pragma once

#include "lab/check/evidence.hpp"

namespace plantain {

PromiseResult judge_restarts(const Evidence& evidence);

}  // namespace plantain
