#include "runtime/tun/device_backlog.hpp"

#include <utility>

#include "runtime/udp/socket_group.hpp"

namespace plantain {
namespace {

constexpr std::int64_t kLongerThanAnyDevice = 1 << 20;

}  // namespace

// It discards well below the limit, or the queue would stand there for as long as an overload lasts.
bool DeviceBacklog::must_discard(const Queue& queue, Instant now) {
  constexpr Duration kBetweenMarks = 20ms;
  std::int64_t most_queued = taken_ + std::int64_t(queue.capacity);
  if (queue.frames_offered) {
    offered_ = std::int64_t(*queue.frames_offered);
    most_queued = std::min(most_queued, offered_ - never_queued_);
    likely_never_queued_ = std::max(likely_never_queued_, offered_ - most_queued);
  }
  if (marks_.empty() || now >= marks_.back().time + kBetweenMarks) marks_.push_back({now, most_queued});
  stands_since_ = std::min(stands_since_, now);
  if (now >= stands_since_ + kBetweenMarks) keeps_places_until_ = now + kLongestWaitToEnter;
  if (longest_wait(now) > kLongestWaitToEnter) discards_until_ = now - kLongestWaitToEnter / 2;
  count_reads(now);
  // Discarding spares no kind, so a queue that is too long for its reader is shortened at the entrance.
  is_kept_short_ |= is_discarding() && now >= stands_since_ + kLongestWaitToEnter / 2;
  return is_discarding();
}

void DeviceBacklog::count_reads(Instant now) {
  // A starved reader's pace varies severalfold.
  constexpr Duration kTimely = kLongestWaitToEnter / 8;
  constexpr std::int64_t kShortest = 32;
  if (now < counted_since_ + 3 * kTimely) return;
  const Duration time = now - std::exchange(counted_since_, now);
  timely_length_ = std::max(std::exchange(read_, 0) * kTimely / time, kShortest);
}

DeviceBacklog::Limit DeviceBacklog::limit(std::size_t capacity) const {
  const std::uint64_t kept = capacity / 16;
  const std::uint64_t length =
      std::min<std::uint64_t>(capacity - 2 * kept, is_kept_short_ ? timely_length_ : capacity);
  const std::uint64_t gone = likely_never_queued_ + taken_;
  return {gone + length, gone + capacity - kept, keeps_places_until_};
}

void DeviceBacklog::note_taken(std::uint64_t frames) {
  if (!is_discarding()) read_ += std::int64_t(frames) - taken_;
  taken_ = std::int64_t(frames);
  while (!marks_.empty() && taken_ >= marks_.front().most_queued) {
    taken_until_ = marks_.front().time;
    marks_.erase(marks_.begin());
  }
}

// Only as many as are soon read, since the device fills again behind them.
std::size_t DeviceBacklog::frames_to_search(const Queue& queue, Instant now) {
  if (queue.frames_offered || stands_since_ == kNever || longest_wait(now) < kLongestWaitToEnter / 2 ||
      now < std::max(searched_, stands_since_) + kLongestWaitToEnter / 8)
    return 0;
  searched_ = now;
  return std::size_t(timely_length_);
}

void DeviceBacklog::note_end(std::uint64_t frames, Instant when) {
  std::erase_if(marks_, [&](const Mark& mark) { return mark.most_queued >= std::int64_t(frames); });
  marks_.push_back({when, std::int64_t(frames)});
}

void DeviceBacklog::note_empty(Instant when) {
  taken_until_ = discards_until_ = when;
  likely_never_queued_ = never_queued_ = offered_ - taken_;
  stands_since_ = kNever;
  counted_since_ = when;
  read_ = 0;
  if (is_kept_short_) timely_length_ *= 2;
  is_kept_short_ &= timely_length_ < kLongerThanAnyDevice;
  marks_.clear();
}

}  // namespace plantain
