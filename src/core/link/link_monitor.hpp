// All that one worker knows of how a link delivers, derived from the neighbour's answers alone: whether it is
// alive (rule L3), what it loses (L5) and how fast it is (L6).
#pragma once

#include "core/link/class_watch.hpp"
#include "core/link/link_rates.hpp"
#include "core/link/link_verdict.hpp"
#include "core/link/loss_meter.hpp"
#include "core/link/outbound_stream.hpp"
#include "core/link/reordering_watch.hpp"
#include "core/link/silence_watch.hpp"

namespace plantain {

class LinkMonitor {
 public:
  explicit LinkMonitor(const LinkSession& session) : rate(session) {}

  void note_sent(TrafficClass traffic_class, Instant now);
  void note_progress(TrafficClass traffic_class, const OutboundStream::Progress& progress, Duration held,
                     Instant now);
  void note_poll(TrafficClass traffic_class, const OutboundStream::PollOutcome& outcome, Instant now);
  void note_losses(std::size_t datagrams, Instant now);
  // So many that were repaired had not been lost.
  void note_late(std::size_t datagrams);
  // Until then, one end has no time to read all that comes.
  void excuse_overload(Instant until, Liveness present);

  Liveness liveness(Instant now) const;
  // A class that is shut out loses all, whatever its share of the traffic.
  unsigned loss_grade() const { return classes_.is_any_shut_out() ? kWorstLossGrade : loss.grade(); }
  double loss_share() const { return classes_.is_any_shut_out() ? 1 : loss.loss(); }
  // When liveness() or is_quiet() next changes, unless an answer comes.
  Instant next_change(Instant now) const;
  bool is_quiet(Instant now) const { return now >= silence.quiet_at(); }
  Instant last_answer() const { return last_answer_; }
  // How long after it was sent a datagram that others have overtaken counts as lost.
  Duration loss_wait() const;

  SilenceWatch silence;
  LossMeter loss;
  ReorderingWatch reordering;
  SharedRates rate;

 private:
  void note_answer(TrafficClass traffic_class, Instant sent, bool was_mostly_delivered, Instant now);

  ClassWatch classes_;
  Instant overloaded_until_{};
  bool is_proven_ = false;
  Instant last_answer_{};
  Instant found_full_{};
  Instant excused_until_{};
};

}  // namespace plantain
