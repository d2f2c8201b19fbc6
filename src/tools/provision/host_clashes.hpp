// Sockets, paths and devices that only one setting on a host can have.
#pragma once

#include "daemon/config/network_check.hpp"

namespace plantain {

// Each as "file: cause". Routers are on one host if they listen on one address, or both use loopback.
std::vector<std::string> find_host_clashes(std::span<const ConfigFile> files);

}  // namespace plantain
