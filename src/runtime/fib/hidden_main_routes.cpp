#include "runtime/fib/hidden_main_routes.hpp"

#include "runtime/base/kernel_settings.hpp"

namespace plantain {

HiddenMainRoutes::HiddenMainRoutes(RouterId router, int device, TableExits& main)
    : device_(device), main_(main), copies_(hidden_main_table_of(router)) {}

void HiddenMainRoutes::follow(std::span<const ExitEditor::Change> changes) {
  for (const auto& [prefix, exits] : changes) {
    place(prefix);
    for (auto match = main_.exits().find(prefix.address, prefix.length); match.exits != nullptr;
         match = main_.exits().find(prefix.address, match.length))
      place({prefix.address.masked(match.length), match.length});
  }
}

// Packets that the main table throws come here too, and must be thrown again.
void HiddenMainRoutes::place(const IpPrefix& prefix) {
  std::optional<WrittenRoute> route = main_.own_route_for(prefix);
  if (route && !route->is_throw && !main_.copy().has_user_within(device_, prefix)) route.reset();
  copies_.set(prefix, std::move(route));
}

}  // namespace plantain
