// A legacy router, and any router with a downgraded packet, may send only along a default route, present or
// previous. Traces cannot show that, since they do not say which routes a router had installed.
#pragma once

#include <vector>

#include "core/forward/forwarder.hpp"

namespace plantain::sim {

// For one life of one router. It keeps its own history, and does not believe DefaultRoute::previous_port.
class RouteWatch {
 public:
  void note_installed(const ForwardingTable& table);
  bool allows(const PacketEvent& event) const;

 private:
  struct Route {
    PortNumber present{};
    PortNumber previous{};
  };

  bool leads_to(RouterId router, PortNumber port) const;

  RouterId self_{};
  Mode mode_ = Mode::kLegacy;
  std::vector<Route> routes_;  // By router id.
};

}  // namespace plantain::sim
