#include "daemon/status/class_status.hpp"

namespace plantain {

std::string_view explain(ClassStatus status) {
  constexpr std::array<std::string_view, kClassStatusWords.size()> kReasons{
      "it has the path that it asks for",
      "its path is still being searched for, or waits for a change to settle",
      "every way crosses a link that it should avoid",
      "there is a better way, but none was found that legacy routers would carry",
      "a link has not told its delay, which takes a few seconds",
      "this is a legacy router, which stamps nothing"};
  return kReasons.at(raw(status));
}

ClassEgresses egresses_by_status(const ClassSettings& settings, const ForwardingTable& table) {
  const RoutedClass* routed = table.paths ? routed_class(*table.paths, settings.dscps.front()) : nullptr;
  const auto status_to = [&](RouterId egress) {
    if (table.mode == Mode::kLegacy) return ClassStatus::kLegacyIngress;
    if (routed == nullptr) return ClassStatus::kHonoured;
    const ClassRoute* route = routed->route_to(egress);
    return route != nullptr ? route->status : ClassStatus::kUndecided;
  };
  ClassEgresses egresses;
  for (std::size_t id = 0; id < table.routes->size(); ++id) {
    const auto egress = static_cast<RouterId>(id);
    if (reaches(*table.routes, egress)) egresses.at(raw(status_to(egress))).push_back(egress);
  }
  return egresses;
}

}  // namespace plantain
