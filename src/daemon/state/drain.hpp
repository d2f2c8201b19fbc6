// What an operator can drain.
#pragma once

#include <cstdint>
#include <string>

#include "core/linkstate/settings.hpp"

namespace plantain {

// Between the two lie the ports, by their numbers.
enum class Drain : std::uint16_t { kRouter = 0, kPrefixes = kPortSlots };

inline Drain drain_of(PortNumber port) { return Drain{raw(port)}; }

inline std::string to_string(Drain drain) {
  if (drain == Drain::kPrefixes) return "prefixes";
  return drain == Drain::kRouter ? "router" : "port " + std::to_string(raw(drain));
}

// Null if there is no such port.
inline bool* drain_flag(RouterSettings& settings, Drain drain) {
  if (drain == Drain::kRouter) return &settings.drained;
  if (drain == Drain::kPrefixes) return &settings.prefixes_drained;
  for (PortSettings& port : settings.ports) {
    if (drain_of(port.number) == drain) return &port.drained;
  }
  return nullptr;
}

}  // namespace plantain
