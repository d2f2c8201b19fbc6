#include "core/balance/link_pricer.hpp"

#include <algorithm>
#include <cmath>
#include <utility>

#include "core/balance/price_scale.hpp"
#include "core/link/link_constants.hpp"

namespace plantain {
namespace {

// For a price to reach the sources, and their packets the link. Rises that together went much too far were
// probably made before the first had been answered, so the wait then grows.
constexpr Duration kAnswerTime = 150ms;
constexpr Duration kAnswerTimeGrowth = 200ms;
constexpr Duration kMostAnswerTime = 1s;
constexpr Duration kAnswerTimeMemory = 60s;
constexpr double kOvershoot = 0.15;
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
constexpr double kAvoidedLoad = 0.3;  // Polls and reports take no more.

// A step is a gain times the logarithm of the load over its aim. A gain of 1 would be exact if all of the
// load could move, and no other link on its way had a price. Later steps go by what the last one achieved,
// and aim to remove only a part of the error, since other links are moving the same flows.
constexpr double kFirstGain = 1.2;
constexpr double kFirstGainWhenFull = 3;  // Little that can move is left by then.
constexpr double kLeastGain = 0.5;
constexpr double kMostGain = 16;
constexpr double kGainGrowth = 2;
constexpr double kGainCut = 3;
constexpr double kPartToRemove = 0.6;
constexpr double kLargestRise = 2;
// With a standing queue, whatever the count of the load says.
constexpr double kLeastPressedRise = 0.08;
// Rises that leave a link as overloaded as it was, though no other link has undone them, have met a pair's
// floor, which gives way only at a high price. They grow fast, as far as the price at which that floor should
// leave this load.
constexpr double kUrgentLoad = 1.1;
constexpr double kBenefitOfDoubt = 0.3;
constexpr double kLeastUrgentRise = 0.6;
constexpr double kUrgentGrowth = 4;
constexpr double kLoadLeftByFloor = 0.7;
// Load that another link sends back has nowhere better to go. Each time, the aim goes a part of the way to
// this.
constexpr double kMostToleratedLoad = 0.95;
constexpr double kPartTolerated = 0.4;
// A link that keeps up is in no hurry, and what it sheds at once may overwhelm one that is as full.
constexpr double kCalmGainGrowth = 1.3;
constexpr double kLargestCalmRise = 0.15;
// A price that is too high costs a little delay, and one that is too low loses packets. So it falls gingerly.
constexpr double kFirstFall = 0.1;
constexpr double kFallGrowth = 1.5;
constexpr double kLargestFall = 0.3;
constexpr double kLargestFallWhenFull = 0.6;
// No fall may take the link past this load or its aim even if all of its load answers, unless it is so empty
// that none would.
constexpr double kFullLoad = 0.9;
constexpr double kEmptyLoad = 0.7;
// Steps further apart than this have different causes.
constexpr Duration kStepMemory = 4s;
// For load that was shed, from links that are raising their prices too.
constexpr Duration kTimeToComeBack = 1500ms;
constexpr Duration kLeastPatience = 500ms;
constexpr Duration kMostPatience = 30s;
// Falls cannot feel their way to a large flow: nothing answers them until all of it is back.
constexpr double kSmallestLump = 0.2;
constexpr Duration kFirstLumpWait = 2min;
constexpr Duration kLaterLumpWait = 10min;
constexpr Duration kLumpMemory = 60s;
constexpr std::size_t kSamplesAtRest = 10;

}  // namespace

bool LinkPricer::note(const LinkReading& reading, Instant now) {
  if (now < last_step_ + kAnswerTime + extra_wait_) return false;
  history_.add(reading, now);
  if (history_.intervals() == 0) return false;
  // Its traffic will be back, and only seconds after the mend.
  if (reading.is_lossy && history_.in_last(1).share < kAvoidedLoad) {
    history_.keep_last();
    return false;
  }
  const bool refuses = history_.has_refused_in_last(1);
  if (refuses) last_refusal_ = now;
  is_pressed_ = refuses || reading.queued_bytes >
                               std::max<double>(kLongQueueBytes, reading.rate * (kLongQueueTime / 1.0s));
  stays_pressed_ &= is_pressed_;
  if (lump_ > 1 && rests_partly_full()) lump_ = 1;
  const std::optional<LinkLoad> deserted = load_if_deserted(now);
  if (deserted && price() >= kPriceWhenFull) {
    *this = {};
    return true;
  }
  std::optional<LinkLoad> load = load_if_too_high();
  if (!load) load = deserted ? deserted : load_if_too_low(now);
  return load && step(*load, now);
}

void LinkPricer::note_new_ways(Instant now) { new_ways_until_ = now + kNewWaysTime; }

double LinkPricer::highest_aim() const { return std::max(load_aimed_at(price()), tolerated_load_); }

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

// If so, the last step did its work, and an excess since is some other link's doing.
bool LinkPricer::has_had_relief() const {
  for (std::size_t count = 2; count < history_.intervals(); ++count) {
    const LinkLoad load = history_.between(0, count);
    if (load.share + kBenefitOfDoubt * load.doubt < highest_aim() + kBandAbove) return true;
  }
  return false;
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
    if (load.share + load.doubt < load_aimed_at(price()) - kLoadBand && !lacks_room_for_lump(load, now))
      return load;
  }
  return std::nullopt;
}

void LinkPricer::note_answer(bool rises, Instant now) {
  const bool was_contested = std::exchange(is_contested_, false) && now < last_step_ + kStepMemory;
  unanswered_rises_ =
      rises && last_error_ > 0 && stays_pressed_ && !was_contested ? unanswered_rises_ + 1 : 0;
  if (!rises) {
    tolerated_load_ = 0;
  } else if (was_contested && !stays_pressed_) {
    tolerated_load_ = std::lerp(highest_aim(), kMostToleratedLoad, kPartTolerated);
  }
}

// If so, what overfilled the link all by itself was a surge of small flows.
bool LinkPricer::rests_partly_full() const {
  if (history_.intervals() + 1 < kSamplesAtRest) return false;
  const auto is_partial = [](LinkLoad load) { return load.share > kAvoidedLoad && load.share < 1; };
  const std::size_t last = history_.intervals();
  return is_partial(history_.between(0, last / 2)) && is_partial(history_.between(last / 2, last));
}

// An empty link's price ends, unless the lump alone is too much for the link.
bool LinkPricer::lacks_room_for_lump(LinkLoad load, Instant now) const {
  return now < lump_until_ && price() <= kPriceWhenFull && (load.share > kAvoidedLoad || lump_ > 1) &&
         load.share + load.doubt + lump_ > 1;
}

void LinkPricer::note_lump(double load, bool rises, Instant now) {
  const double gained = load - std::exchange(last_load_, load);
  const bool follows_fall = last_change_ < 0 && now < last_step_ + kStepMemory + patience_ && !is_contested_;
  const bool came_at_once = std::exchange(had_idle_fall_, follows_fall && gained < kSmallestLump / 2);
  if (!rises && price() <= kPriceWhenFull) lump_ = 0;
  if (!rises || !follows_fall || !came_at_once || !is_pressed_ || gained < kSmallestLump) return;
  lump_ = gained;
  lump_until_ = now + (now < lump_until_ + kLumpMemory ? kLaterLumpWait : kFirstLumpWait);
}

void LinkPricer::adapt(double error, Instant now) {
  const bool is_related = now < last_step_ + kStepMemory + patience_;
  const bool falls_again = error < 0 && last_error_ < 0;
  if (is_related) {
    const double answer = std::max((last_error_ - error) / last_change_, 1 / kMostGain * kPartToRemove);
    const double growth = history_.has_refused_in_last(history_.intervals()) || price() > kPriceWhenFull
                              ? kGainGrowth
                              : kCalmGainGrowth;
    gain_ = std::max(std::clamp(kPartToRemove / answer, gain_ / kGainCut, gain_ * growth), kLeastGain);
    if (error > 0 && has_had_relief()) gain_ = std::min(gain_, kFirstGain);
    // Load that another link sent is no overshoot of the fall.
    if (error > 0 && last_error_ < 0 && is_pressed_ && tolerated_load_ > 0) gain_ = kFirstGain;
  } else {
    gain_ = price() > kPriceOfLeastFloor ? kFirstGainWhenFull : kFirstGain;
  }
  largest_fall_ =
      is_related && falls_again ? std::min(largest_fall_ * kFallGrowth, kLargestFall) : kFirstFall;
  if (price() > kPriceWhenFull) largest_fall_ = std::max(kLargestFallWhenFull, price() - kPriceOfLeastFloor);
  // A fall that had to be undone may have let one large flow back, and so may the next.
  if (is_related && last_error_ < 0 && error > 0)
    patience_ = std::clamp(2 * patience_, kLeastPatience, kMostPatience);
  if (falls_again) patience_ /= 2;

  if (now > last_step_ + kAnswerTimeMemory) extra_wait_ = {};
  if (is_related && rises_in_a_row_ > 1 && error < -kOvershoot)
    extra_wait_ = std::min(extra_wait_ + kAnswerTimeGrowth, kMostAnswerTime - kAnswerTime);
  rises_in_a_row_ = error < 0 ? 0 : is_related ? std::min(rises_in_a_row_ + 1, 2) : 1;
}

double LinkPricer::rise_for(double load, double error) const {
  double rise = gain_ * error;
  if (!is_pressed_) return std::min(rise, load > kUrgentLoad ? kLargestRise : kLargestCalmRise);
  rise = std::max(rise, kLeastPressedRise);
  if (price() <= kPriceWhenFull) {
    const double doubt = history_.in_last(history_.intervals()).doubt;
    if (unanswered_rises_ > 1 && load + kBenefitOfDoubt * doubt > kUrgentLoad)
      rise = std::max({rise, kUrgentGrowth * last_change_, kLeastUrgentRise});
    rise = std::min(rise, kPriceWhenFull - price() + std::max(std::log(load / kLoadLeftByFloor), 0.0));
  }
  return std::min(rise, kLargestRise + price());
}

double LinkPricer::fall_for(LinkLoad load, double error) const {
  const double fall = std::min(-gain_ * error, largest_fall_);
  if (load.share < kEmptyLoad && price() > kPriceOfLeastFloor)
    return std::max(fall, (price() - kPriceOfLeastFloor) / 2);
  return std::min(fall,
                  std::log(std::max(kFullLoad, load_aimed_at(price())) / (load.share + load.doubt / 2)));
}

bool LinkPricer::step(LinkLoad load, Instant now) {
  const bool rises = load.share > load_aimed_at(price());
  // The rate may be wrong, and only real loss may thin a disjoint pair.
  const double highest =
      now < last_refusal_ + kRefusalMemory ? kHighestPrice : std::max(kPriceWhenFull, price());
  if (rises && price() >= highest) return false;
  note_lump(load.share, rises, now);
  note_answer(rises, now);
  const double error = rises ? std::max(std::log(load.share / highest_aim()), kBandAbove)
                             : std::log(std::max(load.share, 0.01) / load_aimed_at(price()));
  adapt(error, now);
  last_change_ = error > 0 ? rise_for(load.share, error) : -fall_for(load, error);
  if (now < new_ways_until_ && load.share < kLoadWithoutCause) {
    last_change_ = std::min(last_change_, error / 2);
    note_new_ways(now);
  }
  // The gain has grown on a load that did not answer. From here on all of it does.
  if (price() < kPriceWhenFull && price() + last_change_ >= kPriceWhenFull) gain_ = kLeastGain;
  // A link that is too full even with the new ways needs its price.
  if (error > 0 && history_.start() + kNewWaysTime >= new_ways_until_) new_ways_until_ = Instant::min();
  stays_pressed_ = is_pressed_;
  steps_ = std::lround(std::clamp(price() + last_change_, 0.0, highest) * LinkPrice::kStepsPerUnit);
  fullness_percent_ = percent_of(load.share);
  last_error_ = error;
  last_step_ = now;
  history_.clear();
  return true;
}

}  // namespace plantain
