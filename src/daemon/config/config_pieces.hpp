#pragma once

#include <functional>

#include "daemon/config/router_config.hpp"

namespace plantain {

using TextSink = std::function<void(std::string_view)>;

// What config_text() gives, piece by piece, for a caller that may have no room for all of it.
void write_config(const RouterConfig& config, Secrets secrets, const TextSink& sink);

}  // namespace plantain
