#pragma once

#include "daemon/config/lab_config.hpp"
#include "daemon/router/wiring.hpp"

namespace plantain {

// Emulated links, traces, a wrong clock and stock routing, as far as `lab` asks for each.
Wiring wire_to_lab(RouterId router, const LabConfig& lab);

}  // namespace plantain
