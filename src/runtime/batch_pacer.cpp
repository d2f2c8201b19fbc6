#include "runtime/batch_pacer.hpp"

#include <fcntl.h>

#include <algorithm>
#include <array>
#include <cstdlib>
#include <utility>

namespace plantain {
namespace {

constexpr Duration kReviewInterval = 50ms;
constexpr Duration kShortestPause = 100us;
constexpr Duration kLongestPause = 8ms;
constexpr Duration kFixedPause = 1ms;
// Mean time in the queue for a core. Waking an idle core counts too, and takes a virtual one 40 to 90 us.
constexpr Duration kCrowded = 100us;
// The pause grows as the square of the wait, and would equal it here. So a busy machine keeps its delay low,
// and a full one gets large batches.
constexpr Duration kEvenWait = 50us;
// With a longer wait than this, the rounds themselves are what fills the host. So light workers make far
// fewer, which leaves the cores to the hubs.
constexpr Duration kStarved = 2ms;
constexpr int kStarvedGain = 12;
constexpr Duration kLongestStarvedPause = 50ms;
// Fewer could be a mishap.
constexpr unsigned kReviewsToBeStarved = 3;
// Shares of the time that the cores stand idle. Above the first, pausing would save what nobody wants. Below
// the last, the host is full.
constexpr double kSpare = 2.0 / 3;
constexpr double kBusy = 1.0 / 3;
constexpr double kFull = 1.0 / 16;

Duration mean_wait(const CoreQueueing& recent) {
  return recent.waited / std::max<std::int64_t>(recent.turns, 1);
}

}  // namespace

Duration longest_pause(double idle_share) {
  const double part = idle_share < kFull ? kFull / std::max(idle_share, 1e-3)
                                         : std::clamp((kSpare - idle_share) / (kSpare - kBusy), 0.0, 1.0);
  return std::min(std::chrono::duration_cast<Duration>(kLongestPause * part), kLongestStarvedPause);
}

Duration next_pause(Duration pause, const CoreQueueing& recent, Duration longest) {
  const Duration wait = std::min(mean_wait(recent), kLongestStarvedPause);
  Duration target = wait < kCrowded ? Duration{} : std::min(wait * (wait / kEvenWait), kLongestPause);
  target = std::min(target + kStarvedGain * std::max(wait - kStarved, Duration{}), longest);
  const Duration next = pause + (target - pause) / (target > pause ? 2 : 4);
  return next < kShortestPause ? Duration{} : next;
}

BatchPacer::BatchPacer(Batching batching, std::size_t full_round) : full_round_(full_round) {
  if (batching == Batching::kAlwaysWait) pause_ = kFixedPause;
  if (batching == Batching::kAdaptive) {
    statistics_ = FileDescriptor(::open("/proc/thread-self/schedstat", O_RDONLY | O_CLOEXEC));
  }
}

void BatchPacer::note_round(Instant now, std::size_t bytes) {
  last_round_ = bytes;
  bytes_since_review_ += bytes;
  ++rounds_since_review_;
  if (now >= last_review_ + kReviewInterval) review(now);
}

Duration BatchPacer::pause() const {
  if (last_round_ >= full_round_) return {};
  const Duration pause = may_be_late_ ? pause_ : std::min(pause_, kLongestPause);
  const double full_rounds = bytes_per_second_ * (pause / 1.0s) / static_cast<double>(full_round_);
  return std::chrono::duration_cast<Duration>(pause / (1 + full_rounds));
}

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
  const CoreQueueing recent{total.waited - last_.waited, turns};
  starved_reviews_ = mean_wait(recent) > kStarved ? starved_reviews_ + 1 : 0;
  pause_ = next_pause(pause_, recent, allowed_pause(mean_wait(recent), now));
  last_ = total;
}

// The host is not even looked at unless a pause is in question.
Duration BatchPacer::allowed_pause(Duration wait, Instant now) {
  if (wait < (bytes_per_second_ > 0 ? kCrowded : kStarved / 2)) return {};
  const Duration longest = longest_pause(host_.idle_share(now).value_or(kBusy));
  return is_starved() || starved_reviews_ >= kReviewsToBeStarved ? longest : std::min(longest, kLongestPause);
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
