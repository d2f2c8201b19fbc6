// Measures one direction of a link in rounds: what was sent, what arrived and how long it queued (rule L6).
// It owns the odometer and the usual delays, and draws no conclusions.
#pragma once

#include <algorithm>
#include <array>
#include <optional>
#include <utility>

#include "core/link/arq/delay_gauge.hpp"
#include "core/link/base/delivery.hpp"
#include "core/wire/traffic_class.hpp"

namespace plantain {

// A round takes both this long and this many datagrams.
inline constexpr Duration kShortestRound = 20ms;
inline constexpr double kFewestInRound = 8;

// Of first attempts.
struct Losses {
  double count = 0;
  double missing = 0;  // Less those that were only overtaken, so it may be negative.

  Losses operator+(const Losses& other) const { return {count + other.count, missing + other.missing}; }
  Losses halved() const { return {count / 2, missing / 2}; }
  double share() const { return std::max(missing, 0.0) / std::max(count, 1.0); }
};

// Of one round or several. Bytes are those on the wire.
struct Tally {
  double sent = 0;
  double sending_seconds = 0;
  double arrived = 0;
  double seconds = 0;  // That those took to arrive.
  Losses losses;

  Tally operator+(const Tally& other) const {
    return {sent + other.sent, sending_seconds + other.sending_seconds, arrived + other.arrived,
            seconds + other.seconds, losses + other.losses};
  }
  Tally halved() const { return {sent / 2, sending_seconds / 2, arrived / 2, seconds / 2, losses.halved()}; }
  double rate() const { return arrived / seconds; }
  double sending_rate() const { return sent / sending_seconds; }
};

// A datagram whose arrival was timed.
struct Sample {
  TrafficClass traffic_class;
  Instant sent;
  Duration delay;  // Beyond the usual.
  std::uint32_t odometer;
};

struct Round : Tally {
  Sample first;
  Sample last;
  Duration queue{};  // The least delay of the class that carried most.
  double overtaken = 0;
  bool had_pause = false;
  bool is_behind = false;  // As in Delivery.
};

class RoundMeter {
 public:
  // Returns the odometer before them.
  std::uint32_t note_sent(std::size_t bytes) { return std::exchange(odometer_, odometer_ + bytes); }
  void note_delivery(TrafficClass traffic_class, const Delivery& delivery);
  Sample measure(TrafficClass traffic_class, const Transit& transit, Instant now);
  // Returns the round that it ends, if any.
  std::optional<Round> add(const Sample& sample);
  // Returns the most that it can have queued.
  Duration note_poll(TrafficClass traffic_class, Duration round_trip);
  void note_pause() { open_.had_pause = true; }
  void set_workers(unsigned workers) { workers_ = workers; }

  // Nothing that was sent until now counts.
  void restart(Instant now);
  void forget_delays() { delays_ = {}; }
  void forget_delay(TrafficClass traffic_class) { delays_[raw(traffic_class)] = {}; }

  bool has_paused() const { return open_.had_pause; }
  std::uint32_t odometer() const { return odometer_; }
  Duration delay_of(TrafficClass traffic_class) const { return delays_[raw(traffic_class)].lasting(); }
  // Of the slowest class, with no queue.
  Duration round_trip() const { return std::ranges::max(delays_, {}, &DelayGauge::round_trip).round_trip(); }
  Duration jitter() const { return jitter_; }

 private:
  struct OpenRound {
    std::optional<Sample> first;
    std::array<std::optional<Duration>, kTrafficClasses> least_delays;
    std::array<std::size_t, kTrafficClasses> acknowledged{};
    double datagrams = 0;
    double report_bytes = 0;
    Losses losses;
    double overtaken = 0;
    bool had_pause = false;
    bool is_behind = false;
  };

  Round close(const OpenRound& open, const Sample& last);
  double count_arrived(const OpenRound& open, double sent);

  std::uint32_t odometer_ = 0;
  std::array<DelayGauge, kTrafficClasses> delays_;
  Duration jitter_{};
  unsigned workers_ = 1;
  Instant counts_from_{};
  OpenRound open_;
  double unacknowledged_ = 0;  // Of the bytes that rounds have counted as arrived.
};

}  // namespace plantain
