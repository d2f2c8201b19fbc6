// What this router's standby links are doing, for commands, metrics and the log.
#pragma once

#include <array>
#include <map>
#include <string_view>
#include <vector>

#include "common/base/ids.hpp"

namespace plantain {

class ControlPlane;

enum class StandbyState : std::uint8_t { kIdle, kInUse, kIgnored };
inline constexpr std::array<std::string_view, 3> kStandbyWords{"idle", "in_use", "ignored"};

struct StandbyStatus {
  static StandbyStatus of(const ControlPlane& plane);

  std::map<PortNumber, StandbyState> ports;  // Those that either end has put on standby.
  std::vector<RouterId> older_routers;       // The reason why some are ignored.
};

}  // namespace plantain
