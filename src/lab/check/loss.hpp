// When, where and why a packet was lost, as far as its journey tells.
#pragma once

#include "lab/check/evidence.hpp"

namespace plantain {

// Nothing says where an untraced packet was lost, so it may have been this much after it was sent.
inline constexpr Duration kUntracedFlight = 250ms;

inline constexpr std::string_view kLostOnHealthyLink = "healthy_link";

struct Loss {
  Duration at{};
  std::string_view cause;    // A router's drop reason, or where the packet was last seen.
  LinkIndex link = kNoLink;  // That it went into and never left.
};

Loss explain_loss(const Evidence& evidence, const Packet& packet);

}  // namespace plantain
