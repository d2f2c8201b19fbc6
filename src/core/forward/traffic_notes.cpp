#include "core/forward/traffic_notes.hpp"

#include "core/forward/ip_packet.hpp"

namespace plantain {

void DemandCounters::make_room(RouterId egress) {
  const std::lock_guard lock(mutex_);
  by_egress_.resize(raw(egress) + 1);
}

void DemandCounters::add(const DemandCounters& other) {
  const std::lock_guard lock(other.mutex_);
  by_egress_.resize(std::max(by_egress_.size(), other.by_egress_.size()));
  for (std::size_t id = 0; id < other.by_egress_.size(); ++id) {
    by_egress_[id].packets.add(other.by_egress_[id].packets.value());
    by_egress_[id].bytes.add(other.by_egress_[id].bytes.value());
  }
}

std::vector<LossSample> LossSamples::room() {
  std::vector<LossSample> samples;
  samples.reserve(kKept);
  return samples;
}

void LossSamples::take(std::size_t reason, LossSample sample, ByteView packet) {
  sample.has_flow = is_well_formed_ip(packet);
  const Flow flow = sample.has_flow ? flow_of(packet) : Flow{};
  sample.source = flow.source;
  sample.destination = flow.destination;
  sample.protocol = flow.protocol;
  sample.source_port = flow.source_port;
  sample.destination_port = flow.destination_port;
  const std::unique_lock lock(mutex_, std::try_to_lock);
  if (!lock) return;
  taken_[reason].add();
  sample.serial = serial_++;
  if (samples_.size() < kKept) samples_.emplace_back();
  samples_[sample.serial % samples_.size()] = sample;
}

void LossSamples::add(const LossSamples& other) {
  const std::lock_guard lock(other.mutex_);
  samples_.insert(samples_.end(), other.samples_.begin(), other.samples_.end());
  other.taken_ = {};
}

}  // namespace plantain
