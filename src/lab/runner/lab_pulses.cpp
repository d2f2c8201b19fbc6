#include "lab/runner/lab_pulses.hpp"

#include "lab/runner/interruption.hpp"

namespace plantain {

LabPulses::LabPulses(const Topology& topology, const Placement& placement, const LabSeal& seal, LabPulse own,
                     Instant zero)
    : seal_(seal), own_(own), zero_(zero), socket_(placement.pulse_port(own.host)) {
  for (const RouterIndex router : placement.local_routers()) {
    for (const LinkIndex link : topology.links_of(router)) {
      const std::size_t host = placement.assignment()[topology.links()[link].other(router)];
      if (host != own.host) neighbors_.emplace(host, placement.pulse_port(host));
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
    const Bytes sealed = seal_.sealed(bytes_of(own_));
    for (const auto& [host, port] : neighbors_) socket_.send(port, sealed);
    for (std::size_t read = 0; read < most_batches; ++read) {
      const auto messages = socket_.receive(batch);
      for (const ReceivedMessage& message : messages) {
        const auto pulse = seal_.open<LabPulse>(message.bytes);
        if (pulse && neighbors_.contains(pulse->host) && pulse->sent < now() - zero_ + kShortestHostFault)
          note(*pulse);
      }
      if (messages.size() < batch.capacity()) break;
    }
  }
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
