// What the routers' files say before a run edits them.
#pragma once

#include <algorithm>
#include <map>

#include "daemon/config/router_config.hpp"

namespace plantain {

// Only routers that have a file.
using PresentFiles = std::map<RouterId, const RouterConfig*>;

inline const PortSettings* find_port(const RouterConfig& config, PortNumber number) {
  const std::vector<PortSettings>& ports = config.router.ports;
  const auto found = std::ranges::find(ports, number, &PortSettings::number);
  return found == ports.end() ? nullptr : &*found;
}

inline bool has_port_without_keys(const RouterConfig& config) {
  return config.igp || std::ranges::any_of(config.router.ports,
                                           [](const PortSettings& port) { return port.key_ids.empty(); });
}

inline bool names_key(const RouterSettings& router, KeyId id) {
  return std::ranges::any_of(
      router.ports, [id](const PortSettings& port) { return std::ranges::count(port.key_ids, id) > 0; });
}

inline bool names_no_keys(const RouterConfig* config) {
  return std::ranges::all_of(config->router.ports,
                             [](const PortSettings& port) { return port.key_ids.empty(); });
}

inline const PortSettings* find_port(const PresentFiles& files, Address port) {
  const auto file = files.find(port.router);
  return file == files.end() ? nullptr : find_port(*file->second, port.port);
}

}  // namespace plantain
