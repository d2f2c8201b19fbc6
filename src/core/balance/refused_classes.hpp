// Which classes a full link has no room for (rule C6). Its price alone does not tell: the heavier classes
// pass other traffic, and TCP fills any link.
#pragma once

#include <algorithm>
#include <cmath>
#include <utility>

#include "core/balance/delivery_log.hpp"
#include "core/balance/price_scale.hpp"
#include "core/wire/traffic_class.hpp"

namespace plantain {

class RefusedClasses {
 public:
  // Returns whether told() has changed.
  bool note(const LinkReading& reading, double price, Instant now) {
    const Volume all{reading.offered_bytes, reading.refused_bytes};
    const Volume expedited{reading.expedited_bytes, reading.expedited_refusals};
    const Volume assured{reading.assured_bytes, reading.assured_refusals};
    const Volume lately = all - std::exchange(all_, all);
    look_for_transfers(lately, reading.queued_bytes, price, now);
    const auto bits_if_short = [&](Class& each, const Volume& bytes, unsigned bits) {
      return each.lacks_room(bytes, lately.offered / 2, has_transfers_, price > kPriceWhenFull, now) ? bits
                                                                                                     : 0;
    };
    const std::uint8_t named =
        bits_if_short(expedited_, expedited, bit_of(TrafficClass::kExpedited)) |
        bits_if_short(assured_, assured, bit_of(TrafficClass::kAssured)) |
        bits_if_short(light_, all - expedited - assured,
                      bit_of(TrafficClass::kDefault) | bit_of(TrafficClass::kLowerEffort));
    return std::exchange(told_, named) != named;
  }
  std::uint8_t told() const { return told_; }

 private:
  struct Volume {
    double offered = 0;
    double refused = 0;

    Volume operator-(const Volume& other) const { return {offered - other.offered, refused - other.refused}; }
  };

  // A class that has given way is no longer refused, so it stays named while it has most of the traffic. If
  // others or transfers keep the link full, only its return can tell whether it fits by now.
  class Class {
   public:
    bool lacks_room(const Volume& so_far, double main_part, bool has_transfers, bool is_full, Instant now) {
      const Volume lately = so_far - std::exchange(so_far_, so_far);
      const bool is_refused = lately.refused > kHeededShare * std::max(lately.offered, 0.0);
      // Bursts that lose much count together, though pauses part them.
      if (is_refused && lately.refused > Carriage::kMostResponsiveLoss * lately.offered) flooded_ = now;
      if (!is_refused && now > flooded_ + kLongestPause) refused_readings_ = 0;
      refused_readings_ += is_refused ? 1 : 0;
      if (is_named_ || (is_refused && refused_readings_ >= kReadingsToHeed)) overloaded_ = now;
      if (!is_full) return is_named_ = false;
      if (!is_named_ && overloaded_ > returned_ && now < overloaded_ + kRefusalMemory) {
        const bool has_failed_trial = now < returned_ + kRefusalMemory;
        hold_ = has_failed_trial ? std::clamp(2 * hold_, kSecondHold, kLongestHold) : kFirstHold;
        is_named_ = true;
        needed_ = now;
      }
      if (is_refused) needed_ = now;
      if (lately.offered > main_part) dominant_ = now;
      if (is_named_ && now >= (has_transfers ? needed_ : std::max(needed_, dominant_)) + hold_) {
        is_named_ = false;
        returned_ = now;
      }
      return is_named_;
    }

   private:
    // A few transfers slow down for less, and sooner.
    static constexpr double kHeededShare = 0.02;
    static constexpr std::size_t kReadingsToHeed = 4;
    static constexpr Duration kLongestPause = 500ms;
    static constexpr Duration kFirstHold = 600ms;
    static constexpr Duration kSecondHold = 1min;
    static constexpr Duration kLongestHold = 10min;

    Volume so_far_;
    std::size_t refused_readings_ = 0;  // In a row.
    bool is_named_ = false;
    Instant overloaded_ = Instant::min();
    Instant flooded_ = Instant::min();
    Instant needed_{};
    Instant dominant_{};
    Instant returned_ = Instant::min();
    Duration hold_{};
  };

  // Where giving way helps, it soon ends both the queue and the refusals.
  void look_for_transfers(const Volume& lately, double queued_bytes, double price, Instant now) {
    constexpr Duration kTimeToHelp = 1500ms;
    constexpr double kRiseToHelp = 0.5;
    const Carriage carriage{lately.offered - lately.refused, lately.refused};
    if (told_ == 0 || queued_bytes <= 2 * kUsualDatagram || !carriage.is_responsive()) {
      stands_since_ = now;
      price_then_ = price;
    }
    has_transfers_ = now > stands_since_ && (has_transfers_ || price > price_then_ + kRiseToHelp ||
                                             (now > stands_since_ + kTimeToHelp && lately.refused > 0));
  }

  static unsigned bit_of(TrafficClass traffic_class) { return 1U << raw(traffic_class); }

  Class expedited_;
  Class assured_;
  Class light_;
  Volume all_;
  Instant stands_since_{};
  double price_then_ = 0;
  bool has_transfers_ = false;
  std::uint8_t told_ = 0;
};

}  // namespace plantain
