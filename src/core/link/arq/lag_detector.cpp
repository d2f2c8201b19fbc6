#include "core/link/arq/lag_detector.hpp"

#include <algorithm>
#include <utility>

namespace plantain {
namespace {

constexpr std::int32_t kQueueMicroseconds = 2000;
// Shorter than two clocks take to drift apart by that much.
constexpr Duration kDelayMemory = 4s;
constexpr Duration kSymptomLasts = 1s;
constexpr Duration kLongestGap = 1s;
// Behind a pace the underlay's queue stands only now and then, so scouts go more often.
constexpr Duration kGapBehindPace = 50ms;
constexpr std::uint64_t kDatagramsBetweenScouts = 100;
constexpr Duration kLongestRest = 16s;
// A card's receive queues reorder by less.
constexpr Duration kLeastDifference = 1ms;
constexpr Duration kLongEnoughToMeasure = 20ms;

constexpr Duration kWindow = 2s;
constexpr Duration kLongestWithoutGain = 10min;
constexpr std::size_t kBlockedRun = 16;
constexpr Duration kBlockedTime = 500ms;
// As multiples of the one port's rate.
constexpr double kSameRateFrom = 0.7;
constexpr double kSameRateTo = 1.15;
// A full LAG gains far more, and the one port's rate may have been measured beside repairs.
constexpr double kSameRateWhenShort = 1.35;
// Fewer datagrams give only a rough rate.
constexpr std::size_t kEnoughToMeasure = 8;

}  // namespace

void LagDetector::note_transit(const Transit& transit, Instant now) {
  const std::uint32_t delay =
      transit.arrival_microseconds - static_cast<std::uint32_t>(transit.sent.time_since_epoch() / 1us);
  const auto queue = static_cast<std::int32_t>(delay - least_delay_);
  if (queue <= 0 || now >= least_delay_until_) {
    least_delay_ = delay;
    least_delay_until_ = now + kDelayMemory;
  } else if (queue >= kQueueMicroseconds) {
    note_symptom(now);
  }
}

void LagDetector::note_symptom(Instant now) {
  if (now > symptom_until_ + kLongestRest) gap_ = kShortestGap;
  symptom_until_ = now + kSymptomLasts;
}

void LagDetector::note_missing(Strand port, Instant now) {
  note_symptom(now);
  lost_until_ = symptom_until_;
  is_short_ = true;
  missing_in_a_row_ += port != Strand::kOwn ? 1 : 0;
}

void LagDetector::note_accepted(Strand strand, Strand port, std::uint64_t counter, std::size_t bytes,
                                Instant now) {
  if (has_strands() && port == Strand::kOwn) return;
  window_.add(bytes, now);
  if (lead_ == 0) commonest_ = strand;
  strand == commonest_ ? ++lead_ : --lead_;
  if (counter < round_.first && now > round_.passed.from) round_.passed.add(bytes, now);
  missing_in_a_row_ = 0;
}

// On such a link a scout would prove nothing.
void LagDetector::note_reordering(std::uint64_t counter, Instant now) {
  if (!has_strands() && counter > round_.first) rests_until_ = std::max(rests_until_, now + kLongestGap);
}

bool LagDetector::wants_scouts(std::uint64_t first, bool is_held_back, Instant now) const {
  if (!is_idle() || now >= symptom_until_ || now < rests_until_) return false;
  const bool is_pressing = is_held_back && first >= round_.first + kDatagramsBetweenScouts;
  return now >= round_.begun + (is_pressing ? std::min(gap_, kGapBehindPace) : gap_);
}

void LagDetector::begin_scouting(std::uint64_t first, Instant now) {
  state_ = State::kScouting;
  round_ = {first, now};
  window_ = {now};
}

void LagDetector::note_scout_overtaken(std::uint64_t counter, Instant now) {
  Instant& overtaken = round_.overtaken.at(counter - round_.first);
  overtaken = std::min(overtaken, now);
}

void LagDetector::note_scout_accepted(std::uint64_t counter, Instant now) {
  round_.passed.from = std::min(round_.passed.from, now);
  round_.lag = std::max(round_.lag, now - std::min(now, round_.overtaken.at(counter - round_.first)));
}

void LagDetector::review(std::uint64_t awaited, std::size_t delivered, bool is_held_back, Instant now) {
  is_short_ |= is_held_back;
  if (has_strands()) return judge_strands(is_held_back, now);
  by_one_port_.add(delivered, now);
  if (now >= by_one_port_.from + kShortestRest)
    recent_rate_ = std::exchange(by_one_port_, {now}).rate_until(now);
  if (state_ == State::kScouting) judge_scouts(awaited, now);
}

// What a scout has passed stood in a queue, and so arrives at the bottleneck's rate. A scout that is passed
// has taken a longer member, or stood in that queue while another scout passed it.
void LagDetector::judge_scouts(std::uint64_t awaited, Instant now) {
  const Count& passed = round_.passed;
  const Duration lead = passed.datagrams >= 2 ? passed.last - passed.from : 0ns;
  if (awaited < round_.first && lead < kLongEnoughToMeasure) return;
  const bool keeps_order = now >= rests_until_;
  if (keeps_order && lead >= (now < lost_until_ ? 1ns : kLeastDifference)) {
    const double rate = passed.rate_until(passed.last);
    return begin_strands(passed.datagrams < kEnoughToMeasure && 2 * recent_rate_ > rate ? 0 : rate, now);
  }
  if (keeps_order && round_.lag >= kLeastDifference) return begin_strands(window_.rate_until(now), now);
  if (awaited < round_.first + kScouts) return;
  state_ = State::kOnePort;
  gap_ = std::min(2 * gap_, kLongestGap);
  if (passed.from == kNever) rest(now);
}

void LagDetector::begin_strands(double one_ports_rate, Instant now) {
  state_ = State::kSpread;
  one_ports_rate_ = std::max(one_ports_rate, recent_rate_);
  window_ = {now, now};
  lead_ = 0;
  is_short_ = false;
  last_gain_ = now;
}

// A fair queue lets scouts pass too, but strands then still fall short at the one port's rate. That may have
// been misjudged either way, so strands that stay full never count as proven.
void LagDetector::judge_strands(bool is_held_back, Instant now) {
  if (missing_in_a_row_ >= kBlockedRun && now >= window_.last + kBlockedTime) state_ = State::kOnePort;
  if (now < window_.from + kWindow / 2) is_short_ = false;  // The one port's backlog may still be leaving.
  if (now < window_.from + kWindow) return;
  const double rate = window_.rate_until(now);
  const bool is_one_flow = std::exchange(lead_, 0) > window_.datagrams / 2;  // No LAG would carry more of it.
  if (rate > (is_short_ ? kSameRateWhenShort : kSameRateTo) * one_ports_rate_) {
    rest_ = kShortestRest;
    if (!is_held_back) last_gain_ = now;
  } else if (!is_one_flow && (is_held_back || (is_short_ && rate > kSameRateFrom * one_ports_rate_))) {
    rest(now);
  }
  if (now >= last_gain_ + kLongestWithoutGain) state_ = State::kOnePort;
  window_ = {now, window_.last};
  is_short_ = false;
}

void LagDetector::rest(Instant now) {
  state_ = State::kOnePort;
  rests_until_ = now + rest_;
  rest_ = std::min(4 * rest_, kLongestRest);
}

}  // namespace plantain
