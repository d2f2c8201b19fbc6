#include "core/link/queue/link_backlog.hpp"

#include <cmath>
#include <numeric>
#include <utility>

#include "core/link/base/link_constants.hpp"
#include "core/link/queue/pie.hpp"
#include "core/link/rate/pacer.hpp"

namespace plantain {
namespace {

// A link with this part of its rate to spare has room.
constexpr int kLeastRoomPart = 50;
// Chance may take a draining backlog above what is spared, but not for this long.
constexpr Duration kLongestExcess = 30ms;
// A backlog that stays at its limit is not draining.
constexpr Duration kMostSpared = kLongestQueue * 9 / 10;
constexpr double kPartMemorySeconds = 0.05;
constexpr double kLeastPartMemory = 32 * kUsualDatagram;

}  // namespace

LinkBacklog::Total LinkBacklog::note_waiting(unsigned worker, const ByClass& waiting, double rate,
                                             Instant now) {
  if (worker >= by_worker_.size()) by_worker_.resize(worker + 1);
  by_worker_[worker] = waiting;
  Total total;
  bool is_empty = true;
  for (const ByClass& each : by_worker_) {
    for (std::size_t index = 0; index < kTrafficClasses; ++index) {
      total.bytes[index] += each[index].bytes;
      is_empty &= each[index].since == kNever;
    }
  }
  judge(std::reduce(total.bytes.begin(), total.bytes.end()), is_empty, rate, std::max(now, judged_));
  total.is_standing = is_standing_;
  for (std::size_t index = 0; index < kTrafficClasses && is_standing_; ++index)
    total.rates[index] = rate * part_of(index);
  return total;
}

// What the others have lately left, but no less than its weight gives a class.
double LinkBacklog::part_of(std::size_t index) const {
  double left = 1;
  for (std::size_t other = 0; other < kTrafficClasses; ++other) {
    if (other == index) continue;
    const double most = kClassWeights[other] / (kClassWeights[other] + kClassWeights[index]);
    left -= std::min(parts_[other], most);
  }
  return std::max(left, kClassWeights[index] / std::reduce(kClassWeights.begin(), kClassWeights.end()));
}

// Either host has stalled. What gathers while nothing is sent is no sign that the link lacks room.
void LinkBacklog::spare_idle_time(Instant now) {
  if (now > busy_until_) spared_ = std::min(spared_ + (now - std::exchange(busy_until_, now)), kMostSpared);
}

// What gathers in a silence, or in the first moments of a backlog, is spared for as long as it shrinks.
void LinkBacklog::judge(std::size_t bytes, bool is_empty, double rate, Instant now) {
  const Duration passed = now - std::exchange(judged_, now);
  const Duration delay = time_to_send(static_cast<double>(bytes), rate);
  if (is_empty || rate == kUnpaced) is_standing_ = false;
  spare_idle_time(now);
  if (delay < Pie::target_for(rate) / 2) {
    long_since_ = kNever;
    return;
  }
  if (long_since_ == kNever) {
    long_since_ = now;
    spared_ = {};
  }
  const bool is_burst = now < long_since_ + kLongestBurst;
  spared_ = is_burst ? std::clamp(delay, spared_, kMostSpared) : spared_ - passed / kLeastRoomPart;
  if (is_burst || delay < spared_) last_spared_ = now;
  is_standing_ |= now >= last_spared_ + kLongestExcess;
}

ClassTurns LinkBacklog::turns_for(unsigned worker) const {
  ClassTurns turns = turns_;
  turns.waits_elsewhere_since.fill(kNever);
  for (std::size_t other = 0; other < by_worker_.size(); ++other) {
    for (std::size_t index = 0; index < kTrafficClasses && other != worker; ++index) {
      Instant& since = turns.waits_elsewhere_since[index];
      since = std::min(since, by_worker_[other][index].since);
    }
  }
  return turns;
}

void LinkBacklog::note_served(unsigned worker, TrafficClass traffic_class, std::size_t bytes, double rate,
                              Instant now) {
  spare_idle_time(now);
  busy_until_ =
      std::max(busy_until_, now + time_to_send(static_cast<double>(bytes), rate) + Pacer::kLeastCatchUp);
  const double memory = std::max(rate * kPartMemorySeconds, kLeastPartMemory);
  const double kept = std::exp(-static_cast<double>(bytes) / memory);
  for (double& part : parts_) part *= kept;
  parts_[raw(traffic_class)] += 1 - kept;
  turns_ = turns_for(worker);
  turns_.note_served(traffic_class, bytes);
}

}  // namespace plantain
