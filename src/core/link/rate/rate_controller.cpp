#include "core/link/rate/rate_controller.hpp"

#include <algorithm>
#include <cmath>

#include "common/base/invariant.hpp"
#include "core/link/base/link_constants.hpp"

namespace plantain {
namespace {

// With the jitter and one datagram, the queue that is a symptom just above a proven rate. Elsewhere
// only kLongQueue is.
constexpr Duration kShortQueue = 1500us;
// No route grows by more, and no host that keeps up pauses for longer.
constexpr Duration kLongestRoute = 400ms;
// Beyond a round trip's worth. It allows for a crowded host's late answers.
constexpr Duration kMostInFlight = 250ms;

// Both are shares of the ceiling.
constexpr double kDip = 0.85;
constexpr double kTrickle = 0.1;
constexpr Duration kMostDrainedByDip = 30ms;
constexpr Duration kLongestDip = 300ms;
// Reports may take most of this, so nothing is paced below it.
constexpr double kSlowestPace = 0.4 * kSlowestLink;

// The first step above a ceiling. Two rates within the second are near each other.
constexpr double kSureRise = 1.03;
constexpr double kUnsureRise = 1.25;
// Each test of a sure ceiling costs a short queue or a few losses, so tests are this far apart.
constexpr Duration kCruise = 600ms;
// The pace grows by a factor of e for so many seconds of surplus, and with the cube of the time pressed.
constexpr double kSurplusSeconds = 0.07;
constexpr double kPressedSeconds = 0.87;
constexpr double kMostAhead = 4;
constexpr double kSameRate = 1.12;
// More than rounds differ by chance.
constexpr double kUnevenRates = 1.4;

bool is_within(double factor, double a, double b) { return a < b * factor && b < a * factor; }

// No route's own delay looks so. A real queue's rounds are uneven too, if the reports meet one.
bool is_overfilled(const Round& round) {
  constexpr double kOverflow = 0.6;  // Of itself, no link of any use loses more.
  return round.queue > kLongestRoute || (round.queue > kLongQueue && round.losses.share() > kOverflow &&
                                         round.losses.missing >= ExcessLoss::kConvincing);
}

Duration duration_of(double seconds) { return std::chrono::duration_cast<Duration>(1s * seconds); }

}  // namespace

void RateController::note_delivery(TrafficClass traffic_class, const Delivery& delivery) {
  meter_.note_delivery(traffic_class, delivery);
  if (!dip_ || dip_->is_judged) return;
  Losses& losses = dip_->losses;
  losses.missing = std::max(losses.missing - static_cast<double>(delivery.overtaken), 0.0);
  // Its first datagram may still have found the queue full.
  if (delivery.first_sent < dip_->begins + time_to_send(kUsualDatagram, arrived_)) return;
  const auto missing = static_cast<double>(delivery.first_lost < dip_->ends ? delivery.missing : 0);
  const auto in_time = static_cast<double>(delivery.first_sent < dip_->ends ? delivery.in_time : 0);
  losses = losses + Losses{in_time + missing, missing};
}

void RateController::note_transit(TrafficClass traffic_class, const Transit& transit, Instant now) {
  const Sample sample = meter_.measure(traffic_class, transit, now);
  if (static_cast<std::int32_t>(sample.odometer - answered_) > 0) answered_ = sample.odometer;
  shorten_trickle(sample.sent, sample.delay, now);
  if (const std::optional<Round> round = meter_.add(sample)) take_round(*round, now);
  update_pace(now);
}

void RateController::note_poll(TrafficClass traffic_class, Duration round_trip, Instant now) {
  const Duration delay = meter_.note_poll(traffic_class, round_trip);
  if (delay < kLongQueue) answered_ = meter_.odometer();
  shorten_trickle(now - round_trip, delay, now);
  update_pace(now);
}

void RateController::take_round(Round round, Instant now) {
  round.had_pause &= round.queue < kLongestRoute;
  // What arrived is not known, so the last finding stands unless a dip has put it in doubt.
  if (round.is_behind && arrived_ > 0 && !doubted_)
    round.arrived = std::min(round.sent, arrived_ * round.seconds);
  lately_ = std::lerp(round.rate(), lately_, std::exp(-round.seconds / static_cast<double>(kLately / 1.0s)));
  if (lately_ > rate_ * kUnsureRise) rate_ = 0;
  if (lately_ > rate_ / 2) last_near_rate_ = now;
  if (dip_ && lately_ * kUnsureRise > arrived_) last_used_ = now;
  // No queue drains faster than its link carries, so this delay wavers of itself.
  if (round.first.delay > least_queue() && round.first.delay > round.last.delay + least_queue() &&
      !round.had_pause && round.rate() > kSameRate * arrived_ && is_sure())
    wavered_ = now;
  if (wavered_ && now > *wavered_ + round_trip() + kPaceMemory) wavered_.reset();
  if (doubted_ && rate_ > 0 && now > *doubted_ + round_trip() + kPaceMemory) doubted_.reset();
  if (is_overfilled(round)) overfilled_ = now;
  if (now > own_delay_seen_ + kRateMemory || now < overfilled_ + kRateMemory) own_delay_ = {};
  if (dip_ && !dip_->is_judged) look_for_wavering(*dip_, round, now);
  dip_ && !dip_->is_judged ? follow_dip(*dip_, round, now) : watch(round, now);
}

// While a queue stands, a bottleneck delivers at one rate. Otherwise the delay is the route's own, and each
// time that it came again would teach a lower ceiling.
void RateController::look_for_wavering(Dip& dip, const Round& round, Instant now) {
  dip.longest_delay = std::max(dip.longest_delay, round.queue);
  if (round.had_pause || round.is_behind || round.queue < kLongQueue / 2 || dip.is_for_loss || is_sure())
    return;
  dip.slowest = std::min(dip.slowest, round.rate());
  dip.fastest = std::max(dip.fastest, round.rate());
  if (dip.fastest < kUnevenRates * dip.slowest + kSlowestPace || now < overfilled_ + kRateMemory) return;
  own_delay_ = std::min(dip.longest_delay * 5 / 4, kLongestRoute);
  own_delay_seen_ = now;
}

void RateController::watch(const Round& round, Instant now) {
  const bool is_probing = is_sure() && last_limited_ > round.first.sent;
  const bool is_alert = is_probing || is_draining_;
  const bool queues = round.queue > std::max(is_alert ? least_queue() : kLongQueue, own_delay_) &&
                      !(is_probing && has_rested(round));
  is_draining_ &= queues;
  // A round counts only if the loss had begun before it, and so any bucket was empty.
  const bool drops = loss_.has_begun() && round.losses.missing > 0;
  if (round.first.sent < last_dip_ended_ + 2 * kShortestRound)
    loss_.note_overtaken_after_dip(round.overtaken);
  const bool is_above_ceiling = is_probing && dip_ && round.last.sent > cruises_until(*dip_);
  loss_.add(round, is_above_ceiling);
  if (std::max(round.rate(), lately_) < kSlowestPace * kUnsureRise && !round.is_behind) loss_.end();
  const bool is_losing = loss_.has_begun() && (round.losses.missing > 0 || round.is_behind);
  if (is_losing) last_excess_ = now;
  const bool is_filling =
      round.queue > std::max(least_queue(), own_delay_) && round.seconds > kSameRate * round.sending_seconds;
  // Until a rate is proven the loss may be the link's own, and only a higher pace can show that.
  is_troubled_ = queues || is_filling || (is_losing && ((drops && rate_ > 0) || round.is_behind));

  const bool goes_on = spell_.seconds > 0;
  if (!queues && !loss_.has_begun()) spell_ = {};
  if (round.had_pause) return;
  if (queues || drops || (goes_on && loss_.has_begun())) spell_ = spell_.halved() + round;
  const bool is_for_loss = drops && loss_.is_convincing(spell_.losses.count, is_above_ceiling);
  if ((is_for_loss || queues) && (goes_on || is_alert) && spell_.rate() >= kSlowestPace * kUnsureRise)
    return begin_dip(round, is_for_loss, now);
  if (!dip_) return;
  const double carried = std::min(round.arrived / (1 - loss_.tolerated()), round.sent);
  add_surplus(carried / ceiling() - std::max(round.seconds, round.sending_seconds));
}

void RateController::begin_dip(const Round& round, bool is_for_loss, Instant now) {
  dip_ = Dip{.begins = now,
             .odometer = meter_.odometer(),
             .earlier_ceiling = dip_ && !doubted_ ? ceiling() : 0,
             .was_sure = is_sure(),
             .symptom = std::exchange(spell_, {}),
             .is_for_loss = is_for_loss};
  look_for_wavering(*dip_, round, now);
  loss_.end();
  rise_ = {};
  is_troubled_ = false;
  last_used_ = now;
  answered_ = meter_.odometer();
  plan_dip(*dip_, round, now);
}

// The dip drains the queue that stood when it began, and is long enough to show whether the loss goes on.
void RateController::plan_dip(Dip& dip, const Round& round, Instant now) {
  const double passed = 1 - loss_.own();
  arrived_ = dip.symptom.rate();
  // A slow link's rounds are rough, so the last finding counts as three of them.
  if (const double earlier = dip.earlier_ceiling * passed;
      dip.was_sure && is_within(kUnsureRise, arrived_, earlier)) {
    constexpr double kEarlierBytes = 3 * kFewestInRound * kUsualDatagram;
    arrived_ = (dip.symptom.arrived + kEarlierBytes) / (dip.symptom.seconds + kEarlierBytes / earlier);
  }
  // Loss and chance are likelier than a link that is slower than any supported, unless a long queue shows it.
  arrived_ =
      std::max({arrived_, kSlowestPace, round.queue < kLongQueue ? (kSlowestLink - kRateDoubt) * passed : 0});
  dip.queue_before = round.queue;
  if (now >= dip.ends) return;
  dip.met_a_queue |= round.queue > kShortQueue + time_to_send(kUsualDatagram, arrived_);
  dip.was_overrun |= is_draining_ || round.queue > kLongestRoute ||
                     dip.symptom.sending_rate() * passed > arrived_ * kSameRate;
  const double in_flight =
      static_cast<std::int32_t>(dip.odometer - round.last.odometer) * (1 - round.losses.share());
  const Duration queue = round.last.sent + round.last.delay + time_to_send(in_flight, arrived_) - dip.begins;
  const Duration most = dip.was_overrun ? kPaceMemory : kMostDrainedByDip;
  dip.to_drain = round.queue < least_queue() ? 0ns : std::min(std::max(queue, round.queue), most);
  const Duration by_dip = std::min(dip.to_drain, kMostDrainedByDip);
  dip.trickles_until = dip.begins + duration_of((dip.to_drain - by_dip) / 1.0s / (1 - trickle() / arrived_));

  // Once a short dip has lost anything, a long one measures the link's own loss.
  const double expected_losses =
      dip.was_sure && loss_.own() <= kHarmlessLoss ? 1 : 3 * ExcessLoss::kConvincing;
  const double datagrams =
      dip.is_for_loss ? expected_losses / std::max(dip.symptom.losses.share(), kHarmlessLoss) : 0;
  const Duration length = std::max({duration_of(by_dip / 1.0s / (1 - kDip)), kShortestRound,
                                    time_to_send((datagrams + 2) * kUsualDatagram, arrived_)});
  dip.ends = std::max(now, dip.trickles_until + std::min(length, kLongestDip));
}

// What was taken to be in flight may have been dropped, or the link may have grown.
void RateController::shorten_trickle(Instant sent, Duration delay, Instant now) {
  if (!dip_ || sent < dip_->begins || now >= dip_->trickles_until) return;
  const Duration sooner = dip_->trickles_until - std::clamp(sent + delay, now, dip_->trickles_until);
  dip_->trickles_until -= sooner;
  dip_->ends -= sooner;
}

void RateController::follow_dip(Dip& dip, const Round& round, Instant now) {
  // It makes no new gaps until reports can describe them all, or the flood's datagrams have expired.
  if (round.is_behind && dip.was_overrun && now < dip.begins + 2 * (kPaceMemory + round_trip()))
    dip.ends = std::max(dip.ends, now + 2 * kShortestRound);
  dip.is_steady &= is_within(kSameRate, round.rate(), arrived_);
  if (round.last.sent > dip.begins) {
    note_draining(dip, round, now);
    add_surplus(std::min(round.arrived / arrived_ - round.seconds, -rise_.surplus));
    if (round.last.sent >= dip.ends) judge_dip(dip, round.queue, now);
    return;
  }
  if (round.had_pause || round.is_behind || (!dip.is_for_loss && has_rested(round))) return;
  if (round.queue > least_queue() || (dip.is_for_loss && round.losses.missing > 0)) {
    // The first rounds may be from before the link shrank.
    const bool has_slowed = !dip.is_for_loss && round.rate() * kUnsureRise < arrived_;
    dip.symptom = (has_slowed ? dip.symptom.halved() : dip.symptom) + round;
    return plan_dip(dip, round, now);
  }
  dip.queue_before = round.queue;
  // The symptom ended of itself.
  if (!is_sure() && round.rate() > kUnsureRise * ceiling()) lift_pace();
}

// Only a bottleneck delivers the same whether it is sent more or much less.
void RateController::note_draining(Dip& dip, const Round& round, Instant now) {
  // The jitter is no guide here: a queue that drains fast counts as jitter.
  if (round.queue <= least_queue() - 2 * jitter() || round.had_pause || round.is_behind) return;
  dip.drained = dip.drained + round;
  const Duration fall = duration_of(dip.drained.sending_seconds - dip.drained.seconds);
  if (!is_sure() && !wavered_ && dip.is_steady && fall > kMostDrainedByDip && has_drained_at_ceiling(dip))
    prove_ceiling(now);
}

void RateController::prove_ceiling(Instant now) {
  rate_ = ceiling();
  own_delay_ = {};
  found_full_ = last_near_rate_ = now;
}

void RateController::judge_dip(Dip& dip, Duration queue, Instant now) {
  dip.is_judged = true;
  last_dip_ended_ = dip.ends;
  // What the dip lost beyond the link's own share, and would have lost if it had made no difference.
  const double lost = dip.losses.missing - dip.losses.count * loss_.own();
  const double expected = dip.losses.count * (dip.symptom.losses.share() - loss_.own());
  const bool has_loss_ended = !dip.is_for_loss || lost <= expected / 4 + (dip.was_sure ? 1 : 0);
  const bool is_telling =
      !dip.is_for_loss || dip.met_a_queue || is_sure() || expected >= ExcessLoss::kConvincing;
  loss_.note_dip(dip.losses);

  const Duration fall = dip.queue_before - queue;
  const bool still_queues = queue > least_queue();
  is_draining_ = still_queues && (queue > kLongestRoute || has_drained_at_ceiling(dip) ||
                                  (dip.to_drain > 0ns && fall > dip.to_drain / 3));
  const bool is_routes_own = still_queues && !is_draining_;
  if (is_routes_own && has_loss_ended && -fall < kMostDrainedByDip) {
    meter_.forget_delays();
    meter_.restart(now);
  }

  const bool is_cured = has_loss_ended && !is_routes_own;
  doubted_ = is_cured ? std::nullopt : std::optional(now);
  // A higher pace delivered no more.
  const bool is_found_again = is_cured && dip.symptom.sending_rate() > kSameRate * dip.earlier_ceiling &&
                              is_within(kSameRate, ceiling(), dip.earlier_ceiling);
  if (is_found_again) found_full_ = now;
  const double unexplained = dip.symptom.sent * (1 - loss_.own());
  const bool was_flooded = time_to_send(unexplained - dip.symptom.arrived, arrived_) > kLongestRoute;
  // A longer route may end by chance, and so may a loss, but hardly both at once.
  const bool had_overflowed = dip.is_for_loss && dip.met_a_queue && dip.was_overrun && !still_queues &&
                              expected >= ExcessLoss::kConvincing && dip.losses.missing <= 1;
  if (is_cured && is_telling) {
    if (!dip.is_for_loss && dip.longest_delay < own_delay_) return;
    if (is_found_again || was_flooded || had_overflowed || is_within(kUnsureRise, ceiling(), rate_))
      prove_ceiling(now);
  } else if (!is_found_again && rate_ == 0 && unexplained < kUnsureRise * dip.symptom.arrived) {
    lift_pace();
  }
}

// What a dip leaves unused, a bucket lets pass afterwards. That is no sign that the link has grown.
void RateController::add_surplus(double seconds) {
  rise_.surplus = std::max<double>(rise_.surplus + seconds, -kMostDrainedByDip / 1.0s);
}

void RateController::note_limited(Duration waited, Instant now) {
  if (!dip_) return;
  last_limited_ = std::max(last_limited_, now);
  if (waited > 2 * kAcknowledgementDelay && now > last_backlog_) press(*dip_, waited, now);
  // What gathered in a silence is no sign that the link has grown, and would flood it.
  if (rate_ > 0 && meter_.has_paused()) last_used_ = now;
  // A stale pace only smooths bursts. What it would hold back for long tests the link anew, unless
  // even the pace is losing.
  if (!is_pace_in_use(now) && waited > kLongQueue && !loss_.has_begun()) lift_pace();
  update_pace(now);
}

// The pace rises only for a backlog that stands. Bursts wait for any pace, and would raise it until they
// overflowed the link's queue.
void RateController::press(const Dip& dip, Duration waited, Instant now) {
  if (now - waited > last_backlog_) backlog_since_ = now - waited;
  const Duration passed = now - std::max(std::exchange(last_backlog_, now), backlog_since_);
  if (now < backlog_since_ + kLongQueue || now < cruises_until(dip) || is_capped_ || is_troubled_) return;
  if (dip.is_judged) rise_.pressed += passed / 1.0s;
  const double surplus = std::max(rise_.surplus - kUsualDatagram / arrived_, 0.0);
  rise_.lead = std::exp(surplus / kSurplusSeconds + std::pow(rise_.pressed / kPressedSeconds, 3));
}

void RateController::update_pace(Instant now) {
  if (!dip_) return;
  PLANTAIN_INVARIANT(arrived_ >= kSlowestPace && dip_->trickles_until <= dip_->ends);
  is_capped_ = false;
  if (now < dip_->ends) {
    pace_ = now < dip_->trickles_until ? trickle() : kDip * ceiling();
    return;
  }
  const double ahead = now < cruises_until(*dip_) ? 1 - (kSureRise - 1) / 2
                                                  : rise_.lead * (is_sure() ? kSureRise : kUnsureRise);
  if (ahead > kMostAhead) return lift_pace();
  // Too high a pace costs a repair, and too low a one packets.
  pace_ = ahead * ceiling() + kRateDoubt;
  const double window = pace_ * ((round_trip() + kMostInFlight) / 1.0s) + kFewestInRound * kUsualDatagram;
  // If all that was sent arrived, the route may only be longer, and then the round trip is not yet known.
  const bool may_be_longer = rate_ == 0 && !dip_->is_judged && !dip_->is_for_loss && !dip_->was_overrun;
  is_capped_ = meter_.odometer() - answered_ > window && !may_be_longer;
  if (!is_capped_) return;
  pace_ = trickle();
  last_used_ = now;
}

void RateController::note_busy_host(Instant now) {
  if (!is_sure()) lift_pace();
  meter_.restart(now);
  spell_ = {};
  loss_.end();
}

void RateController::review(unsigned workers, Instant now) {
  meter_.set_workers(workers);
  if (now > last_near_rate_ + kRateMemory) rate_ = 0;
  if (rate_ == 0 && now > last_used_ + kRateMemory) {
    lift_pace();
    arrived_ = 0;
  }
  update_pace(now);
}

void RateController::lift_pace() {
  dip_.reset();
  pace_ = kUnpaced;
  is_draining_ = is_capped_ = false;
}

void RateController::forget(Instant now) {
  RateController fresh;
  fresh.meter_ = meter_;
  fresh.meter_.restart(now);
  *this = fresh;
}

RateController RateController::set_apart(TrafficClass traffic_class, Instant now) {
  RateController own = *this;
  own.forget(now);
  meter_.forget_delay(traffic_class);
  return own;
}

bool RateController::is_sure() const {
  return dip_ && !doubted_ && !wavered_ && is_within(kUnsureRise, ceiling(), rate_);
}

bool RateController::is_pace_in_use(Instant now) const {
  return dip_ && now < std::max(last_used_, dip_->ends + round_trip()) + kPaceMemory;
}

// The link may have been idle during it.
bool RateController::has_rested(const Round& round) const {
  return round.sent < kDip * arrived_ * round.sending_seconds && round.queue / 1.0s < round.sending_seconds;
}

bool RateController::has_drained_at_ceiling(const Dip& dip) const {
  return dip.drained.seconds > 0 && is_within(kSureRise, dip.drained.rate(), arrived_);
}

// A link that has grown must be found soon, and on a long one the answers take much of that time.
Instant RateController::cruises_until(const Dip& dip) const {
  return dip.ends + (dip.was_sure && is_sure() ? std::max(kCruise - round_trip(), 0ns) : 0ns);
}

Duration RateController::least_queue() const {
  return kShortQueue + 2 * jitter() + time_to_send(kUsualDatagram, arrived_);
}

// Enough for answers to keep coming.
double RateController::trickle() const {
  return std::min(std::max(kTrickle * arrived_, kSlowestPace), kDip * arrived_);
}

double RateController::proven_rate(double capacity, Instant now) const {
  if (is_within(kUnsureRise, ceiling(), rate_) && is_pace_in_use(now) &&
      pace_ < rate_ * kUnsureRise * kSameRate)
    return std::min(rate_, capacity);
  return pace_ < capacity ? kUnpaced : capacity;
}

bool RateController::suspects_congestion(Instant now) const {
  return (dip_ && !dip_->is_judged) ||
         (loss_.own() < kHarmlessLoss && (now < last_excess_ + kLately || is_pace_in_use(now)));
}

}  // namespace plantain
