#include "core/balance/loss_gauge.hpp"

#include <algorithm>
#include <cmath>

namespace plantain {
namespace {

constexpr std::size_t kGlance = DeliveryLog::kGlance;
constexpr std::size_t kSteadySpan = 12;
// A glance that differs from the mean by this share is no chance.
constexpr double kChange = 0.25;
constexpr double kEasedShare = 0.8;
constexpr double kSlightHarm = kAllowedLoss / 10;

// What fails four times, or as often as a packet's life allows.
double harm_of(unsigned loss_grade, Duration round_trip) {
  const double tries = kLifetime / 1.0s / (std::clamp(round_trip, kLifetime / 4, kLifetime) / 1.0s);
  return loss_grade == 0 ? 0 : std::pow(std::min(kHarmlessLoss * std::exp2(loss_grade), 1.0), tries);
}

}  // namespace

bool LossGauge::is_harmful() const { return harm_ >= kSlightHarm; }

void LossGauge::note(const DeliveryLog& log, unsigned loss_grade) {
  if (log.covers(0)) {
    harm_ = harm_of(loss_grade, log.latest().round_trip);
    // A short link has time for twice as many tries.
    likely_harm_ = log.latest().round_trip < 125ms ? harm_ * harm_ : harm_;
  }
  if (!log.covers(kGlance)) {
    present_.lost = 0;
    spell_ = 0;
    return;
  }
  // A backlog counts only behind a pace or repairs, since one also gathers for a host that stalls.
  const LinkReading& reading = log.latest();
  const Carriage glance = log.outcome(kGlance);
  const bool is_held_back = reading.waits_for_pace || reading.waits_for_class_pace ||
                            (!reading.has_busy_host && log.has_repaired(kGlance));
  const bool piles_up = is_held_back && !glance.is_responsive() && glance.lost > kLeastTraffic / 2;
  const bool loses = glance.delivered > 0 && (piles_up || log.has_refused(2));
  if (spell_ == 0) had_room_ = calm_ > kSteadySpan;
  calm_ = loses ? 0 : calm_ + 1;
  // A queue that drops its excess pauses now and then.
  const bool goes_on =
      spell_ > 0 && calm_ <= kGlance && glance.delivered > (1 - kChange) * present_.delivered;
  spell_ = loses ? spell_ + 1 : goes_on ? spell_ : 0;

  traffic_ = log.offered_rate(kGlance);
  most_offered_ = spell_ > 0 ? std::max(most_offered_, traffic_) : 0;
  has_eased_ = traffic_ < kEasedShare * most_offered_ || (has_eased_ && spell_ > 0);
  is_relieved_ = log.offered_rate(2) <= glance.delivered;

  present_ = log.outcome(std::clamp(spell_, kGlance, kSteadySpan));
  // The mean is steadier, and the glance knows sooner of a change.
  if (std::abs(glance.offered() - present_.offered()) > kChange * present_.offered()) present_ = glance;
  if (spell_ == 0) present_.lost = 0;
  // TCP that fills a link hovers about that share.
  has_eased_ |= spell_ >= kGlance && present_.is_responsive();
  if (is_harmful() && present_.delivered > kLeastTraffic / 2)
    present_.lost = std::max(present_.lost, likely_harm_ * present_.delivered);

  if (!log.covers(kSteadySpan)) return;
  const double steady = log.outcome(kSteadySpan).delivered;
  const bool has_room = calm_ > kSteadySpan && !reading.waits_for_pace;
  if ((has_room || steady > former_traffic_) && std::abs(glance.delivered - steady) < steady / 5)
    former_traffic_ = steady;
}

}  // namespace plantain
