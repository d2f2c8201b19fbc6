// Edits the text of a router's configuration, for the settings that a topology or an inventory decides.
#pragma once

#include <string>
#include <vector>

#include "daemon/config/router_config.hpp"

namespace plantain {

struct ConfigUpdate {
  std::string text;
  std::vector<std::string> changes;  // Such as "port 2: cost 10 -> 15". One for every setting that differs.
};

// `text` must load as `before`.
ConfigUpdate update_config(std::string text, const std::filesystem::path& file, const RouterConfig& before,
                           const RouterConfig& wanted);

}  // namespace plantain
