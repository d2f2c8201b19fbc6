// Decides how fast one direction of a link, or one class on it, may send (rule L6).
//
// A queue or a rise in loss is only a symptom, which a longer route or a bad fibre gives too. The controller
// takes the rate that arrived meanwhile for a ceiling, dips below it for a moment, and rises again without
// waiting for the answer. So a wrong guess delays a few packets, however long the link. Only a ceiling that
// is proven lets the queues drop. See journal/rate-controller.md.
#pragma once

#include "core/link/base/link_constants.hpp"
#include "core/link/base/link_terms.hpp"
#include "core/link/rate/excess_loss.hpp"
#include "core/link/rate/round_meter.hpp"

namespace plantain {

// Busy hosts and wavering routes give less, and a shorter queue overflows.
inline constexpr Duration kLongQueue = 100ms;
// What a link carries is its mean over about this time.
inline constexpr Duration kLately = 300ms;
// A symptom, and the pace that it gave, count for this long.
inline constexpr Duration kPaceMemory = 1s;
// A learnt rate rests on a count of datagrams, and so may be off by this much. It matters on slow links.
inline constexpr double kRateDoubt = 5.0 * kUsualDatagram;

class RateController {
 public:
  // Returns the odometer before them.
  std::uint32_t note_sent(std::size_t wire_bytes) { return meter_.note_sent(wire_bytes); }
  void note_delivery(TrafficClass traffic_class, const Delivery& delivery);
  void note_transit(TrafficClass traffic_class, const Transit& transit, Instant now);
  void note_poll(TrafficClass traffic_class, Duration round_trip, Instant now);
  // The pace has kept a datagram waiting for so long.
  void note_limited(Duration waited, Instant now);
  // The answers stopped for a while, as when a host is not running.
  void note_pause() { meter_.note_pause(); }
  // A host is short of CPU. What was sent until now says nothing of the link, and nor does an unproven
  // ceiling.
  void note_busy_host(Instant now);
  // Often, with traffic or without.
  void review(unsigned workers, Instant now);

  void lift_pace();
  // All but the link's usual delays.
  void forget(Instant now);
  // A controller for that class alone, which takes over its usual delay.
  RateController set_apart(TrafficClass traffic_class, Instant now);

  double pace() const { return pace_; }
  // 0 until it is proven.
  double rate() const { return rate_; }
  // Infinite unless what waits behind the pace is more than the link can carry, and not a wrong guess's cost.
  double proven_rate(double capacity, Instant now) const;
  // Whether present losses may be the sender's own doing.
  bool suspects_congestion(Instant now) const;
  // When a ceiling was last proven.
  Instant found_full() const { return found_full_; }
  double own_loss() const { return loss_.proven_own(); }
  Duration delay_of(TrafficClass traffic_class) const { return meter_.delay_of(traffic_class); }
  Duration round_trip() const { return meter_.round_trip(); }
  Duration jitter() const { return meter_.jitter(); }

 private:
  // Its times are those at which datagrams leave, so its answers come a round trip later.
  struct Dip {
    Instant begins;
    Instant trickles_until{};  // What is in flight would stand in a long queue until then.
    Instant ends = kNever;
    std::uint32_t odometer = 0;  // When it began.
    double earlier_ceiling = 0;  // 0 unless that one was borne out.
    bool was_sure = false;

    Tally symptom;
    bool is_for_loss = false;
    bool met_a_queue = false;
    bool was_overrun = false;  // What arrived did not follow what was sent, so the queue is no longer route.
    Duration to_drain{};
    Duration queue_before{};
    Tally drained;              // The rounds in which it still met a queue.
    bool is_steady = true;      // Every round since it began has arrived at about the ceiling.
    double slowest = kUnpaced;  // Of its rounds that met a long delay.
    double fastest = 0;
    Duration longest_delay{};

    Losses losses;
    bool is_judged = false;
  };
  // From the end of a dip until the next.
  struct Rise {
    double surplus = 0;  // What has arrived beyond the ceiling, in seconds of it.
    double pressed = 0;  // The seconds for which a backlog has stood and no symptom has shown.
    double lead = 1;     // What both multiply the pace by.
  };

  void take_round(Round round, Instant now);
  void watch(const Round& round, Instant now);
  void begin_dip(const Round& round, bool is_for_loss, Instant now);
  void plan_dip(Dip& dip, const Round& round, Instant now);
  void follow_dip(Dip& dip, const Round& round, Instant now);
  void judge_dip(Dip& dip, Duration queue, Instant now);
  void note_draining(Dip& dip, const Round& round, Instant now);
  void look_for_wavering(Dip& dip, const Round& round, Instant now);
  void prove_ceiling(Instant now);
  void shorten_trickle(Instant sent, Duration delay, Instant now);
  void add_surplus(double seconds);
  void press(const Dip& dip, Duration waited, Instant now);
  void update_pace(Instant now);

  // With what the link loses of itself.
  double ceiling() const { return arrived_ / (1 - loss_.own()); }
  bool is_sure() const;
  bool is_pace_in_use(Instant now) const;
  bool has_rested(const Round& round) const;
  bool has_drained_at_ceiling(const Dip& dip) const;
  Instant cruises_until(const Dip& dip) const;
  Duration least_queue() const;
  double trickle() const;

  RoundMeter meter_;
  ExcessLoss loss_;
  Tally spell_;               // The latest rounds that have shown a symptom throughout.
  double lately_ = 0;         // The rate that has arrived.
  bool is_troubled_ = false;  // The last round showed the beginning of a symptom.

  std::optional<Dip> dip_;  // The last one, for as long as there is a pace.
  Rise rise_;
  double arrived_ = 0;  // The rate during its symptom.
  double rate_ = 0;
  double pace_ = kUnpaced;
  bool is_draining_ = false;        // It was too short for its queue.
  std::optional<Instant> doubted_;  // When it failed to end its symptom.
  std::optional<Instant> wavered_;  // When the delay last fell faster than a queue can.
  Duration own_delay_{};            // Up to this, the delay has lately come and gone whatever was sent.
  Instant own_delay_seen_{};
  Instant overfilled_ = Instant::min();

  std::uint32_t answered_ = 0;  // The odometer, at the latest that is no longer in flight.
  bool is_capped_ = false;

  Instant last_dip_ended_{};
  Instant last_limited_{};
  Instant backlog_since_{};
  Instant last_backlog_{};
  Instant last_used_{};
  Instant last_near_rate_{};
  Instant last_excess_{};
  Instant found_full_{};
};

}  // namespace plantain
