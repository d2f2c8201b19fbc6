#include "lab/daemon/emulated_underlay.hpp"

namespace plantain {
namespace {

// Beyond this the emulated links lose what is sent, as full ones would.
constexpr std::size_t kMaxBytesInFlight = 64 << 20;

}  // namespace

void EmulatedUnderlay::send(const Burst& burst) {
  const Instant now = Instant::clock::now();
  const auto send_run = [&](ByteView datagrams, Duration delay) {
    Burst run = burst;
    run.datagrams = datagrams;
    // What is sent at once must not overtake what a queue or a stall has held.
    delay < kShortestTimedDelay&& held_by_port_[raw(run.port)] == 0 ? real_->send(run)
                                                                    : hold(run, now + delay);
  };
  conditions_.link(burst.port).carry_burst(burst.datagrams, burst.segment_size, now, random_, send_run);
}

void EmulatedUnderlay::hold(const Burst& burst, Instant due) {
  if (bytes_in_flight_ > kMaxBytesInFlight) return;
  bytes_in_flight_ += burst.datagrams.size();
  ++held_by_port_[raw(burst.port)];
  Held held{burst, Bytes(burst.datagrams.begin(), burst.datagrams.end())};
  held.burst.datagrams = held.bytes;
  in_flight_.push(due, std::move(held));
}

void EmulatedUnderlay::release_due(Instant by) {
  in_flight_.release(by, [&](const Held& held) {
    bytes_in_flight_ -= held.burst.datagrams.size();
    --held_by_port_[raw(held.burst.port)];
    if (!conditions_.get(held.burst.port).cut) real_->send(held.burst);
  });
}

// A delayed burst leaves now or after the pause, whichever is nearer to when it is due.
Instant EmulatedUnderlay::end_round(const RoundEnd& round) {
  if (in_flight_.size() > 0) release_due(Instant::clock::now() + round.pause / 2);
  return std::min(real_->end_round(round), in_flight_.next_due());
}

}  // namespace plantain
