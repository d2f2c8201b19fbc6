#include "lab/runner/lab_pulses.hpp"

#include "lab/runner/interruption.hpp"

namespace plantain {

LabPulses::LabPulses(const Topology& topology, const Placement& placement, const LabSeal& seal, LabPulse own,
                     Instant zero)
    : seal_(seal), own_(own), zero_(zero), socket_(placement.pulse_port(own.host)) {
  for (const RouterIndex router : placement.local_routers()) {
    for (const LinkIndex link : topology.links_of(router)) {
      const std::size_t host = placement.assignment()[topology.links()[link].other(router)];
      if (host != own.host) neighbors_.emplace(host, Neighbor{placement.pulse_port(host)});
    }
  }
  thread_ = std::jthread([this](const std::stop_token& stop) { run(stop); });
}

void LabPulses::run(const std::stop_token& stop) {
  ReceiveBatch batch(64, 2 * (sizeof(LabPulse) + LabSeal::kTagBytes));
  // Few enough that a flood cannot hold up this lab's own pulses.
  const std::size_t most_batches = 16 + neighbors_.size();
  for (; !stop.stop_requested(); std::this_thread::sleep_until(zero_ + own_.sent + kLabPulseInterval)) {
    own_.sent = now() - zero_;
    note(own_);
    for (std::size_t read = 0; read < most_batches; ++read) {
      const auto messages = socket_.receive(batch);
      for (const ReceivedMessage& message : messages) {
        if (const auto pulse = seal_.open<LabPulse>(message.bytes)) hear(*pulse);
      }
      if (messages.size() < batch.capacity()) break;
    }
    for (const auto& [host, neighbor] : neighbors_)
      socket_.send(neighbor.port,
                   seal_.sealed(bytes_of(LabPulse{own_.host, own_.life, own_.sent, neighbor.heard})));
  }
}

// Contact takes both ways, so one end's records are enough to show a cut of either.
void LabPulses::hear(const LabPulse& pulse) {
  const auto neighbor = neighbors_.find(pulse.host);
  if (neighbor == neighbors_.end() || pulse.sent >= now() - zero_ + kShortestHostFault) return;
  neighbor->second.heard = std::max(neighbor->second.heard, pulse.sent);
  if (pulse.echo != Duration::min()) note({pulse.host, pulse.life, std::min(pulse.sent, pulse.echo)});
}

void LabPulses::note(const LabPulse& pulse) {
  const auto [latest, is_new] = latest_.try_emplace({pulse.host, pulse.life});
  if (is_new || pulse.sent >= contacts_[latest->second].sent.to + kShortestHostFault) {
    latest->second = contacts_.size();
    contacts_.push_back({pulse.host, pulse.life, {pulse.sent, pulse.sent}});
  }
  Spell& sent = contacts_[latest->second].sent;
  sent.to = std::max(sent.to, pulse.sent);
}

std::vector<Contact> LabPulses::finish() {
  thread_ = {};
  note({own_.host, own_.life, now() - zero_});  // It may have been frozen until now.
  return contacts_;
}

}  // namespace plantain
