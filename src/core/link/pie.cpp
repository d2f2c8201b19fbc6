#include "core/link/pie.hpp"

#include <algorithm>
#include <cmath>
#include <utility>

#include "core/link/link_constants.hpp"

namespace plantain {
namespace {

constexpr Duration kUpdateInterval = 15ms;
constexpr double kAlpha = 0.125;
constexpr double kBeta = 1.25;
constexpr double kMostMarked = 0.1;
// In seconds. A slow link needs the longer target, or chance alone would overfill its queue.
constexpr double kShortestTarget = 0.015;
constexpr double kLongestTarget = 0.06;
constexpr double kTargetBytes = 16 * kUsualDatagram;
// Traffic that ignores drops is cut off at this many times the target.
constexpr double kLimitInTargets = 5;

// The RFC's table of steps, which make a small probability change slowly.
double scale_for(double probability) {
  double scale = 1;
  for (double below = 0.1; probability < below && scale > 1.0 / 2048; below /= 10)
    scale /= scale == 1 ? 2 : 4;
  return scale;
}

}  // namespace

void Pie::update(std::size_t queued_bytes, double rate, Instant now) {
  if (now < updated_ + kUpdateInterval) return;
  // Unlike the RFC: a flood's drop probability would otherwise hit bursts for seconds after it.
  if (now > last_long_ + kLongestBurst || std::isinf(rate)) *this = {};
  updated_ = now;
  if (std::isinf(rate)) return;
  const double target = std::clamp(kTargetBytes / rate, kShortestTarget, kLongestTarget);
  const double delay = static_cast<double>(queued_bytes) / rate;
  const double last_delay = std::exchange(last_delay_, delay);
  target_bytes_ = target * rate;

  const bool is_long = std::max(delay, last_delay) >= target / 2;
  if (is_long) last_long_ = now;
  if (probability_ == 0 && !is_long) {
    burst_allowance_ = kLongestBurst;
  } else if (delay >= last_delay) {
    // Unlike the RFC: a backlog that is draining, as after a stall, is traffic that the link has room for.
    burst_allowance_ -= kUpdateInterval;
  }
  if (burst_allowance_ > 0ns) return;
  const double change = (kAlpha * (delay - target) + kBeta * (delay - last_delay)) * scale_for(probability_);
  probability_ += probability_ >= 0.1 ? std::min(change, 0.02) : change;
  if (delay == 0 && last_delay == 0) probability_ *= 0.98;
  probability_ = std::clamp(probability_, 0.0, 1.0);
}

// Drops are spaced evenly, and not drawn (section 5.4).
QueueVerdict Pie::judge(std::size_t queued_bytes, bool is_ecn_capable) {
  const auto bytes = static_cast<double>(queued_bytes);
  if (bytes > kLimitInTargets * target_bytes_) return QueueVerdict::kDrop;
  if (bytes < target_bytes_ / 2) return QueueVerdict::kQueue;
  accumulated_ += probability_;
  if (accumulated_ < 1) return QueueVerdict::kQueue;
  accumulated_ -= 1;
  return is_ecn_capable && probability_ < kMostMarked ? QueueVerdict::kMark : QueueVerdict::kDrop;
}

}  // namespace plantain
