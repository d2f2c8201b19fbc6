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
// A route's own delay changes by no more than this in a second, or keeps below the second figure.
constexpr double kMildGrowth = 0.45;
constexpr Duration kMildDelay = 100ms;
constexpr Duration kMostToleratedDelay = 400ms;
// A trial sends this part of what was delivered, or less, so as to drain the queue in about so many rounds.
constexpr double kTrialPace = 0.9;
constexpr double kDrainRounds = 4;
constexpr double kDeepTrialPace = 0.5;  // Behind more delay than any route has.
// A trial that fails goes on at this part of its pace, if it is not nearly so slow yet. It does so without
// any sign of a queue, as behind a policer, only if its rounds are quick or the loss is a flood's.
constexpr double kSlowerTrial = 0.6;
constexpr double kNearlySlower = 0.65;
constexpr double kQuickRoundSeconds = 0.05;
// Evidence about loss, as the logarithm of its odds.
constexpr double kConvincing = 4;
constexpr double kLongestTrialSeconds = 0.2;  // Of answers, which begin only after a round trip.
constexpr Duration kSuspicionLasts = 300ms;
// Less than this above the tolerated loss would take too long to try.
constexpr double kUnusualLoss = 0.01;
// So would this on a slow link, where even a short queue shows as delay.
constexpr double kStrayLossesPerSecond = 20;
constexpr Duration kLongestUnnoticedOutage = 200ms;  // A longer one is a silence.
constexpr double kFloodLoss = 0.5;
constexpr double kLossMemory = 500;  // In datagrams.
// Two findings agree, and a pace is still the link's rate, within this factor.
constexpr double kSameRate = 1.25;
constexpr double kOverrunLoss = 0.15;   // Of a pace that is that much too high, less a margin.
constexpr double kSlowestGrowth = 0.1;  // Of a proven pace, in a second.
constexpr double kLargestProvenStep = 0.03;
// The pace takes a step each round trip, but a long link must not wait for so few.
constexpr double kLongestStepSeconds = 0.05;
constexpr double kMostStepsInRoundTrip = 6;
constexpr double kMostStepsInRound = 1.6;  // A slow link's rounds are long.
// What a retest may send, in ceilings, and once it has succeeded, in what the link has delivered.
constexpr double kMostRetested = 1.45;
constexpr double kMostAhead = 8;
// A link has grown once it has carried more than so many ceilings, by more than a shaper lets pass.
constexpr double kGrown = 1.15;
constexpr double kBucketBytes = 8 << 10;
constexpr double kBucketSeconds = 0.02;
// A pace that has held nothing back for this long is stale.
constexpr Duration kPaceMemory = 1s;
constexpr Duration kLongestSmoothing = 5ms;
constexpr Duration kLongestStaleWait = 100ms;
constexpr Duration kLongestVoided = 400ms;
constexpr Duration kPauseAnswered = 60ms;
// A host that pauses for more of the time runs in turns, and a backlog in its socket passes for a queue.
constexpr double kMostPausedShare = 0.3;
constexpr std::chrono::duration<double> kPauseMemory = 1s;
constexpr Duration kFindingMemory = 10s;

bool is_same_rate(double a, double b) { return a < b * kSameRate && b < a * kSameRate; }

}  // namespace

void RateFinder::Tally::add(const Tally& other) {
  bytes += other.bytes;
  seconds += other.seconds;
  in_time += other.in_time;
  missing += other.missing;
  losses.add(other.losses);
}

// By three deviations, or a lossy link would pass for flooded now and then.
bool RateFinder::Tally::is_flood() const { return missing > kFloodLoss * count() + 1.5 * std::sqrt(count()); }

void RateFinder::note_delivery(const Delivery& delivery) {
  if (trial_ && delivery.first_sent < round_.begins)
    trial_->missing_before += static_cast<double>(delivery.missing);
  if (!round_.first) return;
  round_.is_blurred |= delivery.is_blurred;
  round_.bytes += static_cast<double>(delivery.bytes + delivery.header_bytes);
  round_.report_bytes += static_cast<double>(delivery.report_bytes);
  if (delivery.first_sent < round_.begins) return;
  round_.in_time += static_cast<double>(delivery.in_time);
  round_.missing += static_cast<double>(delivery.missing);
  round_.losses.add(delivery.losses);
}

void RateFinder::start_afresh(Instant now) {
  round_ = {.begins = now};
  symptoms_in_a_row_ = 0;
  end_spell();
}

// Behind a queue, too, unpaced bursts arrive whole and far apart. Then a poll decides: a host that was late
// has caught up when it answers.
void RateFinder::note_pause(Instant now) {
  const auto is_queueing = [](const DelayGauge& gauge) { return gauge.lasting() > kFirstStandingDelay; };
  if (!is_confirmed_ && !are_answers_paced() && std::ranges::any_of(delays_, is_queueing)) {
    doubtful_pause_ = now;
  } else if (!is_confirmed_) {
    doubt_guess(now);
  } else if (now < may_restart_until_) {
    start_afresh(now);
  }
}

void RateFinder::note_busy_host(Instant now) { is_confirmed_ ? start_afresh(now) : drop_guess(now); }

void RateFinder::note_gap(Duration gap, Instant now) {
  if (!are_answers_paced() || gap <= time_to_send(2 * kUsualDatagram, pace_)) return;
  // Several workers tell of the same gap.
  const Duration since_last = std::max(now - std::exchange(last_gap_, now), 0ns);
  paused_share_ =
      paused_share_ * std::exp(-since_last / kPauseMemory) + std::min(gap, since_last) / kPauseMemory;
  if (!is_confirmed_) doubt_guess(now);
}

void RateFinder::note_poll(TrafficClass traffic_class, Duration round_trip, Instant now) {
  const DelayGauge& gauge = delays_[raw(traffic_class)];
  if (!is_confirmed_ && now < doubtful_pause_ + kPauseAnswered && gauge.lasting() > kFirstStandingDelay &&
      gauge.beyond_least(round_trip) < kFirstStandingDelay) {
    drop_guess(now);
  }
}

// A host that is late now and then builds no long queue and loses little. If the link does, what waits behind
// the pace would flood it.
void RateFinder::doubt_guess(Instant now) {
  const bool is_beyond_lateness =
      longest_queue_ >= kMildDelay || (trial_ && trial_->is_for_loss && trial_->symptom.is_flood());
  if (!is_beyond_lateness || paused_share_ > kMostPausedShare) drop_guess(now);
}

void RateFinder::drop_guess(Instant now) {
  trial_.reset();
  set_pace(kUnpaced, now);
  start_afresh(now);
}

// A pace that is stale, or above the rate, smooths bursts and does not rise for them. What it would hold back
// for long tests the link anew.
void RateFinder::note_limited(Duration waited, Instant now) {
  const bool only_smooths = is_stale_ || (is_confirmed_ && pace_ > ceiling_ / kTrialPace);
  round_.was_limited |= !only_smooths || waited > kLongestSmoothing;
  if (waited <= kLongestStaleWait) return;
  last_needed_ = now;
  if (is_stale_) drop_guess(now);
}

void RateFinder::review(unsigned workers, Instant now) {
  workers_ = workers;
  if (now > delay_last_seen_ + kFindingMemory) tolerated_delay_ = {};
  if (now > last_near_ceiling_ + kFindingMemory) is_confirmed_ = false;
  if (pace_ == kUnpaced || now < last_needed_ + kPaceMemory) return;
  is_stale_ = true;
  if (trial_ || (!is_confirmed_ && now > last_needed_ + kFindingMemory)) drop_guess(now);
}

void RateFinder::forget() {
  const auto delays = delays_;
  *this = RateFinder(scope_);
  delays_ = delays;
}

RateFinder RateFinder::set_apart(TrafficClass traffic_class) {
  RateFinder own(Scope::kOneClass);
  std::swap(own.delays_[raw(traffic_class)], delays_[raw(traffic_class)]);
  return own;
}

void RateFinder::end_spell() {
  spell_ = {};
  excess_ = 0;
}

void RateFinder::note_transit(TrafficClass traffic_class, const Transit& transit, Instant now) {
  DelayGauge& gauge = delays_[raw(traffic_class)];
  const DelayGauge slowest = std::ranges::max(delays_, {}, &DelayGauge::lasting);
  const Sample sample{traffic_class, transit.sent, gauge.measure(transit, slowest, now), transit.odometer};
  jitter_ += (std::min<Duration>(gauge.change(), kShortestRound) - jitter_) / 16;
  answered_.push_back(sample.sent);
  if (trial_) {
    trial_->greatest_delay = std::max(trial_->greatest_delay, gauge.lasting());
    if (!trial_->is_mild) longest_queue_ = std::max(longest_queue_, trial_->greatest_delay);
  }
  if (sample.sent < round_.begins) {
    last_needed_ = now;
    return;
  }
  if (!round_.first) round_.first = sample;
  std::optional<Duration>& least = round_.least_delay[raw(traffic_class)];
  least = std::min(least.value_or(sample.delay), sample.delay);
  round_.greatest_delay = std::max(round_.greatest_delay, sample.delay);
  // Behind a deep queue, what was sent in a moment takes long to arrive.
  const Duration length =
      sample.sent - round_.first->sent + std::max(sample.delay - round_.first->delay, 0ns);
  // It ends in the class in which it began, if it can: another's delay would count as the time that it took.
  const int patience = traffic_class == round_.first->traffic_class ? 1 : 3;
  // The workers may be answered in turn, and a round must hear from all.
  if (length < patience * std::max({kShortestRound, 10 * jitter_, workers_ * kAcknowledgementDelay}) ||
      round_.count() < patience * kFewestInRound)
    return;
  const Round round = end_round(sample, now);
  trial_ ? judge_trial(round, now) : watch(round, now);
}

// Workers are answered at different times, so what is acknowledged during a round is only roughly what was
// sent in it. The odometer is exact, but for the losses.
void RateFinder::count_bytes(Round& round, const Sample& last) const {
  round.proven_bytes = round.bytes;
  if (scope_ == Scope::kOneClass) return;
  const double arrived = 1 - round.loss();
  round.bytes = round.proven_bytes += round.report_bytes * arrived;
  // Repairs may be lost far more often than first attempts.
  const double most = round.proven_bytes * (workers_ > 1 ? 2 : kSameRate);
  if (const auto sent = static_cast<std::int32_t>(last.odometer - round.first->odometer); sent > 0)
    round.bytes = std::lerp(round.bytes, std::min(sent * arrived, most), arrived);
}

RateFinder::Round RateFinder::end_round(const Sample& last, Instant now) {
  Round round = std::exchange(round_, {.begins = round_.begins, .first = last});
  count_bytes(round, last);
  const Duration length = last.sent - round.first->sent;
  // Pauses may void only half of the time, or a pace would never be tested again on hosts that keep stalling.
  may_restart_until_ =
      std::clamp(may_restart_until_ + 2 * length, now - kLongestVoided, now + kLongestVoided);
  round.sending_seconds = length / 1.0s;
  round.seconds = std::max(length + last.delay - round.first->delay, length / 2) / 1.0s;
  round.round_trip = std::max<double>((now - last.sent) / 1.0s, round.seconds);
  // Bursts wait for the pace even when there is room. Then the rate delivered says nothing of the link's.
  round.was_limited &=
      round.bytes * kSameRate > pace_at(round.first->sent) * round.sending_seconds * (1 - round.loss());
  // An underlay may let one class pass the queue that the others stand in.
  round.delay = **std::max_element(round.least_delay.begin(), round.least_delay.end());
  round.growth = (round.delay - std::exchange(last_round_delay_, round.delay)) / 1.0s / round.seconds;
  // A few datagrams are no queue. But a trial cannot cure a delay just by sending fewer within it.
  const Duration delay = round.delay - tolerated_delay_;
  const bool is_unchanged = trial_ && trial_->first_delay > (is_confirmed_ ? 0ns : kFirstStandingDelay) &&
                            delay > trial_->first_delay * 9 / 10;
  // Evenly paced datagrams above a known rate show a queue sooner: it grows.
  const bool is_filling =
      !trial_ && is_pace_proven() && round.was_limited && round.growth > kLargestProvenStep;
  const double datagrams = round.rate() * (delay / 1.0s) / kUsualDatagram;
  if ((scope_ == Scope::kLink || delay > kMildDelay) && delay > kStandingDelay + 2 * jitter_ &&
      (datagrams > (is_filling ? 0.75 : 2) || is_unchanged))
    round.standing_delay = delay;

  if (round.was_limited || (trial_ && round.standing_delay > 0ns)) last_needed_ = now;
  if (round.rate() > ceiling_ / 2) last_near_ceiling_ = now;
  if (round.delay > tolerated_delay_ / 2) delay_last_seen_ = now;
  return round;
}

void RateFinder::watch(const Round& round, Instant now) {
  const bool is_pressing = is_pace_proven() && round.was_limited;
  // A sender that was late makes up for it with a short queue, at a rate that is not the link's.
  const bool is_near_rate = is_confirmed_ && round.rate() * kSameRate > ceiling_;
  const bool is_queueing = round.standing_delay > 0ns && (is_near_rate || round.missing > 0 ||
                                                          round.delay > kFirstStandingDelay + 2 * jitter_);
  const bool met_a_queue = round.rate() * ((round.greatest_delay - 2 * jitter_) / 1.0s) > kUsualDatagram;
  Tally counted = round;
  if (round.is_blurred && spell_.seconds > 0) counted.bytes = counted.seconds = 0;
  spell_.add(counted);
  excess_ += round.missing - round.count() * (tolerated_loss_ + kUnusualLoss) -
             (met_a_queue ? 0 : kStrayLossesPerSecond * round.seconds);
  if (is_queueing || excess_ > 0 || (round.standing_delay > 0ns && round.growth > kLargestProvenStep)) {
    last_filling_ = now;
    filling_rate_ = round.rate();
  }
  const double chance = (met_a_queue && is_pressing && pace_ > ceiling_ / kTrialPace ? 0.5 : 2.5) +
                        2 * std::sqrt(spell_.count() * tolerated_loss_);
  const bool is_dropping = round.missing > 0 && excess_ > chance &&
                           ((is_pressing && spell_.loss() < kOverrunLoss) || !is_outage(spell_.losses));
  const bool can_slow_down =
      round.rate() - round.report_bytes * (1 - round.loss()) / round.seconds >= kSlowestPace;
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
  const bool is_mild = !is_dropping && !is_confirmed_ && round.growth < kMildGrowth * (1 - round.growth);
  is_stale_ = false;
  // An earlier trial may have been too fast to end a flood's loss. Making up for that would keep the flood
  // up.
  if (is_dropping && spell_.loss() > kFloodLoss) recent_loss_ = tolerated_loss_ = 0;
  trial_ = Trial{.symptom = spell_,
                 .is_for_loss = is_dropping,
                 .was_overrun = round.was_limited &&
                                std::min(round.loss(), kSameRate * spell_.loss()) > own_loss() + kOverrunLoss,
                 .is_mild = is_mild,
                 .may_go_slower = (is_queueing || is_confirmed_ || met_a_queue ||
                                   round.round_trip < kQuickRoundSeconds || round.loss() > kFloodLoss) &&
                                  !is_mild,
                 .earlier_pace = pace_,
                 .first_delay = round.standing_delay,
                 .greatest_delay = round.delay};
  // The step to a longer route is no measure of the rate.
  if (is_mild && round.rate() > spell_.rate() * kSameRate) trial_->symptom = round;
  // Reports do not slow down. With no queue in sight, the data must not make up for that. Behind one it
  // makes up for half, or too little might leave to end a round.
  spared_for_reports_ = (met_a_queue || is_queueing ? 0.5 : 1) * round.report_bytes / round.seconds;
  trial_->symptom.bytes += spared_for_reports_ * trial_->symptom.loss() * trial_->symptom.seconds;
  set_pace(std::min(trial_->symptom.rate() / (1 - own_loss()), pace_) * trial_share(round), now);
  start_afresh(now);
}

// A full link delivers between its losses. An outage ends of itself, which would pass for a cure.
bool RateFinder::is_outage(const Span& losses) const {
  return losses.last - kLongestUnnoticedOutage < losses.first &&
         std::ranges::none_of(answered_,
                              [&](Instant sent) { return sent > losses.first && sent < losses.last; });
}

double RateFinder::trial_share(const Round& round) {
  const double drain = (round.standing_delay / 1.0s) / (kDrainRounds * round.round_trip);
  return round.delay > kMostToleratedDelay ? kDeepTrialPace : std::min(1 - drain, kTrialPace);
}

// While it is in use the pace rises in ever larger steps, which tests the finding again and again.
void RateFinder::speed_up(const Round& round, Instant now) {
  const double carried = round.proven_bytes / (1 - own_loss());
  const double seconds = std::max(round.seconds, round.sending_seconds);
  surplus_ = std::max(surplus_ + carried - ceiling_ * kGrown * seconds, 0.0);
  if (surplus_ > std::max(kBucketBytes, ceiling_ * kBucketSeconds)) {
    is_outgrown_ = true;
    is_confirmed_ = false;
    step_ = std::max(step_, kSameRate - 1);
  }
  if (!round.was_limited) return;
  // If this delay is a queue, the present pace will show it.
  if (round.standing_delay > 0ns && round.rate() < pace_ * kTrialPace) return;
  const double step_seconds =
      std::min(round.round_trip, std::max(kLongestStepSeconds, round.round_trip / kMostStepsInRoundTrip));
  const double steps = std::min(round.seconds / step_seconds, kMostStepsInRound);
  const double most = is_outgrown_ ? kMostAhead * carried / seconds : kMostRetested * ceiling_;
  // On a long link the steps would get there before any answer, and only waste time.
  if (is_outgrown_ && round.round_trip > 3 * kLongestStepSeconds) set_pace(std::max(most, pace_), now);
  set_pace(std::max(std::min(pace_ * std::pow(1 + step_, steps), most), pace_), now);
  const bool is_in_doubt = surplus_ > 0 || !is_pace_proven();
  step_ = std::min(step_ * std::pow(is_in_doubt ? 2 : 1.3, steps), is_in_doubt ? 1 : kLargestProvenStep);
}

void RateFinder::set_pace(double pace, Instant now) {
  if (pace == pace_) return;
  if (pace == kUnpaced) longest_queue_ = {};
  paced_since_ = pace == kUnpaced ? kNever : std::min(paced_since_, now);
  earlier_paces_.emplace_back(now, std::exchange(pace_, std::max(pace, kSlowestPace + spared_for_reports_)));
  last_needed_ = now;
}

// It is asked in rising order.
double RateFinder::pace_at(Instant sent) {
  while (!earlier_paces_.empty() && earlier_paces_.front().first <= sent) earlier_paces_.pop_front();
  return earlier_paces_.empty() ? pace_ : earlier_paces_.front().second;
}

void RateFinder::judge_trial(const Round& round, Instant now) {
  Trial& trial = *trial_;
  trial.result.add(round);
  // No queue of ours grows at this pace, so the rate is no longer what explains the delay.
  trial.slowed_delay = trial.slowed_delay.value_or(round.delay);
  if (!trial.is_for_loss && round.delay > *trial.slowed_delay + kFirstStandingDelay / 2 + 2 * jitter_) {
    is_confirmed_ = false;
    trial.is_mild = true;
  }
  // Nor does a route's own delay go on rising so far.
  if (trial.is_mild && round.standing_delay > trial.first_delay + kMildDelay) {
    trial.is_mild = false;
    trial.may_go_slower = true;
    trial.first_delay = round.standing_delay;
  }
  // While the queue stands, the link works as fast as it can.
  if (round.standing_delay > 0ns && !round.is_blurred) {
    trial.symptom.add({round.bytes, round.seconds});
    const double pace = trial.symptom.rate() / (1 - own_loss()) * trial_share(round);
    if (!trial.is_mild) set_pace(std::min(pace, pace_), now);
  }
  const Outcome of_loss = trial.is_for_loss ? loss_outcome() : Outcome::kCured;
  const Outcome outcome = of_loss == Outcome::kCured ? delay_outcome(round) : of_loss;
  if (outcome == Outcome::kOpen) return;
  trial.may_go_slower |= of_loss == Outcome::kPersists && trial.result.loss() < trial.symptom.loss() / 2;
  // The rate may have been overestimated, or others may have taken the room.
  if (outcome == Outcome::kPersists && std::exchange(trial.may_go_slower, false) &&
      pace_ > trial.symptom.rate() * kNearlySlower) {
    trial.result = {};
    trial.least_delay.reset();
    set_pace(pace_ * kSlowerTrial, now);
    return start_afresh(now);
  }
  if (of_loss == Outcome::kPersists) {
    trial.result.add(trial.symptom);
    tolerate(trial.result.loss());
  }
  end_trial(outcome, round, now);
}

void RateFinder::end_trial(Outcome outcome, const Round& round, Instant now) {
  const Trial& trial = *trial_;
  if (outcome == Outcome::kCured) {
    note_full(round, now);
  } else {
    if (round.standing_delay > 0ns) delays_ = {};
    suspicious_until_ = {};
    set_pace(is_confirmed_ ? trial.earlier_pace : kUnpaced, now);
    is_confirmed_ &= trial.is_for_loss;
    if (!is_confirmed_) step_ = kSameRate - 1;
    start_afresh(now);
  }
  // A delay that comes and goes of itself passes for cured. A queue can be made longer than it ever was.
  const bool may_be_the_routes = trial.is_mild || (!trial.is_for_loss && trial.greatest_delay < kMildDelay);
  const bool has_overflowed =
      outcome == Outcome::kCured && trial.missing_before > 2 + 2 * trial.result.missing;
  if (is_confirmed_ || has_overflowed) {
    tolerated_delay_ = {};
  } else if (may_be_the_routes && outcome == Outcome::kCured) {
    tolerate(trial.greatest_delay, now);
  }
  trial_.reset();
}

// Wald's sequential test: has the loss stayed, or is seven eighths of its rise gone?
RateFinder::Outcome RateFinder::loss_outcome() const {
  // A trial begins when chance has made the loss look its worst, by some two deviations.
  const double rise = std::min(trial_->symptom.loss(), 0.9) - own_loss();
  const double stayed = own_loss() + rise / (1 + 2 / std::sqrt(trial_->symptom.missing));
  const double gone = own_loss() + (stayed - own_loss()) / 8;
  // A loss shows only by a later arrival, so what is known of each worker always ends with an arrival.
  const double in_time = std::max(trial_->result.in_time - workers_, 0.0);
  const double evidence =
      trial_->result.missing * std::log(stayed / gone) + in_time * std::log((1 - stayed) / (1 - gone));
  if (std::abs(evidence) < kConvincing && trial_->result.seconds < kLongestTrialSeconds)
    return Outcome::kOpen;
  return evidence < -kConvincing / 2 || trial_->result.missing == 0 ? Outcome::kCured : Outcome::kPersists;
}

RateFinder::Outcome RateFinder::delay_outcome(const Round& round) {
  if (round.standing_delay == 0ns) return Outcome::kCured;
  // One round is too little to tell whether a long queue drains.
  spell_.add(round);
  if (trial_->least_delay && spell_.seconds < round.standing_delay / 2.0s) return Outcome::kOpen;
  const std::optional<Duration> before = std::exchange(trial_->least_delay, round.standing_delay);
  const bool is_draining = !before || (*before - round.standing_delay) / 1.0s > spell_.seconds / 50;
  end_spell();
  return is_draining ? Outcome::kOpen : Outcome::kPersists;
}

void RateFinder::note_full(const Round& round, Instant now) {
  // What an earlier trial took for the link's own loss has ended too.
  if (trial_->result.missing == 0 && trial_->result.count() * own_loss() > kConvincing)
    recent_loss_ = tolerated_loss_ = 0;
  const double found = std::min(trial_->symptom.rate() / (1 - own_loss()), trial_->earlier_pace);
  // The first proof is that a much higher pace delivered no more.
  is_confirmed_ = (is_confirmed_ || trial_->was_overrun) && is_same_rate(found, ceiling_);
  step_ = is_confirmed_ ? kSlowestGrowth * round.seconds : kSameRate - 1;
  // A pause of either host makes the rate seem lower, and nothing makes it seem higher. So it falls far only
  // on two findings.
  const double least = std::min(std::exchange(last_found_, found), ceiling_ / (1 + kLargestProvenStep));
  ceiling_ = is_confirmed_ ? std::max(found, least) : found;
  found_ = last_near_ceiling_ = now;
  surplus_ = 0;
  is_outgrown_ = false;
  suspicious_until_ = now + kSuspicionLasts;
  set_pace(ceiling_, now);
  symptoms_in_a_row_ = 0;
  end_spell();
}

// A wide margin is safe: on a full link repairs add to the load, so the loss soon outgrows it.
void RateFinder::tolerate(double loss) {
  recent_loss_ = std::min(std::max(loss, own_loss()), 0.8);
  tolerated_loss_ = std::max(tolerated_loss_, std::min(2 * recent_loss_, (1 + 2 * recent_loss_) / 3));
}

void RateFinder::tolerate(Duration delay, Instant now) {
  tolerated_delay_ = std::min(delay * 5 / 4, kMostToleratedDelay);
  delay_last_seen_ = now;
}

double RateFinder::proven_rate(double capacity) const {
  if (is_pace_proven()) return std::min(ceiling_, capacity);
  return pace_ < capacity ? kUnpaced : capacity;
}

bool RateFinder::is_filling_below(double rate, Instant now) const {
  return filling_rate_ < rate && (trial_ || now < last_filling_ + kSuspicionLasts);
}

bool RateFinder::is_pace_proven() const {
  return is_confirmed_ && !is_stale_ &&
         (trial_ ? trial_->symptom.rate() * kSameRate > ceiling_ : pace_ < ceiling_ * kSameRate);
}

}  // namespace plantain
