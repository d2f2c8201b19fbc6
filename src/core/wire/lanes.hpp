// Which lanes a link uses (rule L15). Linux hands a lane's datagrams to the worker whose number it equals,
// modulo the number of workers, so a link needs as many lanes as its larger end has workers.
#pragma once

#include <algorithm>

#include "core/wire/datagram.hpp"

namespace plantain {

// Consecutive ones, which both ends send on. If there are none, each worker has one of its own.
struct AgreedLanes {
  std::uint8_t first = 0;
  std::uint8_t count = 0;
};

// From what the two hellos state. An end that states no workers sends on its own lanes.
inline AgreedLanes agree_lanes(RouterId a, unsigned a_workers, RouterId b, unsigned b_workers) {
  if (a_workers == 0 || b_workers == 0 || a_workers == b_workers) return {};
  const unsigned count = std::min(std::max(a_workers, b_workers), kLanes);
  // Where the lanes do not divide evenly, a hub's neighbours favour different workers.
  return {std::uint8_t((raw(a) + raw(b)) % (kLanes - count + 1)), std::uint8_t(count)};
}

}  // namespace plantain
