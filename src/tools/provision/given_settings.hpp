// The settings that an inventory passes on to routers' files as they stand. Nothing here knows what they
// mean: the routers' own loader judges them, so an inventory takes each new setting as soon as a router does.
#pragma once

#include <functional>
#include <map>

#include "common/input/toml.hpp"
#include "daemon/config/router_config.hpp"
#include "tools/provision/config_update.hpp"

namespace plantain {

// By section, which is empty for the top of a file and within a port, and key.
using GivenValues = std::map<std::pair<std::string, std::string>, TomlValue>;

// Both leave out the keys that the inventory `handles` itself, and refuse those that the map decides.
GivenValues read_router_values(const TomlValue& table, const std::vector<std::string_view>& handles);
GivenValues read_port_values(const TomlValue& table, const std::vector<std::string_view>& handles = {});

// For one router.
struct GivenSettings {
  using Parse = std::function<RouterConfig(std::string_view text)>;

  // Throws InputError with the inventory's line.
  void apply(RouterConfig& config, const std::filesystem::path& file, const Parse& parse) const;
  // Writes into `update` those that make `wanted` differ from `before`, unless it has them already.
  void write(ConfigUpdate& update, const std::filesystem::path& file, const RouterConfig& before,
             const RouterConfig& wanted) const;

  GivenValues router;
  std::map<PortNumber, GivenValues> ports;  // None is empty.
};

}  // namespace plantain
