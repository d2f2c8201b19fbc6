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

inline bool is_wildcard(const IpAddress& address) { return address == address.masked(0); }

// What would keep these routers from working together, each as "file: cause". A port whose neighbour is
// not among them is not judged.
std::vector<std::string> find_disagreements(std::span<const ConfigFile> files);

// Commands take a name before an id, so a router named "3" hides the one with id 3. Each as "file: cause".
// Where most names are numbers, as in many maps, a number is meant as a name and nothing is reported.
std::vector<std::string> find_hidden_ids(std::span<const ConfigFile> files);

// A warning, if other users can read the file that holds the router's keys.
std::optional<std::string> exposed_keys(const std::filesystem::path& file, const RouterConfig& config);

}  // namespace plantain
