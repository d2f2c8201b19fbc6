// The ports that led to routers which have left the map, so that their settings return with those routers.
#pragma once

#include <set>

#include "daemon/config/router_config.hpp"
#include "tools/provision/numbering.hpp"

namespace plantain {

// Adds those whose numbers `config` lacks. They have no keys. Throws InputError.
void recall_removed_ports(const std::filesystem::path& folder, RouterConfig& config);

// Stores the ports of `before` that lead to the `departed`, and forgets those that it has back.
void keep_removed_ports(const std::filesystem::path& folder, const RouterConfig& before,
                        const std::set<RouterId>& departed, const Numbering& numbering);

}  // namespace plantain
