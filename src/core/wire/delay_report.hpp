// What a router floods about its links' round trips, and whether it wants to hear others' (rule C5). It
// travels in the load part, so it changes no link and no default route.
#pragma once

#include <vector>

#include "common/base/time.hpp"
#include "core/wire/advert.hpp"

namespace plantain {

// A round trip.
using DelayUnits = std::uint16_t;
inline constexpr Duration kDelayUnit = 100us;
inline constexpr DelayUnits kNoDelayTold = 0;
inline constexpr DelayUnits kLongestDelay = UINT16_MAX;

struct LinkDelay {
  PortNumber port{};
  DelayUnits units = kNoDelayTold;

  bool operator==(const LinkDelay&) const = default;
};

struct DelayReport {
  bool asks = false;
  std::vector<LinkDelay> links;

  bool operator==(const DelayReport&) const = default;
};

// With as many of its links as `content` has room for. An empty report adds nothing.
void add_delay_report(AdvertContent& content, const DelayReport& report);
DelayReport decode_delay_report(const AdvertContent& content);

}  // namespace plantain
