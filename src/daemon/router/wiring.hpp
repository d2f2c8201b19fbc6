// What a program may put between its router and the host. plantaind puts nothing there.
#pragma once

#include <functional>

#include "core/linkstate/events.hpp"
#include "daemon/ports/control_underlay.hpp"
#include "runtime/worker/data_plane.hpp"

namespace plantain {

struct Wiring {
  // May replace the real underlay with one that wraps it.
  std::function<void(std::unique_ptr<ControlUnderlay>&)> wrap_control;
  RewireWorker rewire_worker;
  std::function<void(const LinkStateEvent&)> on_event;  // On the control thread.
  std::function<void()> on_turn_end;                    // Likewise.
  std::chrono::seconds wall_clock_offset{};
  bool outlives_restarts = true;  // See Succession.
};

}  // namespace plantain
