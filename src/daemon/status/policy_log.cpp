#include "daemon/status/policy_log.hpp"

#include <spdlog/spdlog.h>

#include "core/control/control_plane.hpp"
#include "core/wire/features.hpp"
#include "daemon/status/class_status.hpp"
#include "daemon/status/standby_status.hpp"

namespace plantain {
namespace {

// Longer than a change takes to settle.
constexpr Duration kLookInterval = 500ms;

std::string some_of(std::span<const RouterId> routers) {
  constexpr std::size_t kMostNamed = 5;
  std::vector<std::uint16_t> ids;
  for (const RouterId id : routers.first(std::min(routers.size(), kMostNamed))) ids.push_back(raw(id));
  return fmt::format(
      "router{} {}{}", routers.size() > 1 ? "s" : "", fmt::join(ids, ", "),
      routers.size() > ids.size() ? fmt::format(" and {} more", routers.size() - ids.size()) : "");
}

}  // namespace

void PolicyLog::add_standby_links(const StandbyStatus& status, Troubles& troubles) {
  for (const auto& [port, state] : status.ports) {
    if (state == StandbyState::kIdle) continue;
    troubles[fmt::format("port {}: no standby link is in use there now", raw(port))] =
        fmt::format("port {}: the standby link is in use, for want of another way", raw(port));
  }
}

void PolicyLog::add_old_routers(const ControlPlane& plane, Troubles& troubles) {
  const std::vector<RouterId> routers = plane.routers_without(kBaseFeatures);
  if (routers.empty()) return;
  troubles["no router is older than 0.10.0 now"] = fmt::format(
      "a release older than 0.10.0 is on {}, which this one does not support; upgrade or retire it",
      some_of(routers));
}

void PolicyLog::add_classes(const ControlPlane& plane, Troubles& troubles) {
  for (const ClassSettings& settings : plane.settings().classes) {
    const ClassEgresses egresses = egresses_by_status(settings, *plane.table());
    std::vector<std::string> causes;
    for (std::size_t status = 0; status < egresses.size(); ++status) {
      if (is_unmet(ClassStatus(status)) && !egresses[status].empty())
        causes.push_back(fmt::format("to {}: {}", some_of(egresses[status]), explain(ClassStatus(status))));
    }
    if (causes.empty()) continue;
    const std::string name = fmt::format("the class of DSCP {}", fmt::join(settings.dscps, ", "));
    troubles[name + " no longer falls short"] =
        fmt::format("{} cannot be honoured {}", name, fmt::join(causes, "; "));
  }
}

void PolicyLog::look(const ControlPlane& plane, const StandbyMonitor& standby, Instant now) {
  if (now < next_look_) return;
  next_look_ = now + kLookInterval;
  Troubles troubles;
  add_standby_links(standby.status(plane), troubles);
  add_old_routers(plane, troubles);
  add_classes(plane, troubles);
  for (const auto& [relief, warning] : troubles) {
    const auto seen = seen_.find(relief);
    if (seen != seen_.end() && seen->second == warning && std::exchange(told_[relief], warning) != warning)
      spdlog::warn("{}", warning);
  }
  std::erase_if(told_, [&](const auto& told) {
    const bool is_over = !troubles.contains(told.first) && !seen_.contains(told.first);
    if (is_over) spdlog::info("{}", told.first);
    return is_over;
  });
  seen_ = std::move(troubles);
}

}  // namespace plantain
