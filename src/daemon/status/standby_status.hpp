// What this router's standby links are doing, for commands, metrics and the log.
#pragma once

#include <array>
#include <map>
#include <string_view>

#include "common/base/ids.hpp"
#include "common/base/time.hpp"

namespace plantain {

class ControlPlane;
class DataPlane;

enum class StandbyState : std::uint8_t { kIdle, kInUse };
inline constexpr std::array<std::string_view, 2> kStandbyWords{"idle", "in_use"};

struct StandbyStatus {
  std::map<PortNumber, StandbyState> ports;  // Those that either end has put on standby.
};

// Any router's class may take a link that no default route does, so it also goes by the packets that cross.
class StandbyMonitor {
 public:
  explicit StandbyMonitor(const DataPlane& data) : data_(data) {}

  // Call it at every turn.
  void look(const ControlPlane& plane, Instant now);
  StandbyStatus status(const ControlPlane& plane) const;

 private:
  struct Traffic {
    std::uint64_t packets = 0;
    Instant counts_until{};
  };

  const DataPlane& data_;
  Instant next_look_{};
  std::map<PortNumber, Traffic> traffic_;
};

}  // namespace plantain
