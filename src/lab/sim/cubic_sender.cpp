#include "lab/sim/cubic_sender.hpp"

#include <algorithm>
#include <cmath>

#include "lab/scenario/event.hpp"

namespace plantain::sim {
namespace {

constexpr double kCubicScale = 0.4;
constexpr double kKeptAtLoss = 0.7;
constexpr double kRenoGain = 3 * (1 - kKeptAtLoss) / (1 + kKeptAtLoss);
constexpr double kSmallestWindow = 2;
constexpr double kLargestWindow = 4096;  // Linux's largest receive buffer, about 6 MB.
constexpr Duration kShortestTimeout = 200ms;
constexpr unsigned kMostDoublings = 6;

}  // namespace

Instant CubicSender::loss_time() const {
  if (in_flight_.empty() || in_flight_.begin()->first >= highest_answered_) return kNever;
  return in_flight_.begin()->second + round_trip_ * 5 / 4;
}

Instant CubicSender::timeout() const {
  if (in_flight_.empty()) return kNever;
  const Duration wait = round_trip_ == 0s ? 1s : kShortestTimeout + 2 * round_trip_;
  return last_progress_ + wait * (1 << timeouts_);
}

Instant CubicSender::next_wake() const {
  return std::min({has_room() ? next_send_ : kNever, loss_time(), timeout()});
}

void CubicSender::advance(Instant now) {
  while (loss_time() <= now) {
    back_off(in_flight_.begin()->first, now);
    in_flight_.erase(in_flight_.begin());
  }
  if (timeout() > now) return;
  if (timeouts_ == 0) back_off(next_number_, now);
  timeouts_ = std::min(timeouts_ + 1, kMostDoublings);
  in_flight_.clear();
  window_ = 1;
}

std::uint64_t CubicSender::send(Instant now) {
  if (in_flight_.empty()) last_progress_ = now;
  const double haste = window_ < slow_start_limit_ / 2 ? 2 : 1.2;
  next_send_ = now + from_seconds(to_seconds(round_trip_) / (haste * window_));
  in_flight_.emplace(next_number_, now);
  return next_number_++;
}

void CubicSender::hear(const Answer& answer, Instant now) {
  if (const auto sent = in_flight_.find(answer.number); sent != in_flight_.end()) {
    const Duration sample = now - sent->second;
    round_trip_ = round_trip_ == 0s ? sample : (7 * round_trip_ + sample) / 8;
  }
  highest_answered_ = std::max(highest_answered_, answer.number);
  if (answer.marks > marks_) back_off(answer.number, now);
  marks_ = std::max(marks_, answer.marks);
  acknowledge(answer.number, now);
  for (unsigned back = 0; back < 64 && !in_flight_.empty(); ++back) {
    if (in_flight_.begin()->first + back >= answer.number) break;
    if (answer.earlier >> back & 1) acknowledge(answer.number - 1 - back, now);
  }
}

void CubicSender::acknowledge(std::uint64_t number, Instant now) {
  if (in_flight_.erase(number) == 0) return;
  last_progress_ = now;
  timeouts_ = 0;
  if (number >= recovered_from_) grow(now);
}

void CubicSender::grow(Instant now) {
  if (window_ < slow_start_limit_) {
    window_ = std::min(window_ + 1, kLargestWindow);
    return;
  }
  const double regained_after = std::cbrt(std::max(0.0, window_at_loss_ - slow_start_limit_) / kCubicScale);
  const double time = to_seconds(now - loss_at_ + round_trip_) - regained_after;
  const double target =
      std::clamp(kCubicScale * time * time * time + window_at_loss_, window_, 1.5 * window_);
  reno_window_ += kRenoGain / window_;
  window_ = std::min(std::max(window_ + (target - window_) / window_, reno_window_), kLargestWindow);
}

void CubicSender::back_off(std::uint64_t cause, Instant now) {
  if (cause < recovered_from_) return;
  recovered_from_ = next_number_;
  window_at_loss_ = window_ < window_at_loss_ ? window_ * (1 + kKeptAtLoss) / 2 : window_;
  window_ = slow_start_limit_ = reno_window_ = std::max(window_ * kKeptAtLoss, kSmallestWindow);
  loss_at_ = now;
}

}  // namespace plantain::sim
