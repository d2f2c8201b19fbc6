// Finds the rate of a link that is full (rule L6). A standing queue or a rise in loss is only a symptom,
// which a longer route or a bad fibre gives too. So the sender slows down for a trial: if the symptom ends,
// the link was full at the rate that it delivered; if not, the symptom is the link's own and becomes the
// baseline.
#pragma once

#include <array>
#include <optional>

#include "core/link/link_terms.hpp"
#include "core/wire/traffic_class.hpp"

namespace plantain {

class RateFinder {
 public:
  // What one acknowledgement told.
  struct Delivery {
    std::size_t bytes = 0;
    std::size_t arrived = 0;
    std::size_t missing = 0;
    Instant last_missing{};  // When the latest of those was sent.
  };
  // Of one datagram that was sent only once.
  struct Transit {
    Instant sent;
    std::uint32_t arrival_microseconds = 0;  // By the neighbour's clock.
  };

  void note_delivery(const Delivery& delivery);
  void note_transit(TrafficClass traffic_class, const Transit& transit, Instant now);
  // The pace has kept datagrams waiting.
  void note_limited() { round_.was_limited = true; }
  // What was sent until now says nothing about the rate.
  void start_afresh(Instant now);

  double pace() const { return pace_; }
  // 0 until the link has been found full at the same rate twice.
  double rate() const { return is_confirmed_ ? ceiling_ : 0; }
  // Whether what waits behind the pace is more than the link can carry, and not the cost of a false alarm.
  bool is_pace_proven() const;
  // Whether present losses may be the sender's own doing.
  bool suspects_congestion(Instant now) const;
  Duration jitter() const { return jitter_; }

 private:
  struct Round : Delivery {
    Instant begins{};  // Datagrams sent earlier do not count.
    std::optional<Transit> first;
    std::array<std::optional<Duration>, kTrafficClasses> least_delay;
    bool was_limited = false;
  };
  struct Outcome {
    double rate;
    double loss;
    Duration standing_delay;
    Duration length;
    bool is_queueing;
    bool is_dropping;
  };
  struct Trial {
    Outcome symptom;
    double earlier_pace;
    Instant began;
    std::size_t arrived = 0;
    std::size_t missing = 0;
    std::optional<Duration> last_delay;
  };

  Duration delay_of(const Transit& transit);
  Outcome outcome_of(const Round& round, const Transit& last);
  // Each returns whether it has lowered or restored the pace.
  bool watch(const Round& round, const Outcome& outcome, Instant now);
  bool judge_trial(const Round& round, const Outcome& outcome, Instant now);
  void speed_up(const Round& round, const Outcome& outcome, Instant now);

  Round round_;
  std::optional<std::uint32_t> least_transit_;  // In microseconds, and with the two clocks' difference.
  std::array<Duration, kTrafficClasses> last_delay_{};
  Duration jitter_{};
  double usual_loss_ = 0;  // Only a trial can raise it.
  Delivery lossy_spell_;   // Since the loss was last about usual.

  int symptoms_in_a_row_ = 0;
  std::optional<Trial> trial_;

  double pace_ = kUnpaced;
  double step_ = 0;
  double ceiling_ = 0;
  bool is_confirmed_ = false;
  Instant found_{};
};

}  // namespace plantain
