// The answers to `show status`, `show neighbors`, `show demands` and `show counters`.
#pragma once

#include <nlohmann/json_fwd.hpp>

#include "daemon/status/directory.hpp"
#include "daemon/status/snapshots.hpp"

namespace plantain {

nlohmann::json status_view(const HealthSnapshot& health);
nlohmann::json neighbors_view(const HealthSnapshot& health, const Directory& directory);
nlohmann::json demands_view(const HealthSnapshot& health, const Directory& directory);
nlohmann::json counters_view(const HealthSnapshot& health);

}  // namespace plantain
