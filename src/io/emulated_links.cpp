#include "io/emulated_links.hpp"

#include "forward/forwarder.hpp"

namespace plantain {
namespace {

// Beyond this the emulated links lose what is sent, as full ones would.
constexpr std::size_t kMaxBytesInFlight = 64 << 20;
// Under heavy load large buffers are reused, since freed pages go back to the kernel and must fault in again.
constexpr std::size_t kLargeBurst = 8 << 10;
constexpr std::size_t kHeavyLoad = 40 << 20;  // Delayed between two releases of scratch.

}  // namespace

void EmulatedLinks::send(const Burst& burst) {
  const LinkConditions link = conditions_.get(burst.port);
  if (link.cut) return;
  if (!link.is_impaired()) return send_after(link.delay, burst);
  for_each_segment(burst.datagrams, burst.segment_size, [&](ByteView datagram) {
    const Fate fate = draw_fate(link, datagram.size(), random_);
    for (std::size_t copy = 0; copy < fate.copies; ++copy) {
      send_after(fate.delays[copy], {burst.port, burst.to, datagram, burst.segment_size});
    }
  });
}

void EmulatedLinks::send_after(Duration delay, const Burst& burst) {
  if (delay < kShortestTimedDelay) return sender_.send(burst);
  if (bytes_in_flight_ > kMaxBytesInFlight) return;
  bytes_in_flight_ += burst.datagrams.size();
  Bytes copy;
  bytes_delayed_ += burst.datagrams.size();
  if (is_heavily_loaded_ && burst.datagrams.size() >= kLargeBurst) {
    if (spare_.empty()) spare_.emplace_back().reserve(kMaxUdpPayload);
    copy = std::move(spare_.back());
    spare_.pop_back();
  }
  copy.assign(burst.datagrams.begin(), burst.datagrams.end());
  in_flight_.push(Instant::clock::now() + delay, {burst, std::move(copy)});
}

void EmulatedLinks::release_due(Duration within) {
  if (in_flight_.size() == 0) return;
  in_flight_.release(Instant::clock::now() + within, [&](Held held) {
    bytes_in_flight_ -= held.datagrams.size();
    held.burst.datagrams = held.datagrams;
    if (!conditions_.get(held.burst.port).cut) sender_.send(held.burst);
    if (is_heavily_loaded_ && held.datagrams.capacity() >= kMaxUdpPayload)
      spare_.push_back(std::move(held.datagrams));
  });
}

void EmulatedLinks::release_scratch() {
  is_heavily_loaded_ = std::exchange(bytes_delayed_, 0) >= kHeavyLoad;
  spare_ = std::vector<Bytes>();
  in_flight_.release_scratch();
}

}  // namespace plantain
