// In a large network, all routers that are due within one tick take their turns at its end, side by side.
// Each runs in a lane, which gives it draws of its own and holds back whatever it does to the others. The
// lanes are then emptied in order, so a run does not depend on how many cores it has.
#pragma once

#include <functional>
#include <utility>
#include <vector>

#include "lab/emulation/random.hpp"
#include "lab/sim/socket.hpp"

namespace plantain::sim {

struct Lane {
  // That of the turn which this thread is taking. Null while turns are taken one by one.
  static inline thread_local Lane* current = nullptr;

  Random random;
  std::vector<Datagram> batch;
  std::vector<std::function<void()>> effects;
};

// For whatever a router does to something that others use too.
template <typename Effect>
void in_order(Effect effect) {
  Lane::current != nullptr ? Lane::current->effects.push_back(std::move(effect)) : effect();
}

}  // namespace plantain::sim
