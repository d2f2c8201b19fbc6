// What the lab does to one direction of a link. The sender applies it, below the protocol.
#pragma once

#include <array>
#include <cstddef>
#include <cstdint>

#include "common/base/time.hpp"
#include "lab/emulation/random.hpp"

namespace plantain {

// A shorter delay is less than a timer's own error, so real routers send at once.
inline constexpr Duration kShortestTimedDelay = 50us;
// A reordered datagram is held this much longer than the others, at most.
inline constexpr Duration kReorderHold = 3ms;

struct Impairment {
  float loss = 0;  // Shares of datagrams, from 0 to 1.
  float duplicate = 0;
  float reorder = 0;
  std::uint32_t max_datagram = 0;  // Longer UDP payloads are dropped. 0: no limit.
  std::uint32_t burst = 1;         // Losses come this many in a row. `loss` stays their share.
  float rate_mbps = 0;             // Replaces the link's capacity. 0: it does not.
  bool data_only = false;          // All of it, and an extra delay, spares the other channels.

  bool operator==(const Impairment&) const = default;
};

struct LinkConditions {
  Duration delay{};
  Impairment impairment;
  bool cut = false;  // Drops everything, also what waits in the delay line. Set whenever carrier is not.
  bool carrier = true;
  Duration data_delay{};     // Added by an impairment that is `data_only`.
  double capacity_mbps = 0;  // 0: unlimited.
  Duration queue{};          // The backlog beyond which a limited link drops.

  bool is_impaired() const { return impairment != Impairment{}; }
  bool operator==(const LinkConditions&) const = default;
};

// How many copies of a datagram arrive, and when.
struct Fate {
  std::size_t copies = 0;
  std::array<Duration, 2> delays{};
};

}  // namespace plantain
