// Counts the healthy links that routers withdrew or costed out.
#pragma once

#include "lab/check/evidence.hpp"

namespace plantain {

void count_false_alarms(const Evidence& evidence, Report& report);

}  // namespace plantain
