#include "core/balance/loss_teller.hpp"

#include <algorithm>
#include <cmath>
#include <utility>

namespace plantain {
namespace {

constexpr Duration kMemory = 2s;
constexpr Duration kTimeOfATrial = 3s;
constexpr Duration kShortestGap = 500ms;
constexpr Duration kRestBeforeProbe = 1s;
constexpr std::size_t kReadingsOfATrial = 10;
// A link that passes a probe for so much more than it delivered has grown.
constexpr double kGrowth = 1.4;

}  // namespace

void LossTeller::note(const LinkMeter& meter, bool may_leave, double wanted, Instant now) {
  const LossGauge& gauge = meter.gauge;
  const Carriage& present = gauge.present();
  const bool is_over = present.lost == 0;
  const bool was_losing = std::exchange(is_losing_, !is_over);
  if (wanted > 0 || !is_over) wanted_until_ = now + kMemory;
  if (!is_over) {
    const bool begins = !was_losing;
    // TCP that has come from another link fills the queue for a while before it loses anything.
    const double earlier_load = now < departure_.at + kTimeOfATrial ? departure_.load_before : loads_.front();
    if (begins) load_before_ = std::min(loads_.front(), earlier_load);
    // The end of its traffic is no measure of the link.
    if (begins || (meter.log.covers(1) && meter.log.offered_rate(1) > present.delivered &&
                   present.lost > when_full_.lost / 2))
      when_full_ = present;
    last_loss_ = now;
  }
  when_full_.delivered = std::max(when_full_.delivered, present.delivered);
  std::shift_left(loads_.begin(), loads_.end(), 1);
  loads_.back() = present.offered();
  if (now >= wanted_until_ || (!told_ && is_over)) return forget();

  const double rate = when_full_.delivered;
  const Overrun fact{
      .is_over = is_over,
      .delivered = static_cast<float>(is_over ? rate : present.delivered),
      .lost = static_cast<float>(present.lost),
      .room = static_cast<float>(std::max(rate - (is_over ? present.delivered : load_before_), 0.0)),
      .has_shrunk = may_leave || (!is_over && meter.seems_shrunk())};
  // TCP that fills a link loses a little again and again, so that waits its turn like any renewal, unless a
  // trial may rest on it.
  const bool was_over = !told_ || told_->is_over;
  const bool is_owed = is_over != was_over && (is_over || !present.is_responsive());
  if (wanted > 0 || may_leave) trial_until_ = now + kTimeOfATrial;
  if ((!told_ || is_outdated_by(fact, gauge, now)) &&
      (is_owed || now < trial_until_ || fact.has_shrunk || allowance_.spend(now))) {
    told_ = fact;
    told_at_ = now;
  }

  ProbeOrder probe;
  const bool may_have_grown =
      rate < kShrunkShare * meter.shrink.expected_rate() || meter.log.latest().stated_rate == 0;
  if (fact.room < 1.1 * wanted && may_have_grown && now >= last_loss_ + kRestBeforeProbe)
    probe = {std::max(kGrowth * rate - present.delivered, 0.0), fact.room, 320ms};
  if (std::abs(probe.rate - probe_.rate) > 2 * kLossCoarseness * probe.rate) probe_ = probe;
}

// A trial needs every change at once.
bool LossTeller::is_outdated_by(const Overrun& fact, const LossGauge& gauge, Instant now) const {
  if (told_->is_over != fact.is_over || told_->has_shrunk != fact.has_shrunk) return true;
  const double error =
      fact.is_over ? std::abs(fact.room - told_->room) / 4 : std::abs(fact.lost - told_->lost);
  const double offered = gauge.present().offered();
  const bool is_urgent = (!fact.is_over && gauge.readings_with_loss() < kReadingsOfATrial) ||
                         error > (fact.is_over ? 2 : 4) * kLossCoarseness * offered;
  return (is_urgent || now >= told_at_ + kShortestGap) &&
         error > kLossCoarseness / 2 * std::max(offered, when_full_.delivered);
}

void LossTeller::note_probe_passed() {
  if (!told_ || told_->is_over) forget();
}

// A link that goes on to become a last resort has moved its traffic already.
void LossTeller::note_departure(Address link, Instant now) {
  const bool is_same = link == departure_.link && now < departure_.at + kTimeOfATrial;
  departure_ = {link, now, is_same ? departure_.load_before : loads_.front()};
}

void LossTeller::forget() {
  told_.reset();
  probe_ = {};
}

}  // namespace plantain
