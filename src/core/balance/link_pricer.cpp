#include "core/balance/link_pricer.hpp"

#include <algorithm>
#include <cmath>
#include <limits>
#include <utility>

#include "core/balance/price_scale.hpp"
#include "core/link/base/link_constants.hpp"

namespace plantain {
namespace {

// For a price to reach the sources, and their packets the link, where no long link lies between.
constexpr Duration kAnswerTime = 150ms;
// The price stays as it is while the load is within kLoadBand below its aim, and this above.
constexpr double kBandAbove = kLoadBand / 2;
constexpr std::size_t kSamplesToFall = 4;
// A slow link would need many seconds to count its way past the doubt, but its queue tells the truth at once.
constexpr double kLongQueueBytes = 2 * kUsualDatagram;
constexpr Duration kLongQueueTime = 20ms;
// Links in series add their prices up, and would take many seconds to give up what a better way has ended.
// A full link's price says only that there was no other way, and ends. A lower one may still be needed, and
// falls fast.
constexpr Duration kNewWaysTime = 1s;
constexpr double kLoadWithoutCause = 0.5;

// A step is a gain times the logarithm of the load over its aim. A gain of 1 would be exact if all of the
// load could move, and no other link on its way had a price. Later steps go by what the last one achieved,
// and aim to remove only a part of the error, since other links are moving the same flows.
constexpr double kFirstGain = 1.2;
constexpr double kFirstGainWhenFull = 3;  // Little that can move is left by then.
constexpr double kLeastGain = 0.5;
constexpr double kGainGrowth = 2;
constexpr double kPartToRemove = 0.6;
constexpr double kLargestRise = 2;
// Rises that leave a link as overloaded as it was, though no other link has undone them, have met a pair's
// floor, which gives way only at a high price. They grow fast, as far as the price at which that floor should
// leave kEmptyLoad.
constexpr double kUrgentLoad = 1.1;
constexpr double kUrgentGrowth = 4;
// While other links raise their prices too, load has nowhere better to go, and a link aims this high.
constexpr double kContestedLoad = 0.95;
// A link that keeps up is in no hurry, and what it sheds at once may overwhelm one that is as full.
constexpr double kLargestCalmRise = 0.15;
constexpr double kLargestRiseForQueue = 0.2;
// A price that is too high costs a little delay, and one that is too low loses packets. So it falls gingerly.
constexpr double kLargestFall = 0.3;
// No fall may take the link past kFullLoad or its aim even if all of its load answers, unless it is so empty
// that none would.
constexpr double kEmptyLoad = 0.7;
// Steps further apart than this have different causes.
constexpr Duration kStepMemory = 4s;
// For load that was shed, from links that are raising their prices too.
constexpr Duration kTimeToComeBack = 1500ms;
constexpr Duration kLeastPatience = 500ms;
constexpr Duration kMostPatience = 30s;

}  // namespace

bool LinkPricer::note(const LinkReading& reading, Instant now, absl::FunctionRef<double()> price_round) {
  if (now < last_step_ + kAnswerTime + delay_) return false;
  history_.add(reading, now);
  if (history_.intervals() == 0) return false;
  // Its traffic will be back, and only seconds after the mend. It must not be the cheapest way then.
  if (reading.is_lossy) avoided_until_ = now + kNewWaysTime;
  if (now < avoided_until_ && history_.in_last(1).share < kLoadWithoutCause) {
    history_.keep_last();
    const double kept = has_price() ? std::max(price(), std::min(price_round(), kPriceWhenFull)) : 0;
    const std::uint16_t before = std::exchange(steps_, std::lround(kept * LinkPrice::kStepsPerUnit));
    return steps_ != before;
  }
  const bool refuses = history_.has_refused_in_last(1);
  if (refuses) last_refusal_ = now;
  is_pressed_ = refuses || reading.queued_bytes >
                               std::max<double>(kLongQueueBytes, reading.rate * (kLongQueueTime / 1.0s));
  stays_pressed_ &= is_pressed_;
  const std::optional<LinkLoad> deserted = load_if_deserted(now);
  if (deserted && price() >= kPriceWhenFull) {
    *this = {};
    return true;
  }
  if (makes_way(now)) return true;
  std::optional<LinkLoad> load = load_if_too_high();
  if (!load) load = deserted ? deserted : load_if_too_low(now);
  if (load && !deserted && is_lull(*load, now)) return false;
  if (!load) low_since_ = kNever;
  return load && step(*load, reading.queued_bytes / reading.rate, is_contested_ && price_round() > 0, now);
}

// Links at the highest price share alike, however much more one of them drops. So one that keeps up lowers
// its price, which also shows whether its rate has grown.
bool LinkPricer::makes_way(Instant now) {
  if (price() < kPriceOfLeastFloor + 2 * kLargestFall || is_pressed_ ||
      now < last_refusal_ + kRefusalMemory / 2 || history_.intervals() < kSamplesToFall)
    return false;
  const double load = history_.in_last(kSamplesToFall).share;
  if (load < kFullLoad) return false;
  last_change_ = -2 * kLargestFall;
  steps_ = std::lround((price() + last_change_) * LinkPrice::kStepsPerUnit);
  fullness_percent_ = percent_of(load);
  last_error_ = 0;
  last_step_ = now;
  history_.clear();
  return true;
}

void LinkPricer::note_unrated(const LinkReading& reading, Instant now) {
  history_ = std::exchange(*this, {}).history_;
  history_.add(reading, now);
  history_.keep_last(2);
}

// Ways that open cannot be why a link was empty before. More likely they bring its load back.
void LinkPricer::note_new_ways(Instant now) {
  if (low_since_ >= now) new_ways_until_ = now + kNewWaysTime;
}

// A stall anywhere takes a link's load away for up to a second. So a price at rest does not fall that soon,
// and the gap is forgotten when it ends.
bool LinkPricer::is_lull(LinkLoad load, Instant now) {
  const double most = load_aimed_at(price()) * (low_since_ == kNever ? kFullLoad : 1);
  if (load.share > most || price() > kPriceOfThinFloor || now < last_step_ + kTimeToComeBack) return false;
  low_since_ = std::min(low_since_, now);
  const LinkLoad latest = history_.in_last(2);
  if (latest.share > history_.in_last(kSamplesToFall).share + latest.doubt / 2 ||
      latest.share > load_aimed_at(price()) + latest.doubt) {
    history_.keep_last();
    low_since_ = kNever;
  }
  return now - kNewWaysTime < low_since_;
}

double LinkPricer::highest_aim() const {
  return std::max(load_aimed_at(price()), is_tolerant_ ? kContestedLoad : 0);
}

// It takes fewer samples than another fall, since the new way may be dropping what this price sends it.
std::optional<LinkLoad> LinkPricer::load_if_deserted(Instant now) const {
  if (now >= new_ways_until_ || !has_price()) return std::nullopt;
  const std::size_t last = history_.intervals();
  for (std::size_t count = 2; count <= last; ++count) {
    const LinkLoad load = history_.in_last(count);
    if (load.share < kLoadWithoutCause && load.share + load.doubt < load_aimed_at(0)) return load;
  }
  return std::nullopt;
}

// A large excess shows in one sample, and a small one in many. Both halves of the time must show it, or the
// burst that follows a stall would.
std::optional<LinkLoad> LinkPricer::load_if_too_high() const {
  const double limit = (is_pressed_ ? load_aimed_at(price()) : highest_aim()) + kBandAbove;
  const std::size_t last = history_.intervals();
  const bool expects_excess = last == 1 && last_error_ > 0 && has_price();
  for (std::size_t count = expects_excess ? 1 : 2; count <= last; ++count) {
    const LinkLoad load = history_.in_last(count);
    if (load.share - (is_pressed_ ? 0 : load.doubt) <= limit) continue;
    if (count == 1) return load;
    const std::size_t middle = last - count / 2;
    if (history_.between(last - count, middle).share > limit && history_.between(middle, last).share > limit)
      return load;
  }
  return std::nullopt;
}

std::optional<LinkLoad> LinkPricer::load_if_too_low(Instant now) const {
  const Duration wait = is_contested_ && last_error_ > 0 ? std::max(patience_, kTimeToComeBack) : patience_;
  // A price that says that the link is full thins disjoint pairs, so it may not linger.
  if (!has_price() || (price() <= kPriceWhenFull && now < last_step_ + wait && now >= new_ways_until_))
    return std::nullopt;
  const std::size_t last = history_.intervals();
  for (std::size_t count = kSamplesToFall; count <= last; ++count) {
    const LinkLoad load = history_.in_last(count);
    if (load.share + load.doubt < load_aimed_at(price()) - kLoadBand) return load;
  }
  return std::nullopt;
}

void LinkPricer::adapt(double error, Instant now) {
  const bool is_related = now < last_step_ + kStepMemory + patience_;
  const bool falls_again = error < 0 && last_error_ < 0;
  if (is_related) {
    const double answer = std::max((last_error_ - error) / last_change_, std::numeric_limits<double>::min());
    gain_ = std::max(std::min(kPartToRemove / answer, gain_ * kGainGrowth), kLeastGain);
    // Load that another link sent is no overshoot of the fall.
    if (error > 0 && last_error_ < 0 && is_pressed_ && is_tolerant_) gain_ = kFirstGain;
  } else {
    gain_ = price() > kPriceOfThinFloor ? kFirstGainWhenFull : kFirstGain;
  }
  // A fall that had to be undone may have let one large flow back, and so may the next.
  if (is_related && last_error_ < 0 && error > 0)
    patience_ = std::clamp(2 * patience_, kLeastPatience, kMostPatience);
  if (falls_again) patience_ /= 2;
}

double LinkPricer::rise_for(double load, double error) const {
  double rise = gain_ * error;
  if (!is_pressed_) return std::min(rise, load > kUrgentLoad ? kLargestRise : kLargestCalmRise);
  if (price() <= kPriceWhenFull) {
    const double doubt = history_.in_last(history_.intervals()).doubt;
    if (unanswered_rises_ > 1 && load + doubt / 2 > kUrgentLoad)
      rise = std::max(rise, kUrgentGrowth * last_change_);
    rise = std::min(rise, kPriceWhenFull - price() + std::max(std::log(load / kEmptyLoad), 0.0));
  }
  return std::min(rise, kLargestRise + price());
}

double LinkPricer::fall_for(LinkLoad load, double error) const {
  const double most =
      price() > kPriceWhenFull ? std::max(2 * kLargestFall, price() - kPriceOfThinFloor) : kLargestFall;
  const double fall = std::min(-gain_ * error, most);
  if (load.share < kEmptyLoad && price() > kPriceOfThinFloor) {
    // Until a fall has gone unanswered, floors may be all of its load. And its count may be low by chance.
    const double likely = std::max(load.share + load.doubt * std::sqrt(load.share / kEmptyLoad), 0.01);
    const double safe =
        (last_error_ < 0 ? std::max(gain_, 1.0) : 1) * std::log(load_aimed_at(price()) / likely);
    return std::min(std::max(fall, (price() - kPriceOfThinFloor) / 2),
                    std::max(price() - kPriceOfLeastFloor, 0.0) + safe);
  }
  return std::min(fall,
                  std::log(std::max(kFullLoad, load_aimed_at(price())) / (load.share + load.doubt / 2)));
}

bool LinkPricer::step(LinkLoad load, double queued_seconds, bool is_hemmed_in, Instant now) {
  const bool rises = load.share > load_aimed_at(price());
  // The rate may be wrong, and only real loss or a queue that stands may thin a disjoint pair.
  const double highest = now < last_refusal_ + kRefusalMemory || stays_pressed_
                             ? kHighestPrice
                             : std::max(kPriceWhenFull, price());
  if (rises && price() >= highest) return false;
  const bool was_contested = std::exchange(is_contested_, false) && now < last_step_ + kStepMemory;
  unanswered_rises_ =
      rises && last_error_ > 0 && stays_pressed_ && !was_contested ? unanswered_rises_ + 1 : 0;
  const bool has_rival = rises && was_contested && is_hemmed_in;
  is_tolerant_ = rises && (is_tolerant_ || has_rival || (was_contested && !stays_pressed_));
  const double error = rises ? std::max(std::log(load.share / highest_aim()), kBandAbove)
                             : std::log(std::max(load.share, 0.01) / load_aimed_at(price()));
  adapt(error, now);
  // Where every alternate path is dear too, others' rises hide the answer to this link's. If all took that
  // for a need of more gain, they would race. Load that has come back shows the same, where a way that seems
  // free is of no use to the sources.
  const bool has_come_back = rises && was_contested && !stays_pressed_;
  if ((has_rival || has_come_back) && std::min(error, last_error_) < 2 * std::log(kUrgentLoad))
    gain_ = std::min(gain_, kFirstGain);
  // Nor may their steps, or a thin path's rough count, pass for its own answer. It would then creep while
  // packets queue beside a free way.
  const bool queues_needlessly = rises && is_pressed_ && !is_hemmed_in;
  if (queues_needlessly && (was_contested || price() > kPriceWhenFull)) gain_ = std::max(gain_, kFirstGain);
  last_change_ = error > 0 ? rise_for(load.share, error) : -fall_for(load, error);
  // It needs room to drain its queue, or the next load that others send back overflows it.
  if (queues_needlessly && was_contested) last_change_ += std::min(queued_seconds, kLargestRiseForQueue);
  if (now < new_ways_until_ && load.share < kLoadWithoutCause) {
    last_change_ = std::min(last_change_, error / 2);
    new_ways_until_ = now + kNewWaysTime;
  }
  // The gain has grown on a load that did not answer. From here on all of it does.
  if (price() < kPriceWhenFull && price() + last_change_ >= kPriceWhenFull) gain_ = kLeastGain;
  // A link that is too full even with the new ways needs its price.
  if (error > 0 && history_.time_of(0) + kNewWaysTime >= new_ways_until_) new_ways_until_ = Instant::min();
  stays_pressed_ = is_pressed_;
  steps_ = std::lround(std::clamp(price() + last_change_, 0.0, highest) * LinkPrice::kStepsPerUnit);
  fullness_percent_ = percent_of(load.share);
  last_error_ = error;
  last_step_ = now;
  low_since_ = kNever;
  history_.clear();
  return true;
}

}  // namespace plantain
