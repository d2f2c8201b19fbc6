// Counts the healthy links that routers withdrew, costed out or made dearer.
#pragma once

#include "lab/check/advertised.hpp"

namespace plantain {

void count_false_alarms(const Evidence& evidence, const Advertised& advertised, Report& report);

}  // namespace plantain
