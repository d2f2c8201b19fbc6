// Which of the heavier classes a full link has no room for (rule C6). They pass other traffic, so its price
// alone does not tell.
#pragma once

#include <utility>

#include "core/balance/delivery_log.hpp"
#include "core/balance/price_scale.hpp"
#include "core/wire/traffic_class.hpp"

namespace plantain {

class RefusedClasses {
 public:
  // Returns whether told() has changed. A class that has given way is no longer refused, so it stays named
  // for as long as the link is full.
  bool note(const LinkReading& reading, double price, Instant now) {
    std::uint8_t named = told_;
    if (expedited_.has_lately_risen(reading.expedited_refusals, now))
      named |= 1U << raw(TrafficClass::kExpedited);
    if (assured_.has_lately_risen(reading.assured_refusals, now)) named |= 1U << raw(TrafficClass::kAssured);
    if (price <= kPriceWhenFull) named = 0;
    return std::exchange(told_, named) != named;
  }
  std::uint8_t told() const { return told_; }

 private:
  struct Count {
    bool has_lately_risen(double count, Instant now) {
      if (std::exchange(last, count) < count) rose = now;
      return now < rose + kRefusalMemory;
    }

    double last = 0;
    Instant rose = Instant::min();
  };

  Count expedited_;
  Count assured_;
  std::uint8_t told_ = 0;
};

}  // namespace plantain
