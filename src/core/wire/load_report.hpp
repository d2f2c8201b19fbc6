// What a router floods about its links' rates, loads and prices. It has a part of the router's advertisements
// to itself, so it changes no link and no route.
#pragma once

#include <algorithm>
#include <vector>

#include "core/wire/advert.hpp"

namespace plantain {

// One direction of a link that has a known rate or a price, or is long and in use.
struct LinkPrice {
  static constexpr double kStepsPerUnit = 64;
  // A load is flooded again once it is wrong by this part of the room that is really left.
  static constexpr double kCoarseness = 1.0 / 3;

  PortNumber port{};
  std::uint8_t fullness_percent = 0;  // What it is offered, so it may pass 100.
  std::uint16_t steps = 0;
  float rate = 0;        // In bytes a second. 0 if unknown.
  bool is_full = false;  // It drops or marks packets, as it does under TCP.
  // Only for a long link.
  std::uint16_t round_trip_ms = 0;
  std::uint8_t traffic_bits = 0;  // It has carried about 2 to this power of bytes a second.
  // A bit for each TrafficClass that a full link has no room for.
  std::uint8_t refused_classes = 0;

  // One unit asks sources to keep 1/e of the flows that they can move on the link.
  double price() const { return steps / kStepsPerUnit; }
  // In bytes a second.
  double load() const { return rate * fullness_percent / 100.0; }
  double sure_room() const { return is_full ? 0 : std::max(rate - load(), 0.0) / (1 + kCoarseness); }
  bool operator==(const LinkPrice&) const = default;
};

using LoadReport = std::vector<LinkPrice>;

// The content of kLoadPart. Rates are rounded by up to 0.1%. Where not all fit, those of the emptiest links
// are left out.
AdvertContent encode_load_report(const LoadReport& report);
// In order of port.
LoadReport decode_load_report(const AdvertContent& content);

}  // namespace plantain
