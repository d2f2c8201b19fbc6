#include "lab/daemon/emulated_underlay.hpp"

#include "core/forward/forwarder.hpp"

namespace plantain {
namespace {

// Beyond this the emulated links lose what is sent, as full ones would.
constexpr std::size_t kMaxBytesInFlight = 64 << 20;

}  // namespace

void EmulatedUnderlay::send(const Burst& burst) {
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

void EmulatedUnderlay::send_after(Duration delay, const Burst& burst) {
  if (delay < kShortestTimedDelay) return real_->send(burst);
  if (bytes_in_flight_ > kMaxBytesInFlight) return;
  bytes_in_flight_ += burst.datagrams.size();
  Held held{burst, Bytes(burst.datagrams.begin(), burst.datagrams.end())};
  held.burst.datagrams = held.bytes;
  in_flight_.push(Instant::clock::now() + delay, std::move(held));
}

void EmulatedUnderlay::release_due(Instant by) {
  in_flight_.release(by, [&](const Held& held) {
    bytes_in_flight_ -= held.burst.datagrams.size();
    if (!conditions_.get(held.burst.port).cut) real_->send(held.burst);
  });
}

// A delayed burst leaves now or after the pause, whichever is nearer to when it is due.
Instant EmulatedUnderlay::end_round(const RoundEnd& round) {
  if (in_flight_.size() > 0) release_due(Instant::clock::now() + round.pause / 2);
  return std::min(real_->end_round(round), in_flight_.next_due());
}

}  // namespace plantain
