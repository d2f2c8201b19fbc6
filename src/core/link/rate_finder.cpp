#include "core/link/rate_finder.hpp"

#include <algorithm>
#include <cmath>
#include <utility>

#include "core/link/link_constants.hpp"

namespace plantain {
namespace {

constexpr Duration kShortestRound = 20ms;
constexpr double kFewestInRound = 8;
// Half of the slowest link that is supported. Nothing is paced below it.
constexpr double kSlowestPace = 500e3 / 8;
// With the jitter, what a queue in the underlay may add to every class.
constexpr Duration kStandingDelay = 1500us;
// Until a link is known to fill, a shorter delay is put down to busy hosts. A shorter queue overflows.
constexpr Duration kFirstStandingDelay = 25ms;
constexpr int kClockDriftPart = 5000;
// A trial sends this part of what was delivered, or less, so as to drain the queue in about so many rounds.
constexpr double kTrialPace = 0.9;
constexpr double kDrainRounds = 4;
// Evidence about loss, as the logarithm of its odds.
constexpr double kConvincing = 4;
constexpr Duration kLongestTrial = 200ms;
constexpr Duration kSuspicionLasts = 300ms;
// Less than this above the tolerated loss would take too long to try.
constexpr double kUnusualLoss = 0.01;
// So would this on a slow link, where even a short queue shows as delay.
constexpr double kStrayLossesPerSecond = 20;
constexpr double kLossMemory = 500;  // In datagrams.
// Two findings agree, and a pace is still the link's rate, within this factor.
constexpr double kSameRate = 1.25;
constexpr double kOverrunLoss = 0.15;   // Of a pace that is that much too high, less a margin.
constexpr double kSlowestGrowth = 0.1;  // Of a proven pace, in a second.
constexpr double kLargestProvenStep = 0.03;
constexpr Duration kFindingMemory = 10s;

Duration arriving(const RateFinder::Transit& first, const RateFinder::Transit& last) {
  return static_cast<std::int32_t>(last.arrival_microseconds - first.arrival_microseconds) * 1us;
}

bool is_same_rate(double a, double b) { return a < b * kSameRate && b < a * kSameRate; }

}  // namespace

void RateFinder::Tally::add(const Tally& other) {
  bytes += other.bytes;
  seconds += other.seconds;
  in_time += other.in_time;
  missing += other.missing;
}

void RateFinder::note_delivery(const Delivery& delivery) {
  if (!round_.first) return;
  round_.bytes += static_cast<double>(delivery.bytes);
  if (delivery.missing > 0 && delivery.last_missing < round_.begins) return;
  round_.in_time += static_cast<double>(delivery.in_time);
  round_.missing += static_cast<double>(delivery.missing);
}

void RateFinder::start_afresh(Instant now) {
  round_ = {.begins = now};
  symptoms_in_a_row_ = 0;
  end_spell();
}

void RateFinder::note_pause(Instant now) {
  start_afresh(now);
  if (is_confirmed_) return;
  trial_.reset();
  pace_ = kUnpaced;
}

void RateFinder::end_spell() {
  spell_ = {};
  excess_ = 0;
}

Duration RateFinder::delay_of(const Transit& transit) {
  const std::uint32_t taken = transit.arrival_microseconds - transit.sent.time_since_epoch() / 1us;
  if (!least_transit_ || static_cast<std::int32_t>(taken - *least_transit_) < 0) least_transit_ = taken;
  return (taken - *least_transit_) * 1us;
}

void RateFinder::note_transit(TrafficClass traffic_class, const Transit& transit, Instant now) {
  const Duration delay = delay_of(transit);
  const Duration change = std::chrono::abs(delay - std::exchange(last_delay_[raw(traffic_class)], delay));
  jitter_ += (std::min<Duration>(change, kShortestRound) - jitter_) / 16;
  if (transit.sent < round_.begins) return;
  if (!round_.first) round_.first = transit;
  std::optional<Duration>& least = round_.least_delay[raw(traffic_class)];
  least = std::min(least.value_or(delay), delay);
  round_.greatest_delay = std::max(round_.greatest_delay, delay);
  // Behind a deep queue, what was sent in a moment takes long to arrive.
  const Duration length = std::max(transit.sent - round_.first->sent, arriving(*round_.first, transit));
  if (length < std::max(kShortestRound, 10 * jitter_) || round_.count() < kFewestInRound) return;
  const Round round = end_round(transit, now);
  trial_ ? judge_trial(round, now) : watch(round, now);
}

RateFinder::Round RateFinder::end_round(const Transit& last, Instant now) {
  Round round = std::exchange(round_, {.begins = round_.begins, .first = last});
  const Duration length = last.sent - round.first->sent;
  round.seconds = std::max(arriving(*round.first, last), length / 2) / 1.0s;
  round.round_trips = round.seconds / std::max<double>((now - last.sent) / 1.0s, round.seconds);
  // Bursts wait for the pace even when there is room. Then the rate delivered says nothing of the link's.
  round.was_limited &= round.bytes * kSameRate > pace_ * (length / 1.0s) * (1 - round.loss());
  // An underlay may let one class pass the queue that the others stand in.
  const Duration delay = **std::max_element(round.least_delay.begin(), round.least_delay.end());
  // A few datagrams are no queue. But a trial cannot cure a delay just by sending fewer within it.
  const bool is_unchanged =
      trial_ && trial_->first_delay > kFirstStandingDelay && delay > trial_->first_delay * 9 / 10;
  if (delay > kStandingDelay + 2 * jitter_ &&
      (round.rate() * (delay / 1.0s) > 2 * kUsualDatagram || is_unchanged))
    round.standing_delay = delay;
  *least_transit_ += std::min<Duration>(length, 1h) / kClockDriftPart / 1us;
  return round;
}

void RateFinder::watch(const Round& round, Instant now) {
  const bool is_pressing = is_pace_proven() && round.was_limited;
  const bool is_queueing =
      round.standing_delay > (is_confirmed_ || round.missing > 0 ? 0ns : kFirstStandingDelay + 2 * jitter_);
  const bool met_a_queue = round.rate() * ((round.greatest_delay - 2 * jitter_) / 1.0s) > kUsualDatagram;
  spell_.add(round);
  excess_ += round.missing - round.count() * (tolerated_loss_ + kUnusualLoss) -
             (met_a_queue ? 0 : kStrayLossesPerSecond * round.seconds);
  const double chance = (met_a_queue && is_pressing && pace_ > ceiling_ / kTrialPace ? 0.5 : 2.5) +
                        2 * std::sqrt(spell_.count() * tolerated_loss_);
  const bool is_dropping = round.missing > 0 && excess_ > chance;
  const bool can_slow_down = round.rate() >= kSlowestPace;
  const bool is_unexplained = tolerated_loss_ < kUnusualLoss && (excess_ > 0 || pace_ != kUnpaced);
  if (can_slow_down && (is_pressing || is_queueing || is_unexplained))
    suspicious_until_ = now + kSuspicionLasts;
  if (!(is_queueing || is_dropping) || !can_slow_down) {
    symptoms_in_a_row_ = 0;
    if (excess_ <= 0) end_spell();
    recent_loss_ += (round.loss() - recent_loss_) * std::min(round.count() / kLossMemory, 1.0);
    tolerated_loss_ = std::min(tolerated_loss_, 4 * recent_loss_);
    return speed_up(round, now);
  }
  if (++symptoms_in_a_row_ < 2 && !is_pressing) return;

  // A second queue at the same rate, behind a higher pace, is proof that need not wait for the trial.
  is_confirmed_ |= is_queueing && round.was_limited && is_same_rate(spell_.rate(), ceiling_);
  trial_ = Trial{.symptom = spell_,
                 .is_for_loss = is_dropping,
                 .was_overrun = round.was_limited && round.loss() > own_loss() + kOverrunLoss,
                 .may_go_slower = is_queueing || is_confirmed_,
                 .earlier_pace = pace_,
                 .began = now,
                 .first_delay = round.standing_delay};
  set_pace(std::min(spell_.rate() / (1 - own_loss()), pace_) * trial_share(round), now);
}

double RateFinder::trial_share(const Round& round) {
  const double drain = (round.standing_delay / 1.0s) / (kDrainRounds * round.seconds / round.round_trips);
  return std::min(1 - drain, kTrialPace);
}

// The pace rises while it is in use, in ever larger steps, and is lifted once the finding is stale.
void RateFinder::speed_up(const Round& round, Instant now) {
  if (round.rate() > ceiling_ * kSameRate * kSameRate) is_confirmed_ = false;
  if (!round.was_limited && now < found_ + kFindingMemory) return;
  // If this delay is a queue, the present pace will show it.
  if (round.standing_delay > 0ns && round.was_limited && round.rate() < pace_ * kTrialPace) return;
  pace_ *= std::pow(1 + step_, round.round_trips);
  step_ = std::min(step_ * std::pow(1.3, round.round_trips), is_pace_proven() ? kLargestProvenStep : 1);
  if (pace_ > 3 * ceiling_ && !round.was_limited) pace_ = kUnpaced;
}

void RateFinder::set_pace(double pace, Instant now) {
  pace_ = std::max(pace, kSlowestPace);
  start_afresh(now);
}

void RateFinder::judge_trial(const Round& round, Instant now) {
  Trial& trial = *trial_;
  trial.result.add(round);
  // While the queue stands, the link works as fast as it can.
  if (round.standing_delay > 0ns) {
    trial.symptom.add({round.bytes, round.seconds});
    pace_ = std::clamp(trial.symptom.rate() / (1 - own_loss()) * trial_share(round), kSlowestPace, pace_);
  }
  const Outcome of_loss = trial.is_for_loss ? loss_outcome(now) : Outcome::kCured;
  const Outcome outcome = of_loss == Outcome::kCured ? delay_outcome(round) : of_loss;
  if (outcome == Outcome::kOpen) return;
  // The rate may have been overestimated, or others may have taken the room.
  if (outcome == Outcome::kPersists && std::exchange(trial.may_go_slower, false)) {
    trial.began = now;
    trial.result = {};
    trial.least_delay.reset();
    return set_pace(pace_ * 0.6, now);
  }
  if (of_loss == Outcome::kPersists) {
    trial.result.add(trial.symptom);
    tolerate(trial.result.loss());
  }
  if (outcome == Outcome::kCured) {
    note_full(round, now);
  } else {
    *least_transit_ += round.standing_delay / 1us;
    suspicious_until_ = {};
    set_pace(is_confirmed_ ? trial.earlier_pace : kUnpaced, now);
  }
  trial_.reset();
}

// Wald's sequential test: has the loss stayed, or is seven eighths of its rise gone?
RateFinder::Outcome RateFinder::loss_outcome(Instant now) const {
  const double stayed = std::min(trial_->symptom.loss(), 0.9);
  const double gone = own_loss() + (stayed - own_loss()) / 8;
  const double evidence = trial_->result.missing * std::log(stayed / gone) +
                          trial_->result.in_time * std::log((1 - stayed) / (1 - gone));
  if (std::abs(evidence) < kConvincing && now < trial_->began + kLongestTrial) return Outcome::kOpen;
  return evidence < -kConvincing / 2 || trial_->result.missing == 0 ? Outcome::kCured : Outcome::kPersists;
}

RateFinder::Outcome RateFinder::delay_outcome(const Round& round) {
  if (round.standing_delay == 0ns) return Outcome::kCured;
  const std::optional<Duration> before = std::exchange(trial_->least_delay, round.standing_delay);
  const bool is_draining = !before || (*before - round.standing_delay) / 1.0s > round.seconds / 50;
  return is_draining ? Outcome::kOpen : Outcome::kPersists;
}

void RateFinder::note_full(const Round& round, Instant now) {
  const double found = std::min(trial_->symptom.rate() / (1 - own_loss()), trial_->earlier_pace);
  // The first proof is that a much higher pace delivered no more.
  is_confirmed_ = (is_confirmed_ || trial_->was_overrun) && is_same_rate(found, ceiling_);
  step_ = is_confirmed_ ? kSlowestGrowth * round.seconds : kSameRate - 1;
  // A pause of either host makes the rate seem lower, and nothing makes it seem higher.
  ceiling_ = is_confirmed_ ? std::max(found, ceiling_ / (1 + kLargestProvenStep)) : found;
  found_ = now;
  suspicious_until_ = now + kSuspicionLasts;
  set_pace(ceiling_, now);
}

// A wide margin is safe: on a full link repairs add to the load, so the loss soon outgrows it.
void RateFinder::tolerate(double loss) {
  recent_loss_ = std::min(std::max(loss, own_loss()), 0.8);
  tolerated_loss_ = std::max(tolerated_loss_, std::min(2 * recent_loss_, (1 + 2 * recent_loss_) / 3));
}

bool RateFinder::is_pace_proven() const {
  return is_confirmed_ &&
         (trial_ ? trial_->symptom.rate() * kSameRate > ceiling_ : pace_ < ceiling_ * kSameRate);
}

}  // namespace plantain
