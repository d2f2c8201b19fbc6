// Which links a reload would take down, as far as one router can tell.
#pragma once

#include "core/linkstate/port_report.hpp"
#include "daemon/config/router_config.hpp"

namespace plantain {

struct LinkThreat {
  bool is_certain = false;  // Otherwise it depends on the neighbour's configuration.
  std::string reason;
};

// For a port that has a session. Null if the link stays up.
std::optional<LinkThreat> threat_to_link(const PortReport& link, const RouterConfig& running,
                                         const RouterConfig& edited);

}  // namespace plantain
