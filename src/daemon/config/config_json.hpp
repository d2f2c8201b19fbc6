// A configuration as its settings' names and values. It is made from config_text(), so it needs no list of
// its own, and has each new setting as soon as that is saved.
#pragma once

#include <nlohmann/json_fwd.hpp>

#include "daemon/config/router_config.hpp"

namespace plantain {

nlohmann::json config_json(const RouterConfig& config, Secrets secrets);

// A list of {"setting", "from", "to"}, such as {"port 2: cost", 10, 20}. Null stands for a default, or for a
// port, key or prefix that is not there. It holds no secret.
nlohmann::json config_changes(const RouterConfig& before, const RouterConfig& after);

}  // namespace plantain
