#include "lab/daemon/emulated_control_underlay.hpp"

#include <unistd.h>

namespace plantain {

EmulatedControlUnderlay::EmulatedControlUnderlay(std::unique_ptr<ControlUnderlay> real,
                                                 const std::filesystem::path& conditions_file,
                                                 std::uint64_t seed)
    : real_(std::move(real)),
      conditions_(ConditionsFile::open(conditions_file)),
      random_(seed, ::getpid()),
      stand_ins_random_(::getpid()) {}

void EmulatedControlUnderlay::send(Channel channel, std::span<ControlDatagram> datagrams) {
  Line& line = lines_[raw(channel)];
  const Instant now = Instant::clock::now();
  for (const ControlDatagram& datagram : datagrams) {
    if (channel == Channel::kBeat) beat_destinations_[datagram.port] = datagram.to.endpoint;
    const Fate fate = conditions_.link(datagram.port).carry(channel, datagram.bytes.size(), now, random_);
    for (const Duration delay : std::span(fate.delays).first(fate.copies)) {
      if (delay < kShortestTimedDelay) {
        line.crossed.push_back(datagram);
      } else {
        line.delayed.push(now + delay, datagram);
      }
    }
  }
  real_->send(channel, line.crossed);
  line.crossed.clear();
}

void EmulatedControlUnderlay::send_sign_of_life(const ControlDatagram& datagram) {
  const Instant now = Instant::clock::now();
  EmulatedLink& link = conditions_.link(datagram.port);
  const Fate fate = link.carry(Channel::kBeat, datagram.bytes.size(), now, stand_ins_random_);
  if (fate.copies > 0 && !link.is_holding(now)) real_->send_sign_of_life(datagram);
}

// An error has to cross the link too, or a crash would look quicker to find than it is.
void EmulatedControlUnderlay::read_errors(Instant now) {
  real_->read_errors(now);
  for (const Unreachable& error : real_->take_errors(now)) {
    const auto link = std::find_if(beat_destinations_.begin(), beat_destinations_.end(),
                                   [&](const auto& entry) { return entry.second == error.destination; });
    if (link != beat_destinations_.end()) errors_.push(now + conditions_.get(link->first).delay, error);
  }
}

std::vector<Unreachable> EmulatedControlUnderlay::take_errors(Instant now) {
  std::vector<Unreachable> due;
  errors_.release(now, [&](const Unreachable& error) { due.push_back(error); });
  return due;
}

void EmulatedControlUnderlay::begin_turn(Instant now, bool at_beat) {
  release_due(Channel::kControl, now);
  if (at_beat) release_due(Channel::kBeat, now);
}

void EmulatedControlUnderlay::release_due(Channel channel, Instant now) {
  Line& line = lines_[raw(channel)];
  line.delayed.release(now, [&](ControlDatagram datagram) {
    if (!conditions_.get(datagram.port).cut) line.crossed.push_back(std::move(datagram));
  });
}

Instant EmulatedControlUnderlay::next_due() const {
  return std::min(lines_[raw(Channel::kControl)].delayed.next_due(), errors_.next_due());
}

}  // namespace plantain
