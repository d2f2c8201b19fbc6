// Gathers one worker's evidence of how a link delivers, from the neighbour's answers alone: whether it is
// alive (rule L3), what it loses (L5) and how fast it is (L6). LinkHealth judges by it.
#pragma once

#include "core/link/arq/outbound_stream.hpp"
#include "core/link/arq/reordering_window.hpp"
#include "core/link/health/class_loss_detector.hpp"
#include "core/link/health/link_health.hpp"
#include "core/link/health/loss_meter.hpp"
#include "core/link/health/silence_detector.hpp"
#include "core/link/rate/link_rates.hpp"

namespace plantain {

class LinkMonitor {
 public:
  explicit LinkMonitor(const LinkSession& session) : rate(session), meter_(session) {}

  void note_sent(TrafficClass traffic_class, Instant now);
  void note_progress(TrafficClass traffic_class, const OutboundStream::Progress& progress, Duration held,
                     Instant now);
  void note_poll(TrafficClass traffic_class, const OutboundStream::PollOutcome& outcome, Instant now);
  // The neighbour's, which shows so many to be missing.
  void note_data(std::size_t missing_before, Instant now) {
    silence.note_data(missing_before, now);
    if (missing_before > 0) note_gap(missing_before, now);
  }
  // Of first transmissions or polls.
  void note_losses(TrafficClass traffic_class, std::size_t datagrams, Instant now);
  // A grade does not end soon after.
  void note_lost_repair() { tally_.lost_a_repair = true; }
  // So many that were repaired had not been lost.
  void note_late(std::size_t datagrams);
  // The neighbour's count of what its own socket may have dropped.
  void note_dropped_there(TrafficClass traffic_class, std::uint32_t in_all);
  // The losses so far were not the link's.
  void forgive_losses();
  // Until then, one end has no time to read all that comes.
  void excuse_overload(Instant until, Liveness present);
  // Once every kReviewInterval.
  void review(unsigned workers, Instant now);

  HealthEvidence evidence(Instant now) const;
  const LossFinding& loss() const { return loss_; }
  // A class that is shut out loses all, whatever its share of the traffic.
  double loss_share() const { return classes_.is_any_shut_out() ? 1 : loss_.share; }
  // When the evidence or is_quiet() next changes, unless an answer or a review comes.
  Instant next_change(Instant now) const;
  bool is_quiet(Instant now) const { return now >= silence.quiet_at(); }
  bool has_overloaded_end(Instant now) const { return now < overloaded_until_; }
  // From when a silence is worth an indirect probe (rule L11). kNever while load, loss or lateness would
  // explain it.
  Instant in_question_at(Instant now) const;
  Duration longest_round_trip() const { return silence.round_trip() + 4 * rate->jitter(); }
  Instant last_answer() const { return last_answer_; }
  // How long after it was sent a datagram that others have overtaken counts as lost.
  Duration loss_wait() const;

  SilenceDetector silence;
  ReorderingWindow reordering;
  SharedRates rate;

 private:
  void note_answer(TrafficClass traffic_class, Instant sent, bool was_mostly_delivered, Instant now);
  void note_gap(std::size_t datagrams, Instant now);
  void count_data(TrafficClass traffic_class, const Delivery& delivery);
  Liveness liveness(Instant now) const;

  SharedLossMeter meter_;
  LossTally tally_;
  ClassTallies class_tallies_;
  Duration queue_{};  // In the underlay.
  Duration longest_queue_{};
  LossFinding loss_;
  Instant last_suspected_ = Instant::min();
  Instant incident_began_ = Instant::min();
  Instant last_gap_ = Instant::min();  // In the neighbour's data.
  Instant neighbor_stalled_ = Instant::min();
  std::array<std::uint32_t, kTrafficClasses> dropped_there_{};
  ClassLossDetector classes_;
  Instant overloaded_until_{};
  bool is_proven_ = false;
  Instant last_answer_{};
  Instant swallowed_until_{};
  Instant silence_ended_{};
  bool was_cut_ = false;
};

}  // namespace plantain
