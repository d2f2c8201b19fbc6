#include "core/link/rate/rate_probe.hpp"

#include <algorithm>

#include "common/base/invariant.hpp"
#include "core/link/base/link_constants.hpp"

namespace plantain {
namespace {

constexpr int kGrowth = 4;
// A train passes if the link falls behind it by no more than a tenth of its length and a host's jitter. That
// excuses no loss, or each train would cost a link on the same uplink more than the last.
constexpr Duration kJitter = 5ms;
// A host that stalls looks the same, for no longer than this. So a train that fails gets a second try.
constexpr Duration kStall = 30ms;

}  // namespace

void RateProbe::note_sent(const Poll& poll, std::size_t bytes, Instant now) {
  PLANTAIN_INVARIANT(now >= due());
  if (!train_) {
    train_ = {.rate = order_.rate, .first_poll = poll.number, .missing_before = missing_};
    due_ = now;
    // Behind a longer one, answers would wait until the neighbour took the link for silent.
    const double first_bytes =
        std::max<double>(1.5 * static_cast<double>(bytes), order_.known_rate * (kJitter / 1.0s));
    if (length_ == 0ns) length_ = time_to_send(first_bytes, order_.rate);
  }
  train_->last_poll = poll.number;
  gap_ = std::max(time_to_send(static_cast<double>(bytes), train_->rate), Duration{1});
  train_->sent += gap_;
  // Making up for a longer stall of our own would overflow a sound link's short queue.
  due_ = std::max(due_, now - kJitter) + gap_;
}

RateProbe::Outcome RateProbe::note_answer(const PollAnswer& answer, Instant now) {
  const auto difference = [](std::uint32_t a, std::uint32_t b) { return static_cast<std::int32_t>(a - b); };
  const std::uint32_t missing = answer.poll.number - answer.polls_heard;
  const std::uint32_t missed = std::exchange(missing_, missing).value_or(missing);
  if (train_ && !train_->missing_before) train_->missing_before = missing;
  if (const int turned_up = difference(missed, missing); turned_up > 0 && is_ordered())
    reordering_ = std::clamp<Duration>(kJitter + 2 * turned_up * gap_, reordering_, kStall);
  if (!train_ || difference(answer.poll.number, train_->first_poll) < 0) return Outcome::kOpen;
  const Instant sent{Duration(answer.poll.stamp)};
  train_->least_delay = std::min(train_->least_delay, now - sent);
  const Duration lost = std::max(difference(missing, *train_->missing_before) * gap_ - reordering_, 0ns);
  const Duration allowed = std::max(kJitter, reordering_) + length_ / 10;
  const Duration behind = lost + (now - sent) - train_->least_delay;
  const bool fails = behind > allowed || lost > length_ / 10;
  const bool is_certain = fails && lost > 0ns;  // A stall loses nothing.
  train_->behind_since = fails ? std::min(train_->behind_since, sent) : kNever;
  const bool has_ended = !is_sending() && difference(answer.poll.number, train_->last_poll) >= 0;
  if (!has_ended && !is_certain && sent - kStall < train_->behind_since) return Outcome::kOpen;

  const bool is_over = fails ? is_certain || is_second_try_ : length_ >= order_.length;
  is_second_try_ = fails && !is_over;
  due_ = now + (is_over ? kRest : is_second_try_ ? kReviewInterval : 0ns);
  const int growth = behind * kGrowth > allowed ? 2 : kGrowth;
  if (!is_second_try_) length_ = is_over ? 0ns : std::min(growth * length_, order_.length);
  train_.reset();
  if (!is_over) return Outcome::kOpen;
  return fails ? Outcome::kFailed : Outcome::kPassed;
}

}  // namespace plantain
