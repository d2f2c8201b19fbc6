#pragma once

#include "daemon/config/router_config.hpp"

namespace plantain {

// Only the key file, state folder and socket of a configuration, whatever is wrong with its other lines.
// Each is empty unless a sound line gives it.
RouterConfig places_in(const std::filesystem::path& file);

}  // namespace plantain
