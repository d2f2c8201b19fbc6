// Without spare sources a tunnel may take just one of several equal links, where the IGP would use them all.
// When such a tunnel is full and balancing has found nothing else, the IGP can do no worse (rule I13).
#pragma once

#include "common/base/decaying_penalty.hpp"
#include "core/igp/tunnel_ports.hpp"

namespace plantain {

class NarrowTunnels {
 public:
  // A port counts as full for 2 s after a drop, and balancing has answered by then.
  static constexpr Duration kPatience = 2500ms;
  static constexpr Duration kFirstHold = 5min;
  static constexpr Duration kLongestHold = 1h;

  // A few times a second. Returns the ports whose traffic is to be left to the IGP.
  std::set<PortNumber> review(std::span<const TunnelPort> ports,
                              const std::set<PortNumber>& with_spare_sources,
                              const std::set<PortNumber>& full, Instant now);

 private:
  struct Entry {
    Instant full_since = kNever;
    Instant held_until{};
    DecayingPenalty holds{4 * kLongestHold};
  };

  std::map<PortNumber, Entry> entries_;
};

}  // namespace plantain
