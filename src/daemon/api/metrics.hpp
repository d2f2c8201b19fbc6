#pragma once

#include <string>

#include "daemon/api/pairs_view.hpp"
#include "daemon/status/snapshots.hpp"

namespace plantain {

// In Prometheus's text format, version 0.0.4.
std::string metrics_text(const HealthSnapshot& health, const ListedPairs& pairs);

}  // namespace plantain
