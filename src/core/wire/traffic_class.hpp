// The classes in which packets cross a link. Each has its own queue, counters and outer DSCP, since an
// underlay may let one overtake another (RFC 2983, pipe model).
#pragma once

#include <array>
#include <cstdint>

#include "common/base/ids.hpp"

namespace plantain {

enum class TrafficClass : std::uint8_t { kDefault, kExpedited, kAssured, kLowerEffort };
inline constexpr std::size_t kTrafficClasses = 4;

// A TOS byte is a DSCP and two bits of ECN.
inline constexpr std::uint8_t kEcnBits = 3;
inline constexpr std::uint8_t kEct1 = 1;
inline constexpr std::uint8_t kEct0 = 2;
inline constexpr std::uint8_t kCongestionExperienced = 3;
inline constexpr std::uint8_t kControlTos = 48 << 2;  // CS6.

// Of the outer field's values, the two that an underlay may signal with (RFC 6040): CE and ECT(1).
constexpr bool is_ecn_signal(std::uint8_t tos) { return (tos & kEct1) != 0; }

inline TrafficClass class_of(std::uint8_t tos) {
  static constexpr auto kByDscp = [] {
    std::array<TrafficClass, 64> classes{};
    classes[1] = classes[8] = TrafficClass::kLowerEffort;                                   // LE, CS1.
    for (std::size_t dscp = 16; dscp < 40; ++dscp) classes[dscp] = TrafficClass::kAssured;  // CS2 to AF43.
    for (const std::size_t dscp : {40, 44, 46, 48, 56}) classes[dscp] = TrafficClass::kExpedited;
    return classes;
  }();
  return kByDscp[tos >> 2];
}

constexpr std::uint8_t outer_tos(TrafficClass traffic_class) {
  constexpr std::array<std::uint8_t, kTrafficClasses> kDscps{0, 46, 26, 1};  // Default, EF, AF31, LE.
  return kDscps[raw(traffic_class)] << 2;
}

}  // namespace plantain
