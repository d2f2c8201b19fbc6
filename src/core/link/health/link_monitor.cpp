#include "core/link/health/link_monitor.hpp"

#include <utility>

#include "core/link/base/link_constants.hpp"

namespace plantain {
namespace {

constexpr std::size_t kMostArrivingTogether = 2;
// What a stall has swallowed is found missing at once, and repaired within this.
constexpr Duration kLongestIncident = 10ms;
// Less delay than this may be the hosts'.
constexpr Duration kShortestQueue = 2 * kAcknowledgementDelay;

}  // namespace

void LinkMonitor::note_sent(TrafficClass traffic_class, Instant now) {
  silence.note_sent(now);
  classes_.note_sent(traffic_class, now);
}

void LinkMonitor::note_progress(TrafficClass traffic_class, const OutboundStream::Progress& progress,
                                Duration held, Instant now) {
  // No rate makes a link deliver nothing for so long, and then several datagrams at once.
  if (progress.arrived > kMostArrivingTogether &&
      progress.delivery.bytes > kMostArrivingTogether * kUsualDatagram && now >= silence.paused_at())
    rate->note_pause();
  if (progress.answered)
    note_answer(traffic_class, *progress.answered, progress.delivery.missing <= progress.arrived, now);
  silence.note_arrivals(progress.arrived);
  reordering.note_arrived(progress.arrived);
  note_late(progress.late);
  rate->note_delivery(traffic_class, progress.delivery, now);
  if (progress.transit) {
    silence.note_round_trip(now - progress.transit->sent - held);
    rate->note_transit(traffic_class, *progress.transit, now);
    if (rate->suspects_congestion(now)) silence.note_strain(now);
    queue_ = rate->delay_of(traffic_class);
    longest_queue_ = std::max(longest_queue_, queue_);
  }
  count_data(traffic_class, progress.delivery);
}

void LinkMonitor::count_data(TrafficClass traffic_class, const Delivery& delivery) {
  const auto examined = static_cast<double>(delivery.in_time + delivery.missing);
  tally_.sent += examined;
  tally_.data += examined;
  const auto missed = static_cast<double>(delivery.missing);
  tally_.missed += missed;
  tally_.overtaken += static_cast<double>(delivery.overtaken);
  class_tallies_[raw(traffic_class)].add(
      {examined, missed, static_cast<double>(delivery.datagrams), static_cast<double>(delivery.bytes)});
  if (queue_ < std::max(longest_queue_ * 3 / 4, kShortestQueue)) return;
  tally_.queued += examined;
  tally_.missed_queued += missed;
}

void LinkMonitor::note_poll(TrafficClass traffic_class, const OutboundStream::PollOutcome& outcome,
                            Instant now) {
  const bool was_proven = is_proven_;
  silence.note_round_trip(now - outcome.sent);
  note_answer(traffic_class, outcome.sent, outcome.lost <= outcome.arrived, now);
  count_data(traffic_class, outcome.delivery);
  tally_.explained += outcome.late;
  tally_.late += outcome.late;
  rate->note_delivery(traffic_class, outcome.delivery, now);
  tally_.sent += outcome.arrived;
  if (!was_proven || outcome.lost == 0) return;
  tally_.sent += outcome.lost;
  tally_.missed += outcome.lost;
  ++tally_.poll_incidents;
  note_losses(traffic_class, outcome.lost, now);
}

// What a stall or an outage swallowed says nothing of the link's quality or rate.
void LinkMonitor::note_answer(TrafficClass traffic_class, Instant sent, bool was_mostly_delivered,
                              Instant now) {
  // The last of its losses show only with the next answer, which on an idle link is a whole poll away.
  if (last_answer_ < swallowed_until_) swallowed_until_ = std::max(swallowed_until_, now);
  if (now >= silence.stalled_at()) swallowed_until_ = now + 2 * loss_wait();
  if (now >= silence.interrupted_at()) rate->note_pause();
  // One report can hold several answers.
  if (now >= silence.suspect_at()) {
    silence_ended_ = now;
    was_cut_ = false;
  }
  was_cut_ |= is_proven_ && now == silence_ended_ && !was_mostly_delivered && now >= overloaded_until_;
  silence.note_answer(sent, was_mostly_delivered, now);
  classes_.note_answer(traffic_class, sent, now < overloaded_until_ || silence.is_strained(now));
  is_proven_ = true;
  last_answer_ = now;
}

// A stall takes a run, and nothing before or after it.
void LinkMonitor::note_gap(std::size_t datagrams, Instant now) {
  const bool is_stall = datagrams > 1 && now > last_gap_ + kReviewInterval;
  neighbor_stalled_ = is_stall ? now : Instant::min();
  last_gap_ = now;
}

void LinkMonitor::note_losses(TrafficClass traffic_class, std::size_t datagrams, Instant now) {
  silence.note_losses(datagrams, now);
  if (silence.is_strained(now) && now > std::max(swallowed_until_, overloaded_until_))
    rate->note_dense_loss(now);
  if (rate->is_full_apart(traffic_class, now)) return;
  if (rate->suspects_congestion(now)) last_suspected_ = now;
  (now <= swallowed_until_ ? tally_.swallowed : tally_.lost) += static_cast<double>(datagrams);
  // A stall takes only one poll from an idle direction, but shows in the other. The next poll tells of it.
  const bool is_shared = now < neighbor_stalled_ + loss_wait() + kReviewInterval / 2;
  const bool is_new_incident = datagrams > 0 && !is_shared && now >= incident_began_ + kLongestIncident;
  if (is_new_incident) incident_began_ = now;
  tally_.followers += static_cast<double>(datagrams - is_new_incident);
}

void LinkMonitor::note_dropped_there(TrafficClass traffic_class, std::uint32_t in_all) {
  std::uint32_t& known = dropped_there_[raw(traffic_class)];
  if (in_all != 0 && static_cast<std::int32_t>(in_all - known) > 0)
    tally_.explained += in_all - std::exchange(known, in_all);
}

void LinkMonitor::forgive_losses() {
  if (loss_.grade == 0) tally_.lost = tally_.swallowed = 0;
  meter_->forgive();
}

void LinkMonitor::review(unsigned workers, Instant now) {
  reordering.review();
  rate->review(workers, now);
  SendersPart overrun{.last_suspected = last_suspected_, .round_trip = silence.round_trip()};
  if (const Instant found = rate->found_full(); found != Instant{}) overrun.last_proved = found;
  overrun.own_loss = rate->own_loss();
  loss_ = meter_->review(std::exchange(tally_, {}), overrun, now, std::exchange(class_tallies_, {}));
  longest_queue_ -= longest_queue_ / 16;
}

HealthEvidence LinkMonitor::evidence(Instant now) const {
  return {.liveness = liveness(now),
          .was_cut = was_cut_,
          .is_withdrawn = is_proven_ && now >= silence.withdrawn_at(),
          .do_other_lanes_pass = silence.do_other_lanes_pass(),
          .is_class_shut_out = classes_.is_any_shut_out(),
          .loss_grade = loss_.grade,
          .is_full = loss_.is_full,
          .carries_traffic = loss_.carries_traffic};
}

void LinkMonitor::note_late(std::size_t datagrams) {
  tally_.explained += static_cast<double>(datagrams);
  tally_.late += static_cast<double>(datagrams);
  reordering.note_late(datagrams);
}

void LinkMonitor::excuse_overload(Instant until, Liveness present) {
  overloaded_until_ = std::max(overloaded_until_, until);
  silence.postpone(until, present);
}

Liveness LinkMonitor::liveness(Instant now) const {
  if (!is_proven_) return Liveness::kUnproven;
  if (now >= silence.dead_at()) return Liveness::kDead;
  return now >= silence.suspect_at() ? Liveness::kSilent : Liveness::kAlive;
}

Instant LinkMonitor::in_question_at(Instant now) const {
  const bool is_explained =
      !is_proven_ || now < overloaded_until_ || silence.is_strained(now) || loss_.has_lost;
  return is_explained ? kNever : silence.in_question_at();
}

Instant LinkMonitor::next_change(Instant now) const {
  Instant next = kNever;
  for (const Instant change :
       {silence.quiet_at(), silence.suspect_at(), silence.withdrawn_at(), silence.dead_at()}) {
    if (change > now) next = std::min(next, change);
  }
  return next;
}

Duration LinkMonitor::loss_wait() const {
  return silence.round_trip() + reordering.wait() + 2 * rate->jitter();
}

}  // namespace plantain
