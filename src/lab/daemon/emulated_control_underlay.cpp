#include "lab/daemon/emulated_control_underlay.hpp"

#include <unistd.h>

namespace plantain {
namespace {

// Nobody looks for a pulse so soon, and timing it would cost its sender a wake-up that a real link does not.
constexpr Duration kShortestTimedPulse = 3ms;

}  // namespace

EmulatedControlUnderlay::EmulatedControlUnderlay(std::unique_ptr<ControlUnderlay> real,
                                                 const std::filesystem::path& conditions_file,
                                                 std::uint64_t seed)
    : real_(std::move(real)), conditions_(ConditionsFile::open(conditions_file)), random_(seed, ::getpid()) {}

void EmulatedControlUnderlay::send(Channel channel, std::span<ControlDatagram> datagrams) {
  Line& line = lines_[raw(channel)];
  const Instant now = Instant::clock::now();
  for (const ControlDatagram& datagram : datagrams) {
    const Fate fate = conditions_.link(datagram.port).carry(channel, datagram.bytes.size(), now, random_);
    for (const Duration delay : std::span(fate.delays).first(fate.copies)) {
      if (delay < (channel == Channel::kData ? kShortestTimedPulse : kShortestTimedDelay)) {
        line.crossed.push_back(datagram);
      } else {
        line.delayed.push(now + delay, datagram);
      }
    }
  }
  real_->send(channel, line.crossed);
  line.crossed.clear();
}

void EmulatedControlUnderlay::begin_turn(Instant now, bool at_beat) {
  release_due(Channel::kControl, now);
  release_due(Channel::kData, now);
  if (at_beat) release_due(Channel::kBeat, now);
}

void EmulatedControlUnderlay::release_due(Channel channel, Instant now) {
  Line& line = lines_[raw(channel)];
  line.delayed.release(now, [&](ControlDatagram datagram) {
    if (!conditions_.get(datagram.port).cut) line.crossed.push_back(std::move(datagram));
  });
}

Instant EmulatedControlUnderlay::next_due() const {
  return std::min(lines_[raw(Channel::kControl)].delayed.next_due(),
                  lines_[raw(Channel::kData)].delayed.next_due());
}

}  // namespace plantain
