// Shows every packet of a run to the judges, with source routers shared out among threads.
#pragma once

#include "lab/check/advertised.hpp"

namespace plantain {

// Report::events and Report::windows must already have their entries.
void judge_packets(const Evidence& evidence, const Advertised& advertised, Report& report);

}  // namespace plantain
