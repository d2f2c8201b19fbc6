#include "core/balance/link_trial.hpp"

#include <algorithm>
#include <utility>

namespace plantain {
namespace {

// Longer than a stall.
constexpr std::size_t kReadingsToLeave = 4;
// Longer than a probe slows a link down.
constexpr std::size_t kReadingsToCollapse = 8;
constexpr std::size_t kReadingsToPrice = 24;
// For its own loss to end, once it has left.
constexpr Duration kGlanceTime = 300ms;
// A shorter rise is likelier to be a moment's burst.
constexpr Duration kBurst = 667ms;
// For routes to change, and links to report what that did.
constexpr Duration kSettling = 1s;
// A loss that lasts longer is no other link's trial.
constexpr Duration kLasting = 1500ms;
constexpr Duration kTrialTime = 2s;
constexpr Duration kTimeForPrices = 2500ms;
// An idle link's slight grade comes and goes, and a full one is graded slowly.
constexpr Duration kGradeMemory = 30s;
constexpr Duration kRelapseWithin = 10s;
// A slight grade is no cause until so many seconds of its traffic have been lost.
constexpr double kSlightSpell = 0.15;
// Rates that differ by less may be the same.
constexpr double kMargin = 0.1;
// Traffic that has fallen to this share has changed.
constexpr double kFallenShare = 0.7;

// A direction that is full takes a slight loss for congestion, so only its other end may find the grade.
bool is_other_end_unaware(const LinkTrial::Scene& scene, Instant now) {
  const auto back = scene.board.links().find(scene.map.far_end);
  if (!scene.meter.gauge.is_graded() || back == scene.board.links().end()) return false;
  const auto& [fact, since] = back->second;
  return !fact.has_shrunk && now - kLasting > since && !Carriage{fact.delivered, fact.lost}.is_responsive();
}

}  // namespace

void LinkTrial::note(const Scene& scene, Instant now) {
  LinkMeter& meter = scene.meter;
  if (meter.gauge.is_graded()) last_graded_ = now;
  // Voice passes the overflow, and would have to take the way round too, however long that is.
  const bool overflows =
      advice_.remedy == Remedy::kNone && meter.gauge.is_flooded() && !meter.log.serves_voice();
  const Duration spell = kShortestReadingInterval * static_cast<int>(meter.gauge.readings_with_loss());
  kin_.follow_bequest(scene.map, overflows ? now - spell : kNever, now);
  if (advice_.remedy == Remedy::kNone) return consider_leaving(scene, now);

  absence_.was_harmful |= meter.gauge.is_harmful();
  if (meter.shrink.falls_short()) meter.shrink.leave(meter.log, now);
  const Rise rise = rise_elsewhere(scene, now);
  choose_remedy(scene, rise, now);
  if (!is_mended(scene, now)) return consider_returning(scene, rise, now);
  advice_ = {};
  mended_ = now;
  if (absence_.was_harmful) last_graded_ = Instant{-1h};
}

void LinkTrial::note_new_costs(std::span<const Address> left, bool are_of_others, Instant now) {
  kin_.note_new_costs(left, now);
  if (need_ && are_of_others) need_->has_news = true;
}

bool LinkTrial::was_graded(Instant now) const { return now < last_graded_ + kGradeMemory; }

// TCP loses a little on any link, so only a grade that came with the trouble may be blamed for that.
bool LinkTrial::is_suspected(const LossGauge& gauge, const Carriage& loss, Instant now) const {
  return gauge.is_graded() ||
         (was_graded(now) && (!loss.is_responsive() || turns_.has_been_troubled_since(last_graded_, now)));
}

// It lost nothing that repair did not hide, so it has nothing to set against what others lose.
bool LinkTrial::is_precaution(const LinkMeter& meter) const {
  return advice_.remedy != Remedy::kNone && absence_.was_harmful && meter.gauge.does_repair_hide_loss() &&
         !meter.shrink.is_left() && absence_.before.is_responsive() && absence_.lost_in_series.empty();
}

// A loss that has only just begun may be the doing of the link's other end, or of a link that left before it.
void LinkTrial::follow_baseline(const Scene& scene, Instant now) {
  const EdgeIndex edge = scene.map.edge();
  if (edge == kNoEdge || scene.map.graph.costs[edge] >= kLossyPenalty) last_avoided_ = now;
  // What its traffic lost elsewhere is still flooded for a moment.
  if (now < last_avoided_ + kSettling / 2) return;
  baseline_.clear();
  for (const auto& [link, entry] : scene.board.links()) {
    if (entry.fact.lost > 0 && (need_ || now - kSettling > entry.since)) baseline_[link] = {entry.fact.lost};
  }
}

LinkTrial::Rise LinkTrial::rise_elsewhere(const Scene& scene, Instant now) {
  for (auto& [link, former] : baseline_) {
    const double lost = scene.board.fact_of(link).lost;
    former.most = std::max(former.most, lost);
    former.least = std::min(former.least, lost);
    // The other traffic may have gone, and left only this link's. Then it may also have spoilt the sharing.
    if (lost < former.most / 2 && std::exchange(former.least, 0) > 0) next_sharing_ = {};
  }
  Rise rise;
  double most = 0;
  for (const auto& [link, entry] : scene.board.links()) {
    const Overrun& fact = entry.fact;
    // A faulty link is about to leave in its turn.
    const bool may_leave_soon = fact.has_shrunk && now - kSettling < entry.since;
    if (link == scene.map.link || fact.lost == 0 || (may_leave_soon && !is_precaution(scene.meter))) continue;
    // One that is out too has its traffic only for want of a better way, whenever its loss began.
    const bool is_stuck = now > absence_.since + kTimeForPrices && scene.map.is_out(link);
    const auto found = is_stuck || is_precaution(scene.meter) ? baseline_.end() : baseline_.find(link);
    const double former = found != baseline_.end() ? found->second.least : 0;
    double more = fact.lost - former;
    if (former > 0 && more < kLossCoarseness * (fact.lost + fact.delivered)) continue;
    // It was full already, and has got far more than the link ever had.
    if (former > 0 && advice_.remedy == Remedy::kDearer && now > absence_.since + kTrialTime &&
        more > 2 * absence_.before.offered())
      continue;
    // TCP loses little wherever it is, and shows a smaller way only by sending less.
    if (absence_.had_transfers && Carriage{fact.delivered, fact.lost}.is_responsive()) more = 0;
    if (absence_.had_transfers && former == 0 && entry.since < absence_.since + kTrialTime)
      more = std::max(more, absence_.before.offered() - fact.delivered);
    if (more <= 0 || !kin_.is_heir(scene.map, link, advice_.remedy != Remedy::kDearer)) continue;
    if (former == 0) rise.taken = std::max<double>(rise.taken, fact.room);
    rise.lost += more;
    rise.offered += fact.delivered + more;
    if (more > most) rise.culprit = link;
    most = std::max(most, more);
  }
  return rise;
}

// Prices go first, since new costs make upgraded routers divide their traffic anew.
bool LinkTrial::has_own_cause(const Scene& scene, Instant now) {
  const LossGauge& gauge = scene.meter.gauge;
  const Carriage& own = gauge.present();
  const std::size_t readings = gauge.readings_with_loss();
  // The map may mislead, and promise 3 leaves them only half of their time.
  const auto awaits_prices = [&] {
    return (readings < kReadingsToPrice / 2 || gauge.is_relieved()) && kin_.is_steered(scene.map);
  };
  if (gauge.is_harmful() || (is_other_end_unaware(scene, now) && may_be_last_resort(scene, now))) return true;
  if (scene.meter.shrink.falls_short() && (own.lost > own.delivered || !awaits_prices())) return true;
  if (!gauge.loses_now() || readings < kReadingsToLeave) return false;
  if (kin_.has_bequest() && gauge.is_flooded() && readings > kReadingsToLeave) return true;
  return is_suspected(gauge, own, now) && (need_ || turns_.endured() > kSlightSpell * own.offered()) &&
         !awaits_prices();
}

// A link before or after a graded one may be losing its traffic.
LinkTrial::Series LinkTrial::loss_in_series(const Scene& scene, Instant now) {
  Series series;
  if (scene.meter.gauge.present().delivered <= kLeastTraffic) return series;
  for (const auto& [link, entry] : scene.board.links()) {
    const Overrun& fact = entry.fact;
    if (!is_suspected(scene.meter.gauge, {fact.delivered, fact.lost}, now) ||
        fact.lost <= kAllowedLoss * fact.delivered || !kin_.is_in_series(scene.map, link))
      continue;
    series.lost[link] = fact.lost;
    const bool was_tried = entry.since < turns_.switched() && now < turns_.switched() + kLongestWait;
    const double at_stake = fact.lost - (was_tried && unspared_.contains(link) ? unspared_[link] : 0);
    if (was_tried && at_stake < kLossCoarseness * (fact.delivered + fact.lost)) continue;
    series.at_stake += at_stake;
    series.has_lasted |= now - (fact.has_shrunk ? kTrialTime : kLasting) > entry.since;
  }
  return series;
}

void LinkTrial::consider_leaving(const Scene& scene, Instant now) {
  follow_baseline(scene, now);
  advice_.is_needed = scene.is_held_for_failure && (advice_.is_needed || rise_elsewhere(scene, now).culprit);
  const bool is_faulty = may_leave(now) || scene.meter.shrink.falls_short();
  if (!need_ && !is_faulty) return;

  const Carriage& own = scene.meter.gauge.present();
  Series series = loss_in_series(scene, now);
  const bool has_cause = has_own_cause(scene, now) || series.has_lasted;
  double lost = own.lost + series.at_stake;
  if (lost <= kAllowedLoss * own.delivered) lost = 0;
  turns_.note(lost, now);
  if (need_ && !ends_need(scene, lost, now)) return;
  // A last resort moves the other direction too.
  if (has_cause && (scene.meter.gauge.is_harmful() || is_other_end_unaware(scene, now) ||
                    kin_.may_have_alternate_path(scene.map, now)))
    return leave(scene, std::move(series.lost), now);
  if (!is_faulty && lost == 0) need_.reset();
}

bool LinkTrial::is_return_on_trial(Instant now) const {
  return need_ && turns_.is_trial() &&
         now < turns_.switched() + (need_->is_to_share ? 2 : 1) * kTimeForPrices + kSettling;
}

bool LinkTrial::ends_need(const Scene& scene, double lost, Instant now) {
  const LossGauge& gauge = scene.meter.gauge;
  const Carriage& own = gauge.present();
  const Duration age = now - turns_.switched();
  // Prices get longer if they have begun to help.
  const Duration to_share = (lost < kFallenShare * absence_.before.lost ? 2 : 1) * kTimeForPrices;
  if (age < (need_->is_to_share ? to_share : turns_.is_trial() ? kBurst : kSettling)) return false;

  // With nothing to gain, it stays though the culprit has a lull.
  if (gauge.does_repair_hide_loss() && turns_.endured() <= kSlightSpell * own.offered() &&
      (age < kLongestWait || scene.map.is_out(need_->culprit)))
    return false;

  const Overrun culprit = scene.board.fact_of(need_->culprit);
  // Prices have failed only if they leave room unused.
  if (need_->is_to_share && age < kLongestWait && culprit.delivered > 0 &&
      (!culprit.is_over || culprit.room < own.lost / 2))
    return false;
  need_->doubts_room &= culprit.is_over || absence_.was_steered;
  if (culprit.is_over && !need_->doubts_room && culprit.room > (1 + kMargin) * own.delivered) {
    if (!gauge.is_harmful() || !gauge.does_repair_hide_loss()) last_resort_wait_ = {};
    need_->has_room = true;
    return lost > 0 || !need_->is_to_share;
  }
  // Figures are withdrawn when a probe passes, and by a router of 0.10.0 that nobody awaits.
  need_->has_news |= culprit.delivered == 0 || (culprit.has_shrunk && !need_->was_culprit_faulty);
  const auto has_turn = [&](double risk) { return turns_.has_turn(scene.map.link, risk, now); };
  if (lost == 0) return need_->has_news && has_turn(0);

  // What leaving would lose. Its return may have spared the culprit less, and its traffic may have fallen.
  double feared = need_->lost_by_leaving;
  if (!absence_.had_transfers) {
    if (age > kSettling + kGlanceTime && culprit.lost > 0)
      feared = std::min(feared, need_->lost_there - culprit.lost);
    if (is_return_on_trial(now) && lost > (1 + kMargin) * feared) return true;
    need_->most_offered = std::max(need_->most_offered, own.offered());
    if (own.offered() < kFallenShare * need_->most_offered) feared = 0;
  }
  // The culprit's own probes measure its room afresh, at no cost to traffic.
  const bool lacks_room = culprit.is_over && culprit.room < own.delivered && feared > lost;
  return age > kLongestWait || (need_->has_news ? has_turn(0) : !lacks_room && has_turn(feared - lost));
}

void LinkTrial::leave(const Scene& scene, Losses lost_in_series, Instant now) {
  const bool undoes = is_return_on_trial(now);
  if (undoes && need_->is_to_share) next_sharing_ = now + kLongestWait;
  DegradationDetector& shrink = scene.meter.shrink;
  const LossGauge& gauge = scene.meter.gauge;
  Carriage before = gauge.present();
  // Leaving for a slight grade must not hide that it has shrunk.
  const bool seems_shrunk = gauge.is_graded() && !gauge.is_harmful() && !before.is_responsive() &&
                            before.delivered < kShrunkShare * shrink.expected_rate();
  const bool had_transfers =
      !gauge.is_harmful() && lost_in_series.empty() &&
      (before.is_responsive() || before.offered() < kFallenShare * gauge.former_traffic());
  const double held_back = had_transfers ? std::max(gauge.former_traffic() - before.offered(), 0.0) : 0;
  before.lost += held_back;
  // Its other end may have moved the traffic already.
  if (gauge.is_harmful()) before.delivered = std::max(before.delivered, gauge.former_traffic() - before.lost);
  absence_ = {.before = before,
              .had_transfers = had_transfers,
              .held_back = held_back,
              .was_harmful = gauge.is_harmful(),
              .was_steered = kin_.is_steered(scene.map),
              .saw_room = need_ && need_->has_room,
              .since = now,
              .lost_in_series = std::move(lost_in_series)};
  if (shrink.falls_short() || seems_shrunk) shrink.leave(scene.meter.log, now);
  if (!need_) proof_ = now < mended_ + kRelapseWithin ? std::min(4 * proof_, kGradeMemory) : kSettling;
  need_.reset();
  advice_ = {Remedy::kDearer};
  choose_remedy(scene, {}, now);
  turns_.note_switch(!undoes, now);
}

bool LinkTrial::may_be_last_resort(const Scene& scene, Instant now) const {
  const LossGauge& gauge = scene.meter.gauge;
  const Carriage& own = gauge.present();
  if (last_resort_wait_ == 0s) return true;
  if (gauge.is_harmful() && gauge.does_repair_hide_loss())
    return now >= last_resort_changed_ + kLongestWait && !scene.map.is_out(last_resort_culprit_);
  const bool harms =
      gauge.is_harmful() && gauge.traffic() > kLeastTraffic && now > turns_.switched() + kSettling;
  const Overrun culprit = scene.board.fact_of(last_resort_culprit_);
  const bool has_room =
      culprit.is_over &&
      culprit.room > std::max<double>(own.offered(), scene.board.fact_of(scene.map.far_end).delivered);
  return now >= last_resort_changed_ + (harms || has_room ? last_resort_wait_ : kLongestWait);
}

// A last resort also moves explicit paths, and the other direction. It is one only while that harms nobody.
void LinkTrial::choose_remedy(const Scene& scene, const Rise& rise, Instant now) {
  const bool harms_heirs = rise.lost > scene.meter.gauge.likely_harm() * rise.offered;
  if (advice_.remedy == Remedy::kLastResort && harms_heirs) {
    advice_.remedy = Remedy::kDearer;
    last_resort_culprit_ = *rise.culprit;
    const bool has_failed = now < std::exchange(last_resort_changed_, now) + kTrialTime;
    last_resort_wait_ = std::clamp(has_failed ? 2 * last_resort_wait_ : 0s, kTrialTime, kLongestWait);
  }
  // Later traffic may have come because the way round is full. Prices get time for that.
  const LossGauge& gauge = scene.meter.gauge;
  const Duration age = now - absence_.since;
  const bool has_collapsed = gauge.present().delivered < absence_.before.delivered / 2;
  const bool have_prices_acted = gauge.present().offered() < absence_.before.offered() / 2;
  const bool has_lasted =
      (age < kLasting && (!absence_.was_steered || have_prices_acted)) ||
      gauge.readings_with_loss() >= (has_collapsed ? kReadingsToCollapse : kReadingsToPrice);
  const bool still_fails =
      gauge.loses_now() && !gauge.present().is_responsive() && age >= kSettling / 2 && has_lasted;
  if (advice_.remedy == Remedy::kDearer && !harms_heirs && may_be_last_resort(scene, now) &&
      (still_fails || gauge.is_harmful() || is_other_end_unaware(scene, now))) {
    advice_.remedy = Remedy::kLastResort;
    last_resort_changed_ = now;
  }
}

// Polls find a slight loss slowly, so a link that has soon lost again must show no grade for longer.
bool LinkTrial::is_mended(const Scene& scene, Instant now) const {
  const bool is_clean =
      absence_.was_harmful || !was_graded(now) || now > std::max(last_graded_, absence_.since) + proof_;
  return is_clean && !scene.meter.gauge.is_graded() && !scene.meter.shrink.is_left() && !kin_.has_bequest() &&
         !scene.is_held_down && now >= absence_.since + kSettling - kShortestReadingInterval;
}

double LinkTrial::risk_of_returning(const LossGauge& gauge, const Rise& rise, double spared, bool is_to_share,
                                    Instant now) const {
  const Carriage& own = gauge.present();
  const double capacity = absence_.before.delivered;
  // It has no more traffic now than its heirs are offered, whatever it had when it left.
  const double traffic = own.offered() + rise.offered;
  const double feared = own.delivered > kMargin * capacity
                            ? spared
                            : std::min(spared, std::max(traffic - capacity, gauge.harm() * traffic));
  if (!is_to_share) return feared - rise.lost;
  const bool is_first = now >= next_sharing_ && now - absence_.rise_since >= kLasting;
  return is_first ? 0 : std::max(feared - rise.lost, kMargin * rise.lost) * (kTimeForPrices / kSettling);
}

void LinkTrial::consider_returning(const Scene& scene, const Rise& rise, Instant now) {
  const LossGauge& gauge = scene.meter.gauge;
  const Carriage& own = gauge.present();
  const Carriage& before = absence_.before;
  turns_.note(rise.lost, now);
  absence_.rise_since = rise.culprit ? std::min(absence_.rise_since, now) : kNever;
  const Duration age = now - absence_.since;
  if (!rise.culprit || age < kGlanceTime) return;
  if (is_precaution(scene.meter) && !Carriage{rise.offered - rise.lost, rise.lost}.is_responsive())
    return come_back(scene, rise, true, false, now);

  // TCP does not go on losing so much. Prices, or its end, had taken that traffic away.
  const Overrun culprit = scene.board.fact_of(*rise.culprit);
  if (now - absence_.rise_since > kTimeForPrices &&
      !Carriage{culprit.delivered, culprit.lost}.is_responsive() &&
      std::exchange(absence_.had_transfers, false))
    absence_.before.lost -= absence_.held_back;
  // Traffic that has filled far more room than it seemed to need had been holding back.
  if (age < kTimeForPrices && rise.taken > 2 * before.offered())
    absence_.before.lost = rise.taken - before.delivered;
  double spared = before.lost - own.lost;
  unspared_.clear();
  for (const auto& [link, lost] : absence_.lost_in_series)
    spared += lost - (unspared_[link] = scene.board.fact_of(link).lost);
  // Prices fill it as it is, or its traffic has not left yet.
  if (scene.meter.shrink.is_left() && own.delivered > kFallenShare * before.delivered) return;
  // The less worse it is, the longer others get to leave in their turn.
  const bool undoes = turns_.is_trial() && age < kTimeForPrices && rise.lost < 2 * before.offered() &&
                      rise.lost > (1 + kMargin) * std::max(spared, 0.0) &&
                      (rise.lost - spared) * std::min(age, kTrialTime) > spared * kGlanceTime;
  if (!undoes && now - absence_.rise_since < kBurst) return;
  const bool is_to_share = !undoes && !gauge.is_harmful() && scene.map.edge() != kNoEdge &&
                           would_draw_steered_traffic(scene.map.graph, scene.map.edge(), scene.map.cost);
  if (!undoes) {
    const double risk = risk_of_returning(gauge, rise, spared, is_to_share, now);
    // TCP loses little, so a trial would only slow it down.
    if ((absence_.had_transfers && risk > 0) || !turns_.has_turn(scene.map.link, risk, now)) return;
  }
  come_back(scene, rise, undoes, is_to_share, now);
}

void LinkTrial::come_back(const Scene& scene, const Rise& rise, bool undoes, bool is_to_share, Instant now) {
  const bool is_recent = now < absence_.since + 2 * kTrialTime;
  need_ = {.culprit = *rise.culprit,
           .lost_there = scene.board.fact_of(*rise.culprit).lost,
           .lost_by_leaving = rise.lost,
           .most_offered = std::max(rise.lost, is_recent ? absence_.before.offered() : 0),
           .doubts_room = undoes && absence_.saw_room,
           .is_to_share = is_to_share,
           .was_culprit_faulty = scene.board.fact_of(*rise.culprit).has_shrunk};
  scene.meter.shrink.come_back();
  advice_ = {};
  turns_.note_switch(!undoes, now);
}

}  // namespace plantain
