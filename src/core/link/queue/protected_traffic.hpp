// Which kinds of traffic are too small a part of an overload to be its cause (rules L9 and P7). Loss that a
// flood shrugs off would stop them altogether.
#pragma once

#include <netinet/in.h>

#include <algorithm>
#include <array>

#include "core/wire/ip_version.hpp"
#include "core/wire/traffic_class.hpp"

namespace plantain {

class ProtectedTraffic {
 public:
  enum Kind : std::uint8_t { kVoice, kTcp, kOther, kKinds };

  // Takes any bytes.
  static Kind kind_of(ByteView packet, std::uint8_t tos) {
    if (class_of(tos) == TrafficClass::kExpedited) return kVoice;
    return packet.size() >= kIpv4HeaderSize && first_protocol(packet) == IPPROTO_TCP ? kTcp : kOther;
  }

  bool include(Kind kind) const { return owed_[kind] > 0; }
  void note_passed(Kind kind, std::size_t bytes) {
    owed_[kind] -= static_cast<double>(bytes);
    for (double& owed : owed_)
      owed = std::clamp(owed + kShare * static_cast<double>(bytes), -kLargestDebt, kLargestBurst);
  }

 private:
  static constexpr double kShare = 0.25;
  static_assert(kShare * int{kKinds} < 1, "Or all could be spared for ever");
  static constexpr double kLargestBurst = 512 << 10;
  static constexpr double kLargestDebt = 64 << 10;

  std::array<double, kKinds> owed_{};
};

}  // namespace plantain
