#include "core/balance/shrink_watch.hpp"

#include <algorithm>
#include <array>
#include <functional>
#include <utility>

namespace plantain {
namespace {

// Shares of the expected rate. Headers and the error of a learnt rate stay well within the first.
constexpr double kShrunkShare = 0.8;
// The search for the rate of a sound link may halve it. Below this, neither that nor a price is awaited.
constexpr double kCollapsedShare = 0.4;
constexpr double kMendedShare = 0.88;
// A link far faster than its traffic need not show all of its rate.
constexpr double kMostMendedLoad = 1.4;
constexpr double kPaddingMargin = 1.12;

// In readings.
constexpr std::size_t kSpan = 3;
constexpr std::size_t kHistory = 2 * kSpan + 1;
constexpr Duration kLeastTimeShort = 350ms;
constexpr double kRelief = 0.8;

// A link that passes padding and fails its traffic must not flap, nor one whose way round is too small.
constexpr Duration kRelapseWithin = 3s;
constexpr Duration kFirstRelapse = 4s;
constexpr Duration kFirstTimeNeeded = 30s;
// Longer than a stall. The link is the last resort meanwhile.
constexpr Duration kWayRoundAwaited = 1s;
// By then the lower rate is taken to be meant.
constexpr Duration kLongestVerdict = 10min;

}  // namespace

void ShrinkWatch::note(const LinkReading& reading, bool is_price_unanswered,
                       absl::FunctionRef<WayRound()> way_round, Instant now) {
  if (reading.stated_rate != stated_rate_) *this = {};
  stated_rate_ = reading.stated_rate;
  if (!samples_.empty() && reading.delivered_bytes < samples_.back().delivered_bytes) note_silence();
  if (samples_.size() > kHistory) samples_.erase(samples_.begin());
  samples_.push_back({now, reading.offered_bytes, reading.refused_bytes, reading.delivered_bytes,
                      reading.waits_for_pace, reading.waits_for_class_pace});
  if (samples_.size() <= kHistory) return;
  if (has_shrunk()) return review(way_round(), now);
  // A link that is graded lossy as it returns has not yet shown that it is mended.
  if (reading.is_lossy && now < returned_ + kRelapseWithin) returned_ = now;

  proven_rate_ = std::max(proven_rate_, rate_delivered_in(kSpan, kSpan));
  const double expected = stated_rate_ > 0 ? stated_rate_ : proven_rate_;
  if (reading.rate > 0 && reading.rate < kShrunkShare * expected) {
    short_since_ = std::min(short_since_, now);
  } else if (rate_of(&Sample::refused_bytes, kHistory) ==
             0) {  // On a busy host a learnt rate comes and goes.
    short_since_ = kNever;
  }
  const double share =
      is_price_unanswered && now - kLeastTimeShort >= short_since_ ? kShrunkShare : kCollapsedShare;
  const bool falls_short = drops_behind(&Sample::has_queue) && carries_less_than(share * expected);
  // What it lost while its rate was sought may cost it out first, and that verdict ends once it is idle.
  const bool fell_short = reading.is_lossy && was_overrun() && carries_less_than(kShrunkShare * proven_rate_);
  // However small a part of the traffic it is. Its pace hides the loss that would cost the link out.
  const bool fails_a_class = drops_behind(&Sample::has_class_queue);
  if ((falls_short || fell_short || fails_a_class) && !is_relieved() && now >= needed_until_ &&
      way_round() == WayRound::kFree)
    cost_out(expected, fails_a_class ? kFirstRelapse : 0s, now);
}

double ShrinkWatch::padding() const { return kPaddingMargin * mended_rate_; }

double ShrinkWatch::rate_of(double Sample::*bytes, std::size_t intervals, std::size_t ago) const {
  const Sample& last = samples_[samples_.size() - 1 - ago];
  const Sample& first = samples_[samples_.size() - 1 - ago - intervals];
  return (last.*bytes - first.*bytes) / ((last.at - first.at) / 1.0s);
}

// No mean would do: after a stall, acknowledgements come together.
double ShrinkWatch::rate_delivered_in(std::size_t intervals, std::size_t of_last) const {
  std::array<double, kHistory> rates{};
  for (std::size_t ago = 0; ago < of_last; ++ago) rates[ago] = rate_of(&Sample::delivered_bytes, 1, ago);
  std::ranges::sort(rates, std::greater{});
  return rates[intervals - 1];
}

// A stall lowers the mean alone, and answers that come in bunches the median. A link that carries nothing
// is silent, which is for its timers to judge.
bool ShrinkWatch::carries_less_than(double rate) const {
  return rate_of(&Sample::delivered_bytes, kSpan) > 0 &&
         std::max(rate_of(&Sample::delivered_bytes, kHistory), rate_delivered_in(kSpan + 1, kHistory)) < rate;
}

// What is refused for a neighbour that is short of CPU has waited in no queue.
bool ShrinkWatch::drops_behind(bool Sample::*queue) const {
  return rate_of(&Sample::refused_bytes, 1) > 0 &&
         std::cmp_greater(std::ranges::count_if(samples_, queue), kSpan + 1);
}

bool ShrinkWatch::was_overrun() const {
  return std::ranges::count_if(samples_, &Sample::has_queue) > 1 &&
         rate_of(&Sample::delivered_bytes, kHistory) <
             kCollapsedShare * rate_of(&Sample::offered_bytes, kHistory);
}

bool ShrinkWatch::is_relieved() const {
  return rate_of(&Sample::offered_bytes, kSpan) <= kRelief * rate_of(&Sample::offered_bytes, kSpan, kSpan);
}

void ShrinkWatch::cost_out(double expected_rate, Duration least_time, Instant now) {
  mended_rate_ =
      std::min(kMendedShare * expected_rate, kMostMendedLoad * rate_of(&Sample::offered_bytes, kSpan));
  least_time_out_ =
      now < returned_ + kRelapseWithin ? std::max(4 * least_time_out_, kFirstRelapse) : least_time;
  costed_out_ = last_way_round_ = now;
  had_room_ = false;
  short_since_ = kNever;
}

void ShrinkWatch::review(WayRound way_round, Instant now) {
  if (way_round != WayRound::kNone) last_way_round_ = now;
  had_room_ |= way_round == WayRound::kFree && now >= costed_out_ + kTimeToFill;
  // What fills a way round later is other traffic, and the link may leave again as soon as that has gone.
  if (now > last_way_round_ + kWayRoundAwaited || (way_round == WayRound::kFull && had_room_)) {
    mended_rate_ = 0;
  } else if (way_round == WayRound::kFull) {
    time_needed_ = std::clamp(4 * time_needed_, kFirstTimeNeeded, kLongestVerdict);
    needed_until_ = now + time_needed_;
    mended_rate_ = 0;
  } else if (now >= costed_out_ + kLongestVerdict) {
    *this = {};
  } else if (now >= costed_out_ + least_time_out_ && rate_delivered_in(kSpan + 1, kHistory) >= mended_rate_) {
    returned_ = now;
    time_needed_ = {};
    mended_rate_ = 0;
  }
}

}  // namespace plantain
