#include "lab/check/order_meter.hpp"

#include <algorithm>

namespace plantain {

void OrderMeter::see(const Packet& packet) {
  const Journey& journey = packet.journey;
  if (packet.outcome != Outcome::kDelivered || !journey.ends_in_delivery()) return;
  passages_.push_back(
      {packet.plan.destination, packet.plan.flow, journey.hops.front().time, journey.hops.back().time});
}

// Each flow is gone through from its last packet to its first.
void OrderMeter::finish_source() {
  std::sort(passages_.rbegin(), passages_.rend());
  const Passage* first_out = nullptr;
  for (const Passage& passage : passages_) {
    const bool same_flow =
        first_out && first_out->destination == passage.destination && first_out->flow == passage.flow;
    if (same_flow && first_out->left < passage.left) {
      ++reordered_;
    } else {
      first_out = &passage;
    }
  }
  delivered_ += passages_.size();
  passages_.clear();
}

}  // namespace plantain
