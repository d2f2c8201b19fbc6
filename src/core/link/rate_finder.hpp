// Finds the rate of a link that is full (rule L6). A standing queue or a rise in loss is only a symptom,
// which a longer route or a bad fibre gives too. So the sender slows down for a trial: if the symptom ends,
// the link was full at the rate that it delivered; if not, the symptom is the link's own and becomes the
// baseline. See journal/congestion.md.
#pragma once

#include <array>
#include <boost/circular_buffer.hpp>
#include <deque>
#include <optional>

#include "core/link/delay_gauge.hpp"
#include "core/link/link_terms.hpp"
#include "core/wire/traffic_class.hpp"

namespace plantain {

class RateFinder {
 public:
  // When the first and the last of some datagrams were sent.
  struct Span {
    Instant first = kNever;
    Instant last{};

    void add(const Span& other) { *this = {std::min(first, other.first), std::max(last, other.last)}; }
  };
  // What one acknowledgement told.
  struct Delivery {
    std::size_t bytes = 0;
    // Headers, and the reports and polls that left meanwhile. The pace covers them too.
    std::size_t header_bytes = 0;
    std::size_t report_bytes = 0;
    // Of first attempts only, whose fate is known at once either way.
    std::size_t in_time = 0;
    std::size_t missing = 0;
    Instant first_sent = kNever;  // Of those.
    Span losses;
    // Too many gaps left some datagrams undescribed, so their bytes come later, and all at once. Or some were
    // given up unanswered, so theirs never come.
    bool is_blurred = false;
  };

  // One class's finder heeds loss, which is what set that class apart, and only a long delay.
  enum class Scope : std::uint8_t { kLink, kOneClass };
  explicit RateFinder(Scope scope) : scope_(scope) {}

  void note_delivery(const Delivery& delivery);
  void note_transit(TrafficClass traffic_class, const Transit& transit, Instant now);
  void note_poll(TrafficClass traffic_class, Duration round_trip, Instant now);
  // The pace has kept a datagram waiting for so long.
  void note_limited(Duration waited, Instant now);
  // A host was not running. What was sent until now says nothing about the rate, and nor does a finding that
  // is not yet confirmed.
  void note_pause(Instant now);
  // The same, and not a guess from a gap in the answers.
  void note_busy_host(Instant now);
  // No answer came for this much longer than a pause takes. A slow link's may be far apart.
  void note_gap(Duration gap, Instant now);
  // Often, with traffic or without. It ends what the link no longer bears out.
  void review(unsigned workers, Instant now);

  void drop_guess(Instant now);
  double own_loss() const { return std::min(recent_loss_, tolerated_loss_); }
  // All but the link's usual delays.
  void forget();
  // A finder for that class alone, which takes over its usual delay.
  RateFinder set_apart(TrafficClass traffic_class);

  Duration delay_of(TrafficClass traffic_class) const { return delays_[raw(traffic_class)].lasting(); }
  double pace() const { return pace_; }
  bool is_pace_in_use() const { return pace_ != kUnpaced && !is_stale_; }
  // 0 until the link has been found full at the same rate twice.
  double rate() const { return is_confirmed_ ? ceiling_ : 0; }
  // Infinite unless what waits behind the pace is more than the link can carry, and not a false alarm's cost.
  double proven_rate(double capacity) const;
  // Whether present losses may be the sender's own doing.
  bool suspects_congestion(Instant now) const { return trial_ || now < suspicious_until_; }
  // The first sign of a full link, well before a trial, and at less than `rate`.
  bool is_filling_below(double rate, Instant now) const;
  // When the link was last found full.
  Instant found_full() const { return found_; }
  Duration jitter() const { return jitter_; }

 private:
  // Of one round or several.
  struct Tally {
    double bytes = 0;
    double seconds = 0;  // That those took to arrive.
    double in_time = 0;
    double missing = 0;
    Span losses;

    void add(const Tally& other);
    bool is_flood() const;
    double count() const { return in_time + missing; }
    double loss() const { return missing / std::max(count(), 1.0); }
    double rate() const { return bytes / seconds; }
  };
  struct Sample {
    TrafficClass traffic_class;
    Instant sent;
    Duration delay;
    std::uint32_t odometer;
  };
  struct Round : Tally {
    Instant begins{};  // Datagrams sent earlier do not count.
    std::optional<Sample> first;
    std::array<std::optional<Duration>, kTrafficClasses> least_delay;
    Duration greatest_delay{};
    double report_bytes = 0;
    bool was_limited = false;
    bool is_blurred = false;
    // Once it has ended:
    double proven_bytes = 0;
    Duration standing_delay{};  // Zero unless it is more than noise.
    Duration delay{};           // Of the slowest class, throughout.
    double growth = 0;          // Of that, in seconds a second.
    double sending_seconds = 0;
    double round_trip = 0;  // In seconds, and no less than its own length.
  };
  struct Trial {
    Tally symptom;
    bool is_for_loss;
    bool was_overrun;  // The pace was in use, and the link clearly fell short of it.
    bool is_mild;      // A delay alone, such as a route may have of itself.
    bool may_go_slower;
    double earlier_pace;
    Duration first_delay;
    Duration greatest_delay;
    Tally result;
    double missing_before = 0;  // Of what was sent before it began.
    std::optional<Duration> least_delay;
    std::optional<Duration> slowed_delay;  // The first that was met at the trial's pace.
  };
  enum class Outcome : std::uint8_t { kOpen, kCured, kPersists };

  bool is_pace_proven() const;
  void start_afresh(Instant now);
  void doubt_guess(Instant now);
  bool are_answers_paced() const { return answered_.back() >= paced_since_; }
  void count_bytes(Round& round, const Sample& last) const;
  Round end_round(const Sample& last, Instant now);
  void watch(const Round& round, Instant now);
  void end_spell();
  bool is_outage(const Span& losses) const;
  void speed_up(const Round& round, Instant now);
  void set_pace(double pace, Instant now);
  double pace_at(Instant sent);

  static double trial_share(const Round& round);
  void judge_trial(const Round& round, Instant now);
  void end_trial(Outcome outcome, const Round& round, Instant now);
  Outcome loss_outcome() const;
  Outcome delay_outcome(const Round& round);
  void note_full(const Round& round, Instant now);
  void tolerate(double loss);
  void tolerate(Duration delay, Instant now);

  Scope scope_;
  Round round_;
  unsigned workers_ = 1;
  std::array<DelayGauge, kTrafficClasses> delays_;
  Duration last_round_delay_{};
  Duration jitter_{};
  double recent_loss_ = 0;
  double tolerated_loss_ = 0;   // Only a trial can raise it.
  Duration tolerated_delay_{};  // Likewise.
  Instant delay_last_seen_{};

  Tally spell_;        // Since the last round that showed neither a queue nor more loss than is tolerated.
  double excess_ = 0;  // Of its losses.
  int symptoms_in_a_row_ = 0;
  Instant suspicious_until_{};
  Instant last_filling_{};
  double filling_rate_ = 0;
  std::optional<Trial> trial_;

  double pace_ = kUnpaced;
  std::deque<std::pair<Instant, double>> earlier_paces_;  // Each held until then.
  Instant last_needed_{};
  bool is_stale_ = false;
  Instant doubtful_pause_{};
  Instant may_restart_until_{};
  Duration longest_queue_{};  // That the present pace's trials have met.
  double paused_share_ = 0;   // Of the time, lately.
  Instant last_gap_{};
  Instant paced_since_ = kNever;
  boost::circular_buffer<Instant> answered_{16, Instant{}};  // When the latest arrivals were sent.
  double spared_for_reports_ = 0;                            // Of the pace, however low it goes.
  double step_ = 0;
  double ceiling_ = 0;
  double last_found_ = 0;
  bool is_confirmed_ = false;
  Instant found_{};
  Instant last_near_ceiling_{};
  double surplus_ = 0;  // Bytes that the link has lately carried well above the ceiling.
  bool is_outgrown_ = false;
};

}  // namespace plantain
