// The ports whose links have left the map, so that their settings return with them.
#pragma once

#include "daemon/config/router_config.hpp"

namespace plantain {

// The least configuration of this router, in which each of its ports can keep its address.
RouterConfig portless(const RouterConfig& config);
// With its interface. A port of the other IP version is left out.
void copy_port(const RouterConfig& from, PortSettings port, RouterConfig& to);

// Adds those whose numbers `config` lacks. Their `key_ids` name keys that are gone. Throws InputError.
void recall_removed_ports(const std::filesystem::path& folder, RouterConfig& config);

// Stores the ports of `before` that `after` lacks, and forgets those that it has back.
void keep_removed_ports(const std::filesystem::path& folder, const RouterConfig& before,
                        const RouterConfig& after);

}  // namespace plantain
