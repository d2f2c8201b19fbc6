// The payload of a record of the kind kPairNote: an ingress's question, or its egress's answer (rule P11).
#pragma once

#include <optional>

#include "common/base/bytes.hpp"
#include "common/base/time.hpp"
#include "core/wire/traffic_class.hpp"

namespace plantain {

// On a router's own steady clock.
using Micros = std::int64_t;
constexpr Micros micros(Duration time) { return time / 1us; }
constexpr Micros micros(Instant time) { return micros(time.time_since_epoch()); }

struct TimedPacket {
  std::uint64_t print = 0;  // XXH3 of the whole IP packet.
  Micros at = 0;
};

struct PairNote {
  static constexpr std::size_t kMostTimed = 8;

  struct Question {
    Micros sent = 0;          // Whoever sends the note fills it in.
    std::uint32_t block = 0;  // Its lowest bit is its packets' colour.
    std::uint32_t is_answer = 0;
  };
  struct Answer {
    Micros asked = 0;  // The question's `sent`, on the ingress's clock.
    Micros heard = 0;
    Micros wall_lead = 0;  // The time of day, less the steady clock.
    Micros born = 0;
    // These tell an ingress which packets its earlier lives sent.
    Micros first_packet = 0;
    Micros absent_from = 0;  // When it could last not be reached.
    Micros absent_until = 0;
  };
  struct Counts {
    std::array<std::uint64_t, 2> delivered{};  // By colour, since the egress was born.
    std::array<std::uint64_t, 2> before_absence{};
    std::vector<TimedPacket> timed;  // Since the last answer.
  };

  Question head;
  Answer answer;
  std::array<Counts, kTrafficClasses> classes;
};

Bytes encode_pair_note(const PairNote& note);
std::optional<PairNote> decode_pair_note(ByteView bytes);

}  // namespace plantain
