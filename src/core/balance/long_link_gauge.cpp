#include "core/balance/long_link_gauge.hpp"

#include <cmath>
#include <utility>

namespace plantain {
namespace {

// 16 kB/s, which is more than a link's own polls and reports.
constexpr int kLeastTrafficBits = 14;

}  // namespace

bool LongLinkGauge::note(const LinkReading& reading, Instant now) {
  if (reading.round_trip > 0s) least_round_trip_ = std::min(least_round_trip_, reading.round_trip);
  const double bytes = reading.offered_bytes - std::exchange(offered_bytes_, reading.offered_bytes);
  const Instant before = std::exchange(counted_at_, now);
  if (before == kNever || least_round_trip_ == Duration::max()) return false;
  const int bits = std::ilogb(std::max<double>(bytes / ((now - before) / 1.0s), 1));
  // Traffic is news when it has grown fourfold. A lull is none, since a price may be what caused it.
  const bool is_long = least_round_trip_ >= kLongRoundTrip;
  const bool is_news = is_long ? bits >= std::max(kLeastTrafficBits, traffic_bits_ + 2) : is_told();
  if (!is_news || !allowance_.spend(now)) return false;
  round_trip_ms_ = is_long ? std::min<Duration::rep>(least_round_trip_ / 1ms, UINT16_MAX) : 0;
  traffic_bits_ = is_long ? bits : 0;
  return true;
}

}  // namespace plantain
