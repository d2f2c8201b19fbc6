// What the control plane tells the workers of each port.
#pragma once

#include <array>
#include <limits>
#include <vector>

#include "core/wire/link_session.hpp"

namespace plantain {

// In bytes a second, as all rates of a link.
inline constexpr double kUnpaced = std::numeric_limits<double>::infinity();

struct SilenceLimits {
  Duration suspect = 20ms;  // The least silence after which a link is costed out.
  Duration dead = 800ms;    // The silence after which it is withdrawn.
  Duration lateness{};      // Of both ends' workers, as stated. Every answer is due so much later.
};

// To find out whether a link has room (rule B6).
struct ProbeOrder {
  double rate = 0;        // In bytes a second, on top of its traffic. 0: no probe.
  double known_rate = 0;  // What the link delivered when it was last overrun.
  Duration length{};
  // It is sent in the class that the underlay limits apart, and on top of that class's pace.
  bool is_for_limited_class = false;
  bool is_comparison = false;  // The same rate, but in the default class.

  bool operator==(const ProbeOrder&) const = default;
};

struct LinkTerms {
  std::shared_ptr<const LinkSession> session;  // Data is accepted whenever there is one,
  bool can_send = false;                       // and sent only once the link is up.
  double capacity = kUnpaced;                  // In bytes a second.
  SilenceLimits silence;
  ProbeOrder probe;
  Duration neighbor_lateness{};  // As it has stated, for want of CPU.
};

using PortTable = std::vector<LinkTerms>;  // By port number, up to the highest in use.
// By port: the router that it can send to, or kNone.
using NextRouters = std::array<RouterId, kPortSlots>;

}  // namespace plantain
