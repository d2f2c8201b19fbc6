#include "core/link/queue/pie.hpp"

#include <algorithm>
#include <cmath>
#include <utility>

#include "core/link/base/link_constants.hpp"

namespace plantain {
namespace {

constexpr Duration kUpdateInterval = 15ms;
constexpr double kAlpha = 0.125;
constexpr double kBeta = 1.25;
constexpr double kMostMarked = 0.1;
// A slow link needs the longer target, or chance alone would overfill its queue.
constexpr Duration kShortestTarget = 15ms;
constexpr Duration kLongestTarget = 60ms;
constexpr double kTargetBytes = 16 * kUsualDatagram;
// Traffic that ignores drops is cut off at this many times the target.
constexpr double kLimitInTargets = 5;
constexpr double kDroppedOfAFlood = 0.75;
// By heavy flows, for light ones.
constexpr double kMostOwed = 16;

// The RFC's table of steps, which make a small probability change slowly.
double scale_for(double probability) {
  double scale = 1;
  for (double below = 0.1; probability < below && scale > 1.0 / 2048; below /= 10)
    scale /= scale == 1 ? 2 : 4;
  return scale;
}

}  // namespace

Duration Pie::target_for(double rate) {
  return std::clamp(time_to_send(kTargetBytes, rate), kShortestTarget, kLongestTarget);
}

void Pie::update(std::size_t queued_bytes, double rate, Instant now) {
  // Unlike the RFC: a flood's drop probability would otherwise hit bursts for seconds after it.
  if (std::isinf(rate)) *this = {};
  if (std::isinf(rate) || now < updated_ + kUpdateInterval) return;
  if (now > last_long_ + kLongestBurst) *this = {};
  const Duration passed = now - std::exchange(updated_, now);
  const double target = target_for(rate) / 1.0s;
  const double delay = static_cast<double>(queued_bytes) / rate;
  const double last_delay = std::exchange(last_delay_, delay);
  target_bytes_ = target * rate;
  const double seconds = passed / 1.0s;
  const double kept = std::exp(-seconds / std::chrono::duration<double>(kLongestBurst).count());
  lately_ = passed > kLongestBurst
                ? Lately{}
                : Lately{lately_.seconds * kept + seconds, lately_.growth * kept + delay - last_delay,
                         lately_.judged * kept, lately_.dropped * kept};

  // What a flood needed says nothing of the traffic that is left when it has gone elsewhere.
  if (probability_ > kMostMarked && drains_unaided()) probability_ = 0;
  if (std::max(delay, last_delay) >= target / 2) last_long_ = now;
  const double change = (kAlpha * (delay - target) + kBeta * (delay - last_delay)) * scale_for(probability_);
  probability_ += probability_ >= 0.1 ? std::min(change, 0.02) : change;
  if (delay == 0 && last_delay == 0) probability_ *= 0.98;
  probability_ = std::clamp(probability_, 0.0, 1.0);
}

// Unlike the RFC: once prices or routes have taken the excess away, what is left of the queue costs no
// packet.
QueueVerdict Pie::judge(std::size_t queued_bytes, bool is_ecn_capable, bool is_of_sparse_flow) {
  const auto bytes = static_cast<double>(queued_bytes);
  QueueVerdict verdict = draw(bytes, is_ecn_capable);
  if (verdict == QueueVerdict::kDrop && drains_unaided() && bytes <= kLimitInTargets * target_bytes_)
    verdict = is_ecn_capable ? QueueVerdict::kMark : QueueVerdict::kQueue;
  // A flood heeds no drop, so none is owed. TCP that starts sends twice what fits.
  const bool is_flood = lately_.dropped > kDroppedOfAFlood * lately_.judged;
  if (is_short(bytes) || is_flood) drops_owed_ = 0;
  if (is_of_sparse_flow && verdict == QueueVerdict::kDrop) {
    drops_owed_ += drops_owed_ < std::min(kMostOwed, target_bytes_ / 2 / kUsualDatagram) ? 1 : 0;
    verdict = QueueVerdict::kQueue;
  } else if (!is_of_sparse_flow && verdict == QueueVerdict::kQueue && drops_owed_ > 0 && !drains_unaided()) {
    --drops_owed_;
    verdict = is_ecn_capable ? QueueVerdict::kMark : QueueVerdict::kDrop;
  }
  ++lately_.judged;
  lately_.dropped += verdict == QueueVerdict::kDrop ? 1 : 0;
  return verdict;
}

// The queue would have shrunk even with the packets that were dropped.
bool Pie::drains_unaided() const {
  return (lately_.seconds + lately_.growth) * lately_.judged <
         lately_.seconds * (lately_.judged - lately_.dropped);
}

// Half of a slow link's target is two or three datagrams, which chance alone brings.
bool Pie::is_short(double bytes) const {
  return bytes < std::clamp(kTargetBytes / 2, target_bytes_ / 2, target_bytes_);
}

// Drops are spaced evenly, and not drawn (section 5.4).
QueueVerdict Pie::draw(double bytes, bool is_ecn_capable) {
  if (bytes > kLimitInTargets * target_bytes_) return QueueVerdict::kDrop;
  if (is_short(bytes)) return QueueVerdict::kQueue;
  // The probability takes long to grow under a slight overload, and a mark costs no packet.
  if (is_ecn_capable && bytes > target_bytes_ && !std::exchange(has_marked_, true))
    return QueueVerdict::kMark;
  accumulated_ += probability_;
  if (accumulated_ < 1) return QueueVerdict::kQueue;
  accumulated_ -= 1;
  return is_ecn_capable && probability_ < kMostMarked ? QueueVerdict::kMark : QueueVerdict::kDrop;
}

}  // namespace plantain
