#include "core/link/link_monitor.hpp"

#include <utility>

#include "core/link/link_constants.hpp"

namespace plantain {
namespace {

constexpr std::size_t kMostArrivingTogether = 2 * kUsualDatagram;

}  // namespace

void LinkMonitor::note_sent(TrafficClass traffic_class, Instant now) {
  silence.note_sent(now);
  classes_.note_sent(traffic_class, now);
}

void LinkMonitor::note_progress(TrafficClass traffic_class, const OutboundStream::Progress& progress,
                                Duration held, Instant now) {
  // No rate makes a link deliver nothing for so long, and then several datagrams at once.
  if (progress.delivery.bytes > kMostArrivingTogether && now >= silence.paused_at()) rate->note_pause(now);
  if (progress.answered)
    note_answer(traffic_class, *progress.answered, progress.delivery.missing <= progress.arrived, now);
  loss.add_data(progress.arrived);
  reordering.note_arrived(progress.arrived);
  note_late(progress.late);
  rate->note_delivery(traffic_class, progress.delivery, now);
  if (!progress.transit) return;
  silence.note_round_trip(now - progress.transit->sent - held);
  rate->note_transit(traffic_class, *progress.transit, now);
  if (const Instant found = rate->found_full(); std::exchange(found_full_, found) != found) loss.forgive();
}

void LinkMonitor::note_poll(TrafficClass traffic_class, const OutboundStream::PollOutcome& outcome,
                            Instant now) {
  const bool was_proven = is_proven_;
  silence.note_round_trip(now - outcome.sent);
  note_answer(traffic_class, outcome.sent, outcome.lost <= outcome.arrived, now);
  loss.add(outcome.arrived, 0);
  loss.find(outcome.late);
  rate->note_delivery(traffic_class, outcome.delivery, now);
  if (was_proven && !rate->is_full_apart(traffic_class, now)) note_losses(outcome.lost, now);
}

// What a stall or an outage swallowed says nothing of the link's quality or rate.
void LinkMonitor::note_answer(TrafficClass traffic_class, Instant sent, bool was_mostly_delivered,
                              Instant now) {
  // The last of its losses show only with the next answer, which on an idle link is a whole poll away.
  if (last_answer_ < excused_until_) excused_until_ = std::max(excused_until_, now);
  if (now >= silence.stalled_at()) excused_until_ = now + 2 * loss_wait();
  if (now >= silence.interrupted_at()) rate->note_pause(now);
  if (now >= silence.paused_at()) rate->note_gap(now - silence.paused_at(), now);
  silence.note_answer(sent, was_mostly_delivered, now);
  classes_.note_answer(traffic_class, sent, now < overloaded_until_);
  is_proven_ = true;
  last_answer_ = now;
}

void LinkMonitor::note_losses(std::size_t datagrams, Instant now) {
  if (rate->suspects_congestion(now)) excused_until_ = now + 2 * loss_wait();
  now <= excused_until_ ? loss.add_excused(datagrams) : loss.add(0, datagrams);
}

void LinkMonitor::note_late(std::size_t datagrams) {
  loss.find(datagrams);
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

Instant LinkMonitor::next_change(Instant now) const {
  Instant next = kNever;
  for (const Instant change : {silence.quiet_at(), silence.suspect_at(), silence.dead_at()}) {
    if (change > now) next = std::min(next, change);
  }
  return next;
}

Duration LinkMonitor::loss_wait() const {
  return silence.round_trip() + reordering.wait() + 2 * rate->jitter();
}

}  // namespace plantain
