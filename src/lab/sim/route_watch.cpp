#include "lab/sim/route_watch.hpp"

#include <utility>

namespace plantain::sim {

void RouteWatch::note_installed(const ForwardingTable& table) {
  self_ = table.self;
  mode_ = table.mode;
  const RouteTable& routes = *table.routes;
  routes_.resize(std::max(routes_.size(), routes.size()));
  for (std::size_t id = 0; id < routes_.size(); ++id) {
    const PortNumber port = id < routes.size() ? routes[id].port : PortNumber::kNone;
    if (port != routes_[id].present) routes_[id].previous = std::exchange(routes_[id].present, port);
  }
}

bool RouteWatch::leads_to(RouterId router, PortNumber port) const {
  if (raw(router) >= routes_.size()) return false;
  return port == routes_[raw(router)].present || port == routes_[raw(router)].previous;
}

bool RouteWatch::allows(const PacketEvent& event) const {
  if (event.out_port == PortNumber::kNone || leads_to(event.egress, event.out_port)) return true;
  if (mode_ == Mode::kMultipath) return event.mark_out == Downgrade::kNone;
  // It is addressed to the link that ends its legacy stretch.
  return event.to.router == self_ ? event.out_port == event.to.port
                                  : leads_to(event.to.router, event.out_port);
}

}  // namespace plantain::sim
