#include "core/link/health/loss_meter.hpp"

#include <algorithm>
#include <cmath>
#include <utility>

#include "common/base/invariant.hpp"

namespace plantain {
namespace {

// Of the window's periods, so many with loss are a pattern: one burst is none, even across two periods. Loss
// that the first repair always mends does no harm yet, and may be a few short stalls.
constexpr int kHarmfulPeriods = 3;
constexpr int kHarmlessPeriods = 5;
// Loss in so many goes on for too long to be excused.
constexpr int kLastingPeriods = 10;
// A link that is overrun loses more than this, since repairs add to the load.
constexpr double kSlightShare = 0.2;
// The rate controller takes so long to show what slowing down does.
constexpr int kRoundTripsToExamine = 6;
constexpr Duration kToExamineAFullLink = 1s;
constexpr Duration kLongestExamination = 1s;  // That leaves time to recover.
constexpr double kFewestInAStretch = 40;
// The odds below which a lull is not taken for luck.
constexpr double kLuck = 1e-4;
constexpr unsigned kWorstSlightGrade = 3;
// After its time, by a delay of each direction that reordering is waited for.
constexpr Duration kLatestArrival = 200ms;
// The news of late arrivals lags most as they begin.
constexpr double kLateMargin = 4;
// The share of packets that recovery may lose.
constexpr double kMostHarm = 1e-3;

unsigned grade_of(double share) {
  return share < kHarmlessLoss ? 0
                               : std::min<unsigned>(std::log2(share / kHarmlessLoss) + 1, kWorstLossGrade);
}

// In spite of the repairs that arrive within a packet's lifetime.
bool does_harm(double share, Duration round_trip) {
  const auto tries = 1 + (kLifetime - round_trip / 2) / std::max(round_trip, kLifetime / kMostAttempts);
  return std::pow(share, static_cast<double>(tries)) > kMostHarm;
}

bool has_lost(const LossTally& tally) { return tally.lost + tally.swallowed > 0; }

}  // namespace

void LossTally::add(const LossTally& other) {
  sent += other.sent;
  data += other.data;
  missed += other.missed;
  queued += other.queued;
  missed_queued += other.missed_queued;
  lost += other.lost;
  swallowed += other.swallowed;
  followers += other.followers;
  overtaken += other.overtaken;
  late += other.late;
  poll_incidents += other.poll_incidents;
  lost_a_repair |= other.lost_a_repair;
}

Duration LossFinding::idle_poll_gap() const {
  if (!has_lost && grade == 0) return kReviewInterval;
  // The less a link loses, the more polls it could pass by luck.
  return grade > 0 && grade <= kWorstSlightGrade ? 5ms : 20ms;
}

LossFinding LossMeter::review(const LossTally& tally, const SendersPart& overrun, Instant now,
                              const ClassTallies& classes) {
  add(tally, now);
  for (std::size_t index = 0; index < kTrafficClasses; ++index) classes_[index].add(classes[index]);
  charge(overrun, now);
  if (finding_.grade > 0 && now > ended_ + kRateMemory && has_clearly_stopped()) periods_ = {};
  regrade(overrun.round_trip, now);
  PLANTAIN_INVARIANT(finding_.share >= 0 && finding_.share <= 1);
  return finding_;
}

void LossMeter::forgive() {
  if (finding_.grade > 0) return;
  for (Period& period : periods_) period.lost = period.swallowed = period.missed = 0;
}

void LossMeter::add(const LossTally& tally, Instant now) {
  const std::uint64_t number = now.time_since_epoch() / kReviewInterval;
  for (present_ = std::max(present_, number - std::min(number, kPeriods)); present_ < number;) {
    periods_[++present_ % kPeriods] = {};
    sudden_.add(std::exchange(classes_, {}), finding_.is_full);
    unspent_ = std::floor(unspent_ / 2);
  }
  at_age(0).add(tally);
  unspent_ += tally.explained;
  for (std::size_t age = 0; age < kPeriods && unspent_ > 0; ++age) {
    Period& period = at_age(age);
    for (double* losses : {&period.swallowed, &period.lost}) {
      const double spent = std::min(*losses, unspent_);
      *losses -= spent;
      unspent_ -= spent;
    }
  }
}

LossMeter::Period LossMeter::total() const {
  Period total;
  for (const Period& period : periods_) {
    total.add(period);
    total.charged += period.charged;
  }
  return total;
}

// Of any recent stretch. Loss that the sender causes comes and goes with its pace, and the link's own stays.
double LossMeter::least_loss() {
  constexpr std::size_t kRecent = 2s / kReviewInterval;
  double least = 1;
  for (std::size_t newest = 0; newest < kRecent; ++newest) {
    LossTally stretch;
    for (std::size_t age = newest; age < kRecent && stretch.sent < kFewestInAStretch; ++age)
      stretch.add(at_age(age));
    if (newest == 0 || stretch.sent >= kFewestInAStretch)
      least = std::min(least, stretch.missed / std::max(stretch.sent, 1.0));
  }
  return least;
}

// The loss that a full link's pace causes does, between any two tests of its rate.
bool LossMeter::has_lately_paused() {
  constexpr std::size_t kRecent = 2s / kReviewInterval;
  constexpr std::size_t kPause = 400ms / kReviewInterval;
  std::size_t clean = 0;
  for (std::size_t age = 1; age <= kRecent && clean < kPause; ++age)
    clean = at_age(age).missed > 0 ? 0 : clean + 1;
  return clean == kPause;
}

// A queue drops only when it is longest, and the link's own loss is the same at any time.
double LossMeter::unqueued_part() const {
  constexpr double kMarginForChance = 1.5;
  const Period all = total();
  const double unqueued = all.sent - all.queued;
  if (unqueued < kFewestInAStretch || all.missed == 0) return 1;
  const double share = (all.missed - all.missed_queued + 1) / unqueued;
  return std::min(1.0, kMarginForChance * share / (all.missed / all.sent));
}

// Of the losses of a link that the sender may be overrunning. Only slowing down tells whose they are.
double LossMeter::own_part(const SendersPart& overrun, Instant now) {
  const bool is_proved = finding_.is_full;
  const Duration to_examine = kRoundTripsToExamine * overrun.round_trip;
  const double sudden = std::min(sudden_.share(), sudden_.may_be_a_bucket() ? overrun.own_loss : 1);
  if (to_examine > kLongestExamination && does_harm(sudden, overrun.round_trip)) return unqueued_part();
  if (now <= overrun_since_ + (is_proved ? kToExamineAFullLink : 0ns) + to_examine) return 0;
  LossTally troubled;
  for (const Period& period : periods_) {
    if (period.missed > 0) troubled.add(period);
  }
  // The controller does not slow down for a slight loss, so it never says whose that is. Nor does a
  // proof end a grade while such loss goes on, since a lull in it can pass for a cure.
  const bool is_new_and_even = sudden_.share() > 0 && !sudden_.may_be_a_bucket() && !has_lately_paused();
  if ((!is_proved || finding_.grade > 0 || is_new_and_even) &&
      std::ranges::count_if(periods_, has_lost) >= kLastingPeriods &&
      troubled.missed - troubled.overtaken < kSlightShare * troubled.sent) {
    return finding_.grade > 0 ? 1 : unqueued_part();
  }
  const double own = is_proved ? std::min(overrun.own_loss, least_loss()) : overrun.own_loss;
  const Period all = total();
  return std::min(1.0, own * all.sent / (all.lost + all.swallowed));
}

void LossMeter::charge(const SendersPart& overrun, Instant now) {
  const Instant last = std::max(overrun.last_suspected, overrun.last_proved);
  if (now > last_overrun_ + kWindow) overrun_since_ = last;
  last_overrun_ = std::max(last_overrun_, last);
  const bool may_be_overrun = now <= last_overrun_ + kWindow;
  finding_.is_full = may_be_overrun && now <= overrun.last_proved + kRateMemory;

  const auto lossy_periods = std::ranges::count_if(periods_, has_lost);
  const double part = may_be_overrun && lossy_periods > 0 ? own_part(overrun, now) : 1;
  for (Period& period : periods_) {
    // Polls overrun no link, though nothing tells the rate controller so once traffic has left.
    const bool is_idle = finding_.grade > 0 && 2 * period.data < period.sent;
    const double charged =
        (is_idle ? 1 : part) * (period.lost + (lossy_periods >= kLastingPeriods ? period.swallowed : 0));
    // What a grade rests on stays charged, or it would end as soon as an excuse held again.
    period.charged =
        finding_.grade > 0 ? std::clamp(period.charged, charged, period.lost + period.swallowed) : charged;
  }
  finding_.has_lost = lossy_periods >= kLastingPeriods || total().charged > 0;
}

// Polls that were lost often, and then never, show a mend long before the window has passed.
bool LossMeter::has_clearly_stopped() {
  std::size_t clean = 0;
  while (clean < kPeriods && at_age(clean).charged == 0 && !at_age(clean).lost_a_repair) ++clean;
  double incidents = 0;
  double span = 0;
  for (std::size_t age = clean; age < kPeriods; ++age) {
    incidents += at_age(age).poll_incidents;
    if (at_age(age).poll_incidents > 0) span = static_cast<double>(age + 1);
  }
  return clean >= kLastingPeriods && span > 0 &&
         std::pow(1 - static_cast<double>(clean) / span, incidents) < kLuck;
}

bool LossMeter::is_pattern(Duration round_trip) {
  const Period all = total();
  // Where datagrams come late, the latest to be missed may yet turn out to be such.
  const std::size_t unsettled = (round_trip + kLatestArrival) / kReviewInterval;
  const double may_be_late = std::min(1.0, kLateMargin * all.late / std::max(all.missed, 1.0));
  double charged = all.charged;
  for (std::size_t age = 0; age < std::min(unsettled, kPeriods / 2); ++age)
    charged -= at_age(age).missed * may_be_late;
  const double worst = std::ranges::max(periods_, {}, &Period::charged).charged;
  const auto periods =
      std::ranges::count_if(periods_, [](const Period& period) { return period.charged > 0; });
  if (charged - worst <= all.sent * kHarmlessLoss / 2) return false;
  if (all.lost_a_repair) return periods >= kHarmfulPeriods;
  // A stall is no fault of the link, and loses all that is sent in it.
  const double incidents = all.lost + all.swallowed - all.followers;
  const bool may_be_stalls = all.followers > 0 && !does_harm(finding_.share, round_trip) &&
                             incidents < std::max<double>(all.sent * kHarmlessLoss, kHarmlessPeriods);
  return periods >= kHarmlessPeriods && !may_be_stalls;
}

void LossMeter::regrade(Duration round_trip, Instant now) {
  const Period all = total();
  finding_.share = all.charged / std::max({all.sent, all.charged, 1.0});
  const unsigned measured = grade_of(finding_.share);
  unsigned& grade = finding_.grade;
  // Each change is flooded, so a grade falls only by two, or when the loss has all but ended.
  if (measured > grade && is_pattern(round_trip) && std::exchange(grade, measured) == 0)
    data_at_grading_ = all.data;
  if (measured > 0 && measured + 2 <= grade) grade = measured;
  // A link that is the only way goes on carrying its traffic, and proves itself by that.
  finding_.carries_traffic = all.data > std::max(data_at_grading_ / 2, 2.0 * kPeriods);
  if (grade > 0 && finding_.share < kHarmlessLoss / 4 && (finding_.carries_traffic || !all.lost_a_repair)) {
    grade = 0;
    ended_ = now;
  }
}

}  // namespace plantain
