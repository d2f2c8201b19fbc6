// Shows every packet of a run to the judges, with source routers shared out among threads.
#pragma once

#include "lab/check/evidence.hpp"

namespace plantain {

// Report::events and Report::windows must already have their entries.
void judge_packets(const Evidence& evidence, Report& report);

}  // namespace plantain
