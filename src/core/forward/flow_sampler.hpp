// Samples of the packets that a router may stamp, from which it learns its large flows (rule B5). Workers add
// them and never wait. The control thread takes them, and sets how many packets each stands for, so their
// number does not grow with the traffic.
#pragma once

#include <algorithm>
#include <array>
#include <mutex>
#include <utility>
#include <vector>

#include "core/wire/trail.hpp"

namespace plantain {

// The last routers that a packet has visited. No way on leads back to an earlier one but through these.
class RecentTrail {
 public:
  RecentTrail() = default;
  explicit RecentTrail(TrailView trail) : hops_(std::min(trail.hops(), kMostHops)) {
    std::ranges::copy(trail.from(trail.hops() - hops_).bytes(), bytes_.begin());
  }

  TrailView view() const { return {bytes_.data(), hops_}; }

 private:
  static constexpr std::size_t kMostHops = 7;

  std::array<std::uint8_t, kMostHops * kTrailHopSize> bytes_{};
  std::uint8_t hops_ = 0;
};

struct FlowSample {
  std::uint64_t flow_hash = 0;
  std::uint16_t size = 0;
  RouterId egress{};
  RecentTrail trail;
};

class FlowSampler {
 public:
  struct Batch {
    std::vector<FlowSample> samples;
    double packets_each = 0;
  };

  // Returns which packet from now on the caller is to bring next. It varies, lest flows that take turns hide.
  unsigned add(const FlowSample& sample) {
    const std::unique_lock lock(mutex_, std::try_to_lock);
    if (!lock) return 1;
    packets_ += stride_;
    if (samples_.size() < samples_.capacity()) samples_.push_back(sample);
    chance_ = chance_ * 6364136223846793005 + 1;
    return 1 + (chance_ >> 32U) % (2 * stride_ - 1);
  }

  // Those since the last call. If the traffic stays as it is, the next brings up to `wanted`.
  Batch take(std::size_t wanted) {
    Batch batch;
    batch.samples.reserve(2 * wanted);
    const std::lock_guard lock(mutex_);
    samples_.swap(batch.samples);
    if (!batch.samples.empty()) batch.packets_each = double(packets_) / double(batch.samples.size());
    stride_ = std::min(1 + std::exchange(packets_, 0) / wanted, kLongestStride);
    return batch;
  }

 private:
  // A worker that is counting down hears of no new stride.
  static constexpr std::uint64_t kLongestStride = 256;

  std::mutex mutex_;
  std::vector<FlowSample> samples_;
  std::uint64_t packets_ = 0;
  std::uint64_t stride_ = 1;
  std::uint64_t chance_ = 0;
};

}  // namespace plantain
