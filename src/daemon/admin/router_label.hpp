// How a router is named to an operator, on both sides of its control socket.
#pragma once

#include <nlohmann/json_fwd.hpp>
#include <string>

namespace plantain {

// From {"id", "name"}: the name, or the id while that is unknown, or "?" for null. Safe for a terminal.
std::string router_name(const nlohmann::json& label);

}  // namespace plantain
