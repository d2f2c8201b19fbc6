#pragma once

#include "daemon/config/router_config.hpp"

namespace plantain {

// Throws InputError naming a setting in which the two differ and which only a restart can change.
void require_reloadable(const RouterConfig& loaded, const RouterConfig& edited);

// A cost or a drain that an operator set by command outlasts a reload, unless the file's own value for it
// was edited too. A port is known by its number alone, as it is in the state folder.
void keep_operator_changes(const RouterSettings& loaded, const RouterSettings& running,
                           RouterSettings& edited);

}  // namespace plantain
