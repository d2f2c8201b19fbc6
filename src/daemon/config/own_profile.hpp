#pragma once

#include "core/wire/router_profile.hpp"
#include "daemon/config/router_config.hpp"

namespace plantain {

// The digest is flooded, so it depends on no secret.
RouterProfile own_profile(const RouterConfig& config);

}  // namespace plantain
