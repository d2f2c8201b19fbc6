#pragma once

#include <filesystem>
#include <span>
#include <string>
#include <vector>

#include "daemon/config/router_config.hpp"

namespace plantain {

struct ConfigFile {
  std::filesystem::path path;
  RouterConfig config;
};

// Where the neighbour on this port must send. Its address is a wildcard if the file does not say.
Endpoint own_endpoint(const RouterConfig& config, const PortSettings& port);

// What would keep these routers from working together, each as "file: cause". A port whose neighbour is
// not among them is not judged.
std::vector<std::string> find_disagreements(std::span<const ConfigFile> files);

// Parallel links whose datagrams would take one wire, so that paths over them only seem disjoint. Each as
// "file: cause". Links on loopback, and those that the lab emulates, have no wire.
std::vector<std::string> find_shared_wires(std::span<const ConfigFile> files);

// Link-local neighbours that the kernel will look for on whichever interface it likes. Each as "file: cause".
std::vector<std::string> find_unscoped_neighbors(std::span<const ConfigFile> files);

// Commands take a name before an id, so a router named "3" hides the one with id 3. Each as "file: cause".
// Where most names are numbers, as in many maps, a number is meant as a name and nothing is reported.
std::vector<std::string> find_hidden_ids(std::span<const ConfigFile> files);

// A warning, if other users can read the file that holds the router's keys.
std::optional<std::string> exposed_keys(const std::filesystem::path& file, const RouterConfig& config);

}  // namespace plantain
