#include "runtime/worker/batch_pacer.hpp"

#include <fcntl.h>

#include <algorithm>
#include <array>
#include <cstdlib>
#include <random>
#include <utility>

namespace plantain {
namespace {

constexpr Duration kPacingReviewInterval = 50ms;
constexpr Duration kShortestPause = 100us;
constexpr Duration kLongestPause = 8ms;
constexpr Duration kFixedPause = 1ms;
// Mean time in the queue for a core. Waking an idle core counts too, and takes a virtual one 40 to 90 us.
constexpr Duration kCrowded = 100us;
// On a nearly full host the pause grows as the square of the wait, and would equal it here.
constexpr Duration kEvenWait = 50us;
// With a longer wait than this, the rounds themselves are what fills the host. So light workers make far
// fewer, which leaves the cores to the hubs.
constexpr Duration kStarved = 2ms;
constexpr int kStarvedGain = 12;
constexpr Duration kLongestStarvedPause = 50ms;
// Fewer could be a mishap.
constexpr unsigned kReviewsToBeStarved = 3;
// A hub gets no more of a swamped host than any other worker, so it takes many turns to read its backlog.
constexpr int kTurnsOfAHub = 20;
constexpr Duration kLongestForeseen = 400ms;
// Shares of the time that the cores stand idle. Above the first, the cadence is enough.
constexpr double kNearlyFull = 1.0 / 4;
constexpr double kFull = 1.0 / 16;

// Enough at once for the inquiries and hand-overs of a failure.
constexpr int kWakingsAtOnce = 16;
constexpr Duration kBetweenWakings = 20ms;

}  // namespace

Duration next_pause(Duration pause, Duration wait, Duration longest) {
  wait = std::min(wait, kLongestStarvedPause);
  Duration target = wait < kCrowded ? Duration{} : std::min(wait * (wait / kEvenWait), kLongestPause);
  target = std::min(target + kStarvedGain * std::max(wait - kStarved, Duration{}), longest);
  const Duration next = pause + (target - pause) / (target > pause ? 2 : 4);
  return next < kShortestPause ? Duration{} : next;
}

Duration longest_pause(double idle_share) {
  if (idle_share >= kNearlyFull) return {};
  const double part = kFull / std::max(idle_share, 1e-3);
  return std::clamp(std::chrono::duration_cast<Duration>(kLongestPause * part), kLongestPause,
                    kLongestStarvedPause);
}

BatchPacer::BatchPacer(Batching batching, std::size_t full_round)
    : full_round_(full_round), cadence_(std::random_device{}()) {
  if (batching == Batching::kAlwaysWait) pause_ = kFixedPause;
  if (batching == Batching::kAdaptive) {
    statistics_ = FileDescriptor(::open("/proc/thread-self/schedstat", O_RDONLY | O_CLOEXEC));
  }
}

void BatchPacer::note_round(Instant now, std::size_t bytes) {
  last_round_ = bytes;
  bytes_since_review_ += bytes;
  ++rounds_since_review_;
  if (now >= last_review_ + kPacingReviewInterval) review(now);
}

Duration BatchPacer::pause() const {
  if (last_round_ >= full_round_) return {};
  const Duration pause = may_be_late_ ? pause_ : std::min(pause_, kLongestPause);
  return std::chrono::duration_cast<Duration>(pause / (1 + full_rounds_in(pause)));
}

Instant BatchPacer::next_round(Instant began, Instant now) const {
  Duration period = last_round_ < full_round_ ? cadence_.period() : 0ns;
  while (full_rounds_in(period) > 1) period /= 2;
  return period <= pause() ? now + pause() : std::max(now, cadence_.next_turn(began, period));
}

double BatchPacer::full_rounds_in(Duration time) const {
  return bytes_per_second_ * (time / 1.0s) / static_cast<double>(full_round_);
}

bool BatchPacer::may_be_woken(Instant now) const {
  return !is_starved() && wakings_paid_ < now + kWakingsAtOnce * kBetweenWakings;
}

void BatchPacer::note_woken(Instant now) { wakings_paid_ = std::max(wakings_paid_, now) + kBetweenWakings; }

bool BatchPacer::is_starved() const { return pause_ > kLongestPause; }

bool BatchPacer::is_short_of_a_core() const {
  if (!statistics_) return false;
  const CoreQueueing total = read_queueing();
  return total.waited - last_.waited > total.ran - last_.ran;
}

void BatchPacer::review(Instant now) {
  bytes_per_second_ =
      std::exchange(bytes_since_review_, 0) / ((now - std::exchange(last_review_, now)) / 1.0s);
  if (!statistics_) return;
  const CoreQueueing total = read_queueing();
  // A worker that stays awake has few turns, and most of its rounds did not wait at all.
  const std::uint64_t turns = std::max(total.turns - last_.turns, std::exchange(rounds_since_review_, 0));
  const Duration wait = (total.waited - last_.waited) / std::max<std::int64_t>(turns, 1);
  last_ = total;
  starved_reviews_ = wait > kStarved ? starved_reviews_ + 1 : 0;
  const bool is_crowded = wait >= (bytes_per_second_ > 0 ? kCrowded : kStarved / 2);
  crowded_reviews_ = is_crowded ? crowded_reviews_ + 1 : 0;
  // The host is not even looked at unless a pause is in question.
  const std::optional<double> idle =
      is_crowded || cadence_.period() > 0ns ? host_.idle_share(now) : std::nullopt;
  if (!idle) {
    cadence_.stop();
  } else if (host_.measured() == now) {
    cadence_.review({*idle, host_.switch_rate(), crowded_reviews_ > 1});
  }
  const bool is_swamped = wait > kStarved && bytes_per_second_ > 0 && is_run_queue_long();
  foreseen_lateness_ = is_swamped ? std::min(kTurnsOfAHub * (wait - kStarved), kLongestForeseen) : 0ns;
  const Duration longest = longest_pause(is_swamped ? 0 : idle.value_or(1));
  const bool may_starve = is_swamped || is_starved() || starved_reviews_ >= kReviewsToBeStarved;
  pause_ =
      next_pause(pause_, is_crowded ? wait : 0ns, may_starve ? longest : std::min(longest, kLongestPause));
}

// The file holds three numbers: nanoseconds run, nanoseconds queued, and turns on a core.
CoreQueueing BatchPacer::read_queueing() const {
  std::array<char, 80> text{};
  if (::pread(statistics_.get(), text.data(), text.size() - 1, 0) <= 0) return last_;
  char* next = text.data();
  std::array<std::uint64_t, 3> numbers;
  for (std::uint64_t& number : numbers) number = std::strtoull(next, &next, 10);
  return {Duration(numbers[1]), numbers[2], Duration(numbers[0])};
}

}  // namespace plantain
