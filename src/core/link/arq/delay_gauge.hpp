// Tells how much longer than usual one class's datagrams take to cross a link (rule L6). Each class has its
// own, since an underlay may send them different ways.
#pragma once

#include <cstdint>
#include <optional>

#include "common/base/time.hpp"

namespace plantain {

// Of one datagram that was sent only once.
struct Transit {
  Instant sent;
  std::uint32_t arrival_microseconds = 0;  // By the neighbour's clock.
  Duration held{};                         // From then until it was acknowledged.
  std::uint32_t odometer = 0;              // All that the link had sent by then, in bytes on the wire.
};

class DelayGauge {
 public:
  // A class that is new is taken to share the delay of `slowest`, as far as its round trip bears that out.
  Duration measure(const Transit& transit, const DelayGauge& slowest, Instant now);

  Duration beyond_least(Duration round_trip) const { return least_ ? round_trip - least_->round_trip : 0ns; }
  Duration round_trip() const { return least_ ? least_->round_trip : 0ns; }
  // The lesser of the last two.
  Duration lasting() const { return std::min(last_, before_last_); }
  Duration change() const { return std::chrono::abs(last_ - before_last_); }

 private:
  struct Least {
    std::uint32_t one_way;  // In microseconds, and with the two clocks' difference.
    Duration round_trip;
  };

  std::optional<Least> least_;
  Duration last_{};
  Duration before_last_{};
};

}  // namespace plantain
