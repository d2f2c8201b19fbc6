#include "core/balance/shrink_watch.hpp"

#include <algorithm>
#include <cmath>
#include <utility>

#include "common/base/invariant.hpp"
#include "core/balance/overrun_watch.hpp"
#include "core/link/rate/rate_controller.hpp"
#include "core/link/rate/rate_probe.hpp"

namespace plantain {
namespace {

constexpr std::size_t kSpan = 6;  // Readings: longer than a stall.
constexpr std::size_t kReadingsToShow = 4;
constexpr std::size_t kReadingsToPrice = 24;
constexpr std::size_t kReadingsToBeSteady = 30;
// An underlay's own headers take less than the rest.
constexpr double kSlightlyShrunkShare = 0.9;
// Learnt rates and probes count headers, which add about this to full datagrams.
constexpr double kWithHeaders = 1.04;
constexpr std::size_t kShrinkLongSpan = 9;
// The search for the rate of a sound link may halve it for a moment.
constexpr double kCollapsedShare = 0.5;

// A probe asks for this much of the link's rate, or of its traffic if that is less.
constexpr double kProbedShare = 0.95;
constexpr double kShrinkProbedMargin = 1.5;
constexpr double kNearShare = 0.7;
constexpr Duration kProbeLength = 320ms;

// For new routes to take effect, or for a stall to end.
constexpr Duration kShrinkSettling = 900ms;
constexpr Duration kShrinkRelapseWithin = 10s;
constexpr Duration kLongestHold = 60s;

bool sheds(const LinkReading& reading) { return reading.sheds; }
bool waits_for_pace(const LinkReading& reading) { return reading.waits_for_pace; }
bool waits_for_class_pace(const LinkReading& reading) { return reading.waits_for_class_pace; }

bool outlasts_prices(const DeliveryLog& log) {
  return log.is_overrun(kReadingsToPrice, waits_for_pace) ||
         log.is_overrun(kReadingsToPrice, waits_for_class_pace);
}

}  // namespace

ProbeOrder probe_for(double rate, double load, double most, double known_rate) {
  return {std::max(std::min(rate, kProbedShare * most - load), 0.0), known_rate, kProbeLength};
}

void ShrinkWatch::note(const DeliveryLog& log, Ways ways, Instant now) {
  if (log.latest().stated_rate != stated_rate_) *this = {};
  stated_rate_ = log.latest().stated_rate;
  const std::uint64_t failed = log.latest().probes_failed;
  if (std::exchange(probes_failed_, failed) < failed) {
    const Duration rest = borne_out_ == left_ ? kShrinkSettling : RateProbe::kRest;
    fails_short_trains_ |= now < borne_out_ + rest + kProbeLength;
    borne_out_ = now;
  }
  // Only where probes say nothing must traffic try the link.
  if (remedy_ != Remedy::kNone && now >= borne_out_ + kMemory) come_back(now);
  if (!log.covers(kSpan)) return;
  if (remedy_ != Remedy::kNone) {
    // The flood may have been more than the link itself carries, and then no probe for it would ever pass.
    // But a neighbour that is still starved would pass one for no more than it took, so that comes last.
    if (now >= left_ + kShrinkRelapseWithin)
      shed_traffic_ = std::min(shed_traffic_, before_leaving_.delivered / kCollapsedShare);
    if (now >= left_ + kLongestHold) shed_traffic_ = std::min(shed_traffic_, before_leaving_.delivered);
    review(log, ways, now);
  } else if (log.carriage(1).offered() > 0) {
    // What it carried only briefly may have come out of a policer's bucket, so only a collapse from that
    // counts.
    shown_rate_ = std::max({shown_rate_, log.usual_rate(2 * kReadingsToShow),
                            log.usual_rate(kReadingsToShow) * kCollapsedShare / kShrunkShare});
    proven_rate_ = std::max(proven_rate_, log.usual_rate(kReadingsToProve, ++readings_in_use_));
    steady_rate_ = std::max(steady_rate_, log.usual_rate(kReadingsToBeSteady, readings_in_use_));
    shed_traffic_ = log.is_overrun(kSpan, sheds) ? log.carriage(kSpan).offered() : 0;
    // However small a part of the traffic the class is. Its pace hides the loss that would cost the link out.
    fails_a_class_ = log.is_overrun(kSpan, waits_for_class_pace) && log.has_refused(kSpan);
    if (fails_a_class_ || has_shrunk(log) || has_shrunk_slightly(log)) consider_leaving(log, ways, now);
  }
  PLANTAIN_INVARIANT(remedy_ == Remedy::kNone ? probe_.rate == 0 : now < borne_out_ + kMemory);
}

void ShrinkWatch::recall(double rate) {
  if (left_ != kNever) return;
  shown_rate_ = std::max(shown_rate_, rate);
  proven_rate_ = std::max(proven_rate_, rate);
  steady_rate_ = std::max(steady_rate_, rate);
}

// A policer's bucket shows a rate that the link does not have, and then passes the probe too. So a link that
// has come back is held only to what it has carried for over a second.
double ShrinkWatch::expected_rate() const {
  if (stated_rate_ > 0) return stated_rate_;
  return std::max(has_come_back_ ? proven_rate_ : shown_rate_, shed_traffic_);
}

bool ShrinkWatch::has_shrunk(const DeliveryLog& log) const {
  if (shed_traffic_ > 0) return true;
  const Carriage carriage = log.carriage(kSpan);
  const double limit = kShrunkShare * expected_rate();
  const bool has_collapsed = carriage.delivered > 0 && carriage.delivered < kCollapsedShare * expected_rate();
  // What it lost while its rate was sought may get it graded first, and a grade ends once it is idle.
  if (log.latest().is_lossy && has_collapsed && carriage.lost > carriage.delivered) return true;
  // It may be graded before it has any queue, if the way back has collapsed too.
  if (log.latest().is_lossy && has_collapsed && log.shortfall(kSpan) > carriage.delivered &&
      log.best_glance(kSpan) < kCollapsedShare * std::max(stated_rate_, proven_rate_))
    return true;
  if (log.falls_behind(kSpan) && log.best_glance(kSpan) < kCollapsedShare * expected_rate()) return true;
  const double learnt = log.latest().rate == stated_rate_ ? 0 : log.latest().rate;
  // Behind a slow policer, it can take long to learn any rate.
  if (learnt == 0 && log.keeps_failing(kShrinkLongSpan) &&
      log.carriage(kShrinkLongSpan).delivered < kShrunkShare * proven_rate_)
    return true;
  if (!log.is_overrun(kSpan, waits_for_pace)) return false;
  // A stated rate also covers headers, repairs and reports.
  if (stated_rate_ > 0 && log.sent_rate(kSpan) >= limit) return false;
  // Hosts that stall leave a sound link partly unused, but teach it no lower rate.
  return learnt > 0 ? std::max(learnt, carriage.delivered) < limit : has_collapsed;
}

// This takes longer evidence of both rates.
bool ShrinkWatch::has_shrunk_slightly(const DeliveryLog& log) const {
  const double learnt = log.latest().rate;
  if (learnt == stated_rate_ || log.latest().has_busy_host ||
      !log.is_overrun(kShrinkLongSpan, waits_for_pace))
    return false;
  const double sent = log.sent_rate(kShrinkLongSpan);
  const double with_headers = std::clamp(sent / log.carriage(kShrinkLongSpan).delivered, 1.0, kWithHeaders);
  const double former = stated_rate_ > 0 ? stated_rate_ : with_headers * steady_rate_;
  return std::max(learnt, sent) + kRateDoubt < kSlightlyShrunkShare * former;
}

void ShrinkWatch::consider_leaving(const DeliveryLog& log, Ways ways, Instant now) {
  short_until_ = now + kTrialTime;
  const Carriage carriage = log.carriage(kSpan);
  for (const Remedy remedy : {Remedy::kDearer, Remedy::kLastResort}) {
    const WayRound way = ways(carriage, remedy);
    if (way == WayRound::kWorse) return;
    if (way == WayRound::kNone) continue;
    if (way != WayRound::kCleared && now < returned_) return;
    if (way == WayRound::kShort && remedy == Remedy::kDearer && !log.latest().is_lossy &&
        !outlasts_prices(log))
      return;
    remedy_ = remedy;
    before_leaving_ = carriage;
    last_delivered_ = log.carriage(DeliveryLog::kGlance).delivered;
    // TCP offers only what it gets.
    traffic_ = fails_a_class_ ? carriage.lost : std::max(carriage.offered(), log.usual_rate(kReadingsToShow));
    left_ = borne_out_ = last_way_round_ = now;
    has_passed_ = has_room_beyond_class_ = was_relieved_ = has_passed_too_soon_ = fails_short_trains_ = false;
    failed_before_leaving_ = probes_failed_;
    readings_in_use_ = 0;
    if (way == WayRound::kCleared || now > returned_ + kShrinkRelapseWithin)
      departures_ = DecayingPenalty(kMemory);
    if (now > returned_ + kShrinkRelapseWithin) next_sharing_ = {};
    // A link may dip twice more by chance. After that it is likelier that its probes mislead.
    const double penalty = departures_.value(now);
    departures_.add(penalty > 0 ? std::max(penalty - 1, 2.0) : 1, now);
    return;
  }
}

void ShrinkWatch::review(const DeliveryLog& log, Ways ways, Instant now) {
  const WayRound way = ways(before_leaving_, remedy_);
  if (way != WayRound::kNone) last_way_round_ = now;
  if (way == WayRound::kWorse) {
    short_until_ = now + kTrialTime;
    if (now > left_ + kTrialTime) departures_ = DecayingPenalty(kMemory);  // No trial has failed.
    return come_back(now + departures_.hold(kTrialTime, kLongestHold, now));
  }
  if (way == WayRound::kShort && !fails_a_class_ && share(ways, now)) return;
  // The class's limit may be the link's own, which no probe will exceed, unless another class gets more.
  has_room_beyond_class_ |=
      before_leaving_.delivered + kShrinkProbedMargin * traffic_ < kProbedShare * stated_rate_ ||
      (probe_.is_comparison && std::exchange(has_passed_, false));
  const bool may_be_sound = fails_a_class_ && !has_room_beyond_class_;
  if (may_be_sound && now >= left_ + kShrinkRelapseWithin + departures_.hold(kTrialTime, kLongestHold, now))
    return come_back(now);
  if (now < left_ + kShrinkSettling / 2) return;

  // Explicit paths still overrun it, or all that is left of the way round is drained.
  const bool is_overrun = log.is_overrun(DeliveryLog::kGlance, waits_for_pace) ||
                          log.is_overrun(DeliveryLog::kGlance, waits_for_class_pace);
  const Carriage present = log.carriage(kSpan);
  // At first only a loss that no price could end in time counts.
  const Carriage latest = log.carriage(DeliveryLog::kGlance);
  const bool loses_much =
      now < left_ + kShrinkSettling ? latest.lost > latest.delivered / 2 : !present.is_responsive();
  // What was queued before it was left is gone by now. What a long queue gives up counts as no loss.
  const bool stays_backlogged = now >= left_ + kShrinkSettling && log.latest().waits_for_pace &&
                                log.latest().queued_bytes > present.delivered * (kShrinkSettling / 2 / 1.0s);
  // Later traffic may have come because the way round is full. Prices get time for it, unless the link has
  // shrunk anew.
  was_relieved_ |=
      now >= left_ + kShrinkSettling && !is_overrun && !stays_backlogged && present.is_responsive();
  const bool awaits_prices =
      (was_relieved_ || now >= left_ + kTrialTime) &&
      std::max(present.delivered, log.carriage(1).delivered) >= kCollapsedShare * before_leaving_.delivered &&
      !outlasts_prices(log);
  const bool has_no_way = now > last_way_round_ + kShrinkSettling;
  if (remedy_ == Remedy::kDearer &&
      (has_no_way || (!awaits_prices && (stays_backlogged || (is_overrun && loses_much)))) &&
      ways(has_no_way ? before_leaving_ : present, Remedy::kLastResort) <= WayRound::kShort) {
    remedy_ = Remedy::kLastResort;
    if (!has_no_way) before_leaving_ = present;
    last_way_round_ = now;
    return;
  }
  if (has_no_way) return come_back(now);
  if (now < left_ + kShrinkSettling) return;

  const double load = latest.delivered;
  const double shrunk_rate = std::min(before_leaving_.delivered, kSlightlyShrunkShare * expected_rate());
  // A probe passes on a link that is a tenth too slow for it.
  const double most = std::max(expected_rate(), shrunk_rate / kShrunkShare);
  const double most_probed =
      stated_rate_ > 0 ? most : std::max(most, kWithHeaders * steady_rate_ / kProbedShare);
  ProbeOrder wanted = fails_a_class_ ? probe_for(kShrinkProbedMargin * traffic_, 0, kUnpaced, 0)
                                     : probe_for(kShrinkProbedMargin * traffic_ - load, load, most_probed,
                                                 before_leaving_.delivered);
  // A bucket has filled again by the second probe, so a link that fails two is one whose probes can tell.
  const bool is_held = now < left_ + departures_.hold(kShrinkSettling / 2, kMemory, now) &&
                       probes_failed_ < failed_before_leaving_ + 2;
  if (is_held) has_passed_too_soon_ |= std::exchange(has_passed_, false);
  has_come_back_ |= has_passed_;
  // TCP on explicit paths overruns a mended link too, and leaves no room for a probe. It must then deliver
  // clearly more than would get it left again.
  const bool carries_enough =
      is_overrun ? std::min(load, present.delivered) >= (kShrunkShare + kProbedShare) / 2 * most
                 : load >= std::min(kShrunkShare * expected_rate(), kShrinkProbedMargin * traffic_);
  if (has_passed_ || (carries_enough && !fails_a_class_)) return come_back(now);
  if (is_overrun || (is_held && has_passed_too_soon_)) wanted.rate = 0;
  wanted.is_for_limited_class = fails_a_class_;
  wanted.is_comparison = may_be_sound && now >= left_ + kShrinkRelapseWithin / 2;
  // A policer's bucket can pass a short train, and it is mostly policers that limit a class.
  // One that asks for little more than the link gave takes as long to empty it. But a long train may
  // queue for long, and traffic beside it would suffer.
  const bool asks_little = load < kLeastTraffic && last_delivered_ > kNearShare * wanted.rate;
  if (fails_a_class_ || asks_little) {
    wanted.length += 3 * kProbeLength;
  } else if (!fails_short_trains_) {
    wanted.length += departures_.hold(kProbeLength, 3 * kProbeLength, now);
  }
  if (std::abs(wanted.rate - probe_.rate) > wanted.rate / 10 ||
      wanted.is_comparison != probe_.is_comparison || (fails_short_trains_ && wanted.length != probe_.length))
    probe_ = wanted;
}

// The traffic may come by no upgraded router after all, and then loses more for some seconds. So that is
// rare.
bool ShrinkWatch::share(Ways ways, Instant now) {
  if (now < next_sharing_) return false;
  if (remedy_ == Remedy::kDearer) {
    next_sharing_ = now + kMemory;
    come_back(now + kTrialTime);
    return true;
  }
  if (ways(before_leaving_, Remedy::kDearer) > WayRound::kShort) return false;
  next_sharing_ = now + kLongestHold;
  remedy_ = Remedy::kDearer;
  was_relieved_ = true;
  return true;
}

void ShrinkWatch::come_back(Instant until) {
  returned_ = until;
  remedy_ = Remedy::kNone;
  probe_ = {};
}

}  // namespace plantain
