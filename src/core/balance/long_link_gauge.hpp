// Decides when a link tells that it is long and has carried traffic (rule B1). Prices beyond it must wait
// longer for that traffic's answer.
#pragma once

#include "core/balance/flood_allowance.hpp"
#include "core/balance/link_reading.hpp"
#include "core/wire/load_report.hpp"

namespace plantain {

class LongLinkGauge {
 public:
  static constexpr Duration kLongRoundTrip = 40ms;

  // Returns whether there is news.
  bool note(const LinkReading& reading, Instant now);
  bool is_told() const { return round_trip_ms_ != 0; }
  void add_to(LinkPrice& link) const {
    link.round_trip_ms = round_trip_ms_;
    link.traffic_bits = traffic_bits_;
  }

 private:
  Instant counted_at_ = kNever;
  double offered_bytes_ = 0;
  Duration least_round_trip_ = Duration::max();  // Queues and busy hosts add to the rest.
  std::uint16_t round_trip_ms_ = 0;
  std::uint8_t traffic_bits_ = 0;
  FloodAllowance allowance_;
};

}  // namespace plantain
