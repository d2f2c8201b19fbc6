// Which keys a router gets that joins a network, or returns to it. They may have been rolled since they were
// generated, in another file too. A configuration has no keys if only its router has the key file.
#pragma once

#include <filesystem>
#include <span>

#include "daemon/config/router_config.hpp"

namespace plantain {

// Leaves `joining` as it is if its keys suit one of `deployed`. `source` holds its present keys, and is
// named in the InputError if a key file would have to give way to inline keys.
void share_keys(std::span<const RouterConfig* const> deployed, RouterConfig& joining,
                const std::filesystem::path& source);

}  // namespace plantain
