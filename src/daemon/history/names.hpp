// Routers and links as their operator calls them. What it returns is safe for a terminal or a log.
#pragma once

#include <functional>
#include <span>

#include "core/forward/traffic_notes.hpp"

namespace plantain {

struct Names {
  // "hull", or "router 7" while its name is unknown.
  std::string router(RouterId id) const;
  // "hull, york and 30 more"
  std::string routers(std::span<const RouterId> named, std::size_t count) const;
  // Either end's, and not yet safe to print.
  std::string description(Address near, Address far) const;
  // "hull:2 - york:1 (Fibre 12)", or with `joint` as an arrow for one direction.
  std::string link(Address near, Address far, std::string_view joint = "-") const;
  // "udp 10.1.0.5:4000 -> 10.3.0.9:53 for york by port 2"
  std::string packet(const LossSample& sample) const;

  // Both give the operator's text as it is, or none.
  std::function<std::string(RouterId)> name_of;
  std::function<std::string(Address)> description_of;
};

}  // namespace plantain
