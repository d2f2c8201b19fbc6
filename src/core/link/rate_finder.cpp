#include "core/link/rate_finder.hpp"

#include <cmath>
#include <utility>

#include "core/link/link_constants.hpp"

namespace plantain {
namespace {

constexpr Duration kShortestRound = 20ms;
constexpr std::size_t kFewestInRound = 8;
// Half of the slowest link that is supported. Nothing is paced below it.
constexpr double kSlowestPace = 500e3 / 8;
// With the jitter, what a queue in the underlay may add to every class.
constexpr Duration kStandingDelay = 1500us;
constexpr int kClockDriftPart = 5000;
// A trial drains the queue in about this long.
constexpr Duration kDrainTime = 100ms;
// A trial must expect so many losses before their absence tells anything.
constexpr double kLossesToJudge = 6;
constexpr Duration kLongestTrial = 600ms;
// Less than this above the usual loss would take too long to try.
constexpr double kUnusualLoss = 0.02;
// Two findings agree, and a pace is still the link's rate, within this factor.
constexpr double kSameRate = 1.25;
constexpr double kSmallestStep = 0.004;
constexpr Duration kFindingMemory = 10s;

double share(std::size_t missing, std::size_t arrived) {
  return static_cast<double>(missing) / static_cast<double>(std::max<std::size_t>(missing + arrived, 1));
}

}  // namespace

void RateFinder::note_delivery(const Delivery& delivery) {
  if (!round_.first) return;
  round_.bytes += delivery.bytes;
  round_.arrived += delivery.arrived;
  if (delivery.last_missing >= round_.begins) round_.missing += delivery.missing;
}

void RateFinder::start_afresh(Instant now) {
  round_ = {.begins = now};
  symptoms_in_a_row_ = 0;
  lossy_spell_ = {};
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
  if (transit.sent < round_.first->sent + kShortestRound ||
      round_.arrived + round_.missing < kFewestInRound) {
    return;
  }

  const Round round = std::exchange(round_, {.begins = round_.begins, .first = transit});
  const Outcome outcome = outcome_of(round, transit);
  *least_transit_ += std::min<Duration>(outcome.length, 1h) / kClockDriftPart / 1us;
  if (trial_ ? judge_trial(round, outcome, now) : watch(round, outcome, now)) start_afresh(now);
}

RateFinder::Outcome RateFinder::outcome_of(const Round& round, const Transit& last) {
  const Duration length = last.sent - round.first->sent;
  const Duration arriving =
      static_cast<std::int32_t>(last.arrival_microseconds - round.first->arrival_microseconds) * 1us;
  const double rate = static_cast<double>(round.bytes) / (std::max(arriving, length / 2) / 1.0s);
  // An underlay may let one class pass the queue that the others stand in.
  const Duration standing = **std::max_element(round.least_delay.begin(), round.least_delay.end());
  lossy_spell_.arrived += round.arrived;
  lossy_spell_.missing += round.missing;
  const auto count = static_cast<double>(lossy_spell_.arrived + lossy_spell_.missing);
  const double excess = static_cast<double>(lossy_spell_.missing) - count * (usual_loss_ + kUnusualLoss);
  if (excess <= 0) lossy_spell_ = {};
  return {
      .rate = rate,
      .loss = share(lossy_spell_.missing, lossy_spell_.arrived),
      .standing_delay = standing,
      .length = length,
      .is_queueing = standing > kStandingDelay + 3 * jitter_ && rate * (standing / 1.0s) > 2 * kUsualDatagram,
      .is_dropping = round.missing > 0 && excess > 1.5 + 3 * std::sqrt(count * usual_loss_)};
}

bool RateFinder::watch(const Round& round, const Outcome& outcome, Instant now) {
  if (!(outcome.is_queueing || outcome.is_dropping) || outcome.rate < kSlowestPace) {
    symptoms_in_a_row_ = 0;
    if (round.missing == 0) usual_loss_ *= std::pow(1 - usual_loss_ / 8, round.arrived);
    speed_up(round, outcome, now);
    return false;
  }
  if (++symptoms_in_a_row_ < 2 && !(is_pace_proven() && round.was_limited)) return false;
  trial_ = Trial{.symptom = outcome, .earlier_pace = pace_, .began = now};
  const double drain = outcome.standing_delay / std::chrono::duration<double>(kDrainTime);
  pace_ = std::max(std::min(outcome.rate, pace_) * std::clamp(1 - drain, 0.5, 0.9), kSlowestPace);
  return true;
}

bool RateFinder::judge_trial(const Round& round, const Outcome& outcome, Instant now) {
  Trial& trial = *trial_;
  trial.arrived += round.arrived;
  trial.missing += round.missing;
  const double loss = share(trial.missing, trial.arrived);
  bool is_cured = true;
  if (trial.symptom.is_dropping) {
    const double expected = static_cast<double>(trial.arrived + trial.missing) * trial.symptom.loss;
    if (expected < kLossesToJudge && now < trial.began + kLongestTrial) return false;
    is_cured = loss - usual_loss_ <= (trial.symptom.loss - usual_loss_) / 3;
  }
  if (is_cured && outcome.is_queueing) {
    const std::optional<Duration> last = std::exchange(trial.last_delay, outcome.standing_delay);
    if (!last || outcome.standing_delay < *last - outcome.length / 50) return false;
    *least_transit_ += outcome.standing_delay / 1us;
    is_cured = false;
  }
  usual_loss_ = std::min(loss, 0.9);
  if (is_cured) {
    const double found = std::min(trial.symptom.rate / (1 - usual_loss_), trial.earlier_pace);
    is_confirmed_ = found < ceiling_ * kSameRate && ceiling_ < found * kSameRate;
    step_ = is_confirmed_ ? kSmallestStep : kSameRate - 1;
    pace_ = ceiling_ = found;
    found_ = now;
  } else {
    pace_ = trial.earlier_pace;
  }
  trial_.reset();
  return true;
}

// A proven pace creeps up only while it is in use, in ever larger steps. Any other is soon lifted altogether.
void RateFinder::speed_up(const Round& round, const Outcome& outcome, Instant now) {
  if (outcome.rate > ceiling_ * kSameRate * kSameRate) is_confirmed_ = false;
  if (round.was_limited || !is_pace_proven() || now > found_ + kFindingMemory) {
    pace_ *= 1 + step_;
    step_ = std::min(step_ * 1.3, kSameRate - 1);
  }
  if (pace_ < 3 * ceiling_) return;
  pace_ = kUnpaced;
  if (!is_confirmed_) ceiling_ = 0;
}

bool RateFinder::suspects_congestion(Instant now) const {
  return symptoms_in_a_row_ > 0 || trial_ || (ceiling_ > 0 && now < found_ + kLongestTrial) ||
         (is_pace_proven() && round_.was_limited);
}

bool RateFinder::is_pace_proven() const {
  return is_confirmed_ &&
         (trial_ ? trial_->symptom.rate * kSameRate > ceiling_ : pace_ < ceiling_ * kSameRate);
}

}  // namespace plantain
