#include "core/balance/degradation_detector.hpp"

#include <algorithm>
#include <cmath>
#include <utility>

#include "common/base/invariant.hpp"
#include "core/link/rate/rate_controller.hpp"
#include "core/link/rate/rate_probe.hpp"

namespace plantain {
namespace {

constexpr std::size_t kSpan = 6;  // Readings: longer than a stall.
constexpr std::size_t kReadingsToShow = 4;
constexpr std::size_t kReadingsToBeSteady = 30;
// An underlay's own headers take less than the rest.
constexpr double kSlightlyShrunkShare = 0.9;
// Learnt rates and probes count headers, which add about this to full datagrams.
constexpr double kWithHeaders = 1.04;
constexpr std::size_t kLongSpan = 9;
// The search for the rate of a sound link may halve it for a moment.
constexpr double kCollapsedShare = 0.5;

// A probe asks for this much of the link's rate, or of its traffic if that is less.
constexpr double kProbedShare = 0.95;
constexpr double kProbedMargin = 1.5;
constexpr double kNearShare = 0.7;
constexpr Duration kProbeLength = 320ms;

// For new routes to take effect, or for a stall to end.
constexpr Duration kShrinkSettling = 900ms;
constexpr Duration kFirstHold = 2s;
constexpr Duration kShrinkRelapseWithin = 10s;
constexpr Duration kLongestHold = 60s;

bool sheds(const LinkReading& reading) { return reading.sheds; }
bool waits_for_pace(const LinkReading& reading) { return reading.waits_for_pace; }
bool waits_for_class_pace(const LinkReading& reading) { return reading.waits_for_class_pace; }

}  // namespace

ProbeOrder probe_for(double rate, double load, double most, double known_rate) {
  return {std::max(std::min(rate, kProbedShare * most - load), 0.0), known_rate, kProbeLength};
}

void DegradationDetector::note(const DeliveryLog& log, Instant now) {
  if (log.latest().stated_rate != stated_rate_) *this = {};
  stated_rate_ = log.latest().stated_rate;
  const std::uint64_t failed = log.latest().probes_failed;
  if (std::exchange(probes_failed_, failed) < failed) {
    const Duration rest = borne_out_ == left_ ? kShrinkSettling : RateProbe::kRest;
    fails_short_trains_ |= now < borne_out_ + rest + kProbeLength;
    borne_out_ = now;
  }
  // Only where probes say nothing must traffic try the link.
  if (is_left_ && now >= borne_out_ + kMemory) acquit(now);
  falls_short_ = false;
  if (!log.covers(kSpan)) return;
  if (is_left_) {
    // The flood may have been more than the link itself carries, and then no probe for it would ever pass.
    // But a neighbour that is still starved would pass one for no more than it took, so that comes last.
    if (now >= left_ + kShrinkRelapseWithin)
      shed_traffic_ = std::min(shed_traffic_, before_leaving_.delivered / kCollapsedShare);
    if (now >= left_ + kLongestHold) shed_traffic_ = std::min(shed_traffic_, before_leaving_.delivered);
    await_mend(log, now);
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
    falls_short_ = fails_a_class_ || has_shrunk(log) || has_shrunk_slightly(log);
  }
  PLANTAIN_INVARIANT(is_left_ ? now < borne_out_ + kMemory : probe_.rate == 0);
}

void DegradationDetector::recall(double rate) {
  if (left_ != kNever) return;
  shown_rate_ = std::max(shown_rate_, rate);
  proven_rate_ = std::max(proven_rate_, rate);
  steady_rate_ = std::max(steady_rate_, rate);
}

// A policer's bucket shows a rate that the link does not have, and then passes the probe too. So a link that
// has come back is held only to what it has carried for over a second.
double DegradationDetector::expected_rate() const {
  if (stated_rate_ > 0) return stated_rate_;
  return std::max(has_come_back_ ? proven_rate_ : shown_rate_, shed_traffic_);
}

bool DegradationDetector::has_shrunk(const DeliveryLog& log) const {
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
  if (learnt == 0 && log.keeps_failing(kLongSpan) &&
      log.carriage(kLongSpan).delivered < kShrunkShare * proven_rate_)
    return true;
  if (!log.is_overrun(kSpan, waits_for_pace)) return false;
  // A stated rate also covers headers, repairs and reports.
  if (stated_rate_ > 0 && log.sent_rate(kSpan) >= limit) return false;
  // Hosts that stall leave a sound link partly unused, but teach it no lower rate.
  return learnt > 0 ? std::max(learnt, carriage.delivered) < limit : has_collapsed;
}

// This takes longer evidence of both rates.
bool DegradationDetector::has_shrunk_slightly(const DeliveryLog& log) const {
  const double learnt = log.latest().rate;
  if (learnt == stated_rate_ || log.latest().has_busy_host || !log.is_overrun(kLongSpan, waits_for_pace))
    return false;
  const double sent = log.sent_rate(kLongSpan);
  const double with_headers = std::clamp(sent / log.carriage(kLongSpan).delivered, 1.0, kWithHeaders);
  const double former = stated_rate_ > 0 ? stated_rate_ : with_headers * steady_rate_;
  return std::max(learnt, sent) + kRateDoubt < kSlightlyShrunkShare * former;
}

void DegradationDetector::leave(const DeliveryLog& log, Instant now) {
  if (!log.covers(kSpan)) return;
  is_left_ = true;
  falls_short_ = false;
  before_leaving_ = log.carriage(kSpan);
  last_delivered_ = log.carriage(DeliveryLog::kGlance).delivered;
  // TCP offers only what it gets.
  traffic_ = fails_a_class_ ? before_leaving_.lost
                            : std::max(before_leaving_.offered(), log.usual_rate(kReadingsToShow));
  left_ = borne_out_ = now;
  has_passed_ = has_room_beyond_class_ = has_passed_too_soon_ = fails_short_trains_ = false;
  failed_before_leaving_ = probes_failed_;
  readings_in_use_ = 0;
  if (now > acquitted_ + kShrinkRelapseWithin) departures_ = DecayingPenalty(kMemory);
  acquitted_ = Instant{-1h};  // A return for need says nothing of its probes.
  // A link may dip twice more by chance. After that it is likelier that its probes mislead.
  const double penalty = departures_.value(now);
  departures_.add(penalty > 0 ? std::max(penalty - 1, 2.0) : 1, now);
}

void DegradationDetector::await_mend(const DeliveryLog& log, Instant now) {
  // The class's limit may be the link's own, which no probe will exceed, unless another class gets more.
  has_room_beyond_class_ |=
      before_leaving_.delivered + kProbedMargin * traffic_ < kProbedShare * stated_rate_ ||
      (probe_.is_comparison && std::exchange(has_passed_, false));
  const bool may_be_sound = fails_a_class_ && !has_room_beyond_class_;
  if (may_be_sound && now >= left_ + kShrinkRelapseWithin + departures_.hold(kFirstHold, kLongestHold, now))
    return acquit(now);

  const bool is_overrun = log.is_overrun(DeliveryLog::kGlance, waits_for_pace) ||
                          log.is_overrun(DeliveryLog::kGlance, waits_for_class_pace);
  const Carriage present = log.carriage(kSpan);
  if (is_overrun && shed_traffic_ > 0)
    before_leaving_.delivered = std::min(before_leaving_.delivered, present.delivered);
  if (now < left_ + kShrinkSettling) return;

  const double load = log.carriage(DeliveryLog::kGlance).delivered;
  const double shrunk_rate = std::min(before_leaving_.delivered, kSlightlyShrunkShare * expected_rate());
  // A probe passes on a link that is a tenth too slow for it.
  const double most = std::max(expected_rate(), shrunk_rate / kShrunkShare);
  // A neighbour's CPU has no rate to be held to, and one that barely keeps up would soon be behind again.
  const double most_probed =
      std::max({most, stated_rate_ > 0 ? 0 : kWithHeaders * steady_rate_ / kProbedShare,
                now < left_ + kLongestHold && shed_traffic_ > 0 ? kProbedMargin * shrunk_rate : 0});
  ProbeOrder wanted = fails_a_class_ ? probe_for(kProbedMargin * traffic_, 0, kUnpaced, 0)
                                     : probe_for(kProbedMargin * traffic_ - load, load, most_probed,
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
                 : load >= std::min(kShrunkShare * expected_rate(), kProbedMargin * traffic_);
  if (has_passed_ || (carries_enough && !fails_a_class_)) return acquit(now);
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

void DegradationDetector::acquit(Instant now) {
  acquitted_ = now;
  come_back();
}

void DegradationDetector::come_back() {
  is_left_ = falls_short_ = false;
  probe_ = {};
}

}  // namespace plantain
