// The lab's emulated links, applied to what the control thread sends.
#pragma once

#include "daemon/ports/control_underlay.hpp"
#include "lab/emulation/conditions_file.hpp"
#include "lab/emulation/delay_line.hpp"

namespace plantain {

class EmulatedControlUnderlay final : public ControlUnderlay {
 public:
  EmulatedControlUnderlay(std::unique_ptr<ControlUnderlay> real, const std::filesystem::path& conditions_file,
                          std::uint64_t seed);

  void set_neighbors(std::span<const IpAddress> addresses) override { real_->set_neighbors(addresses); }
  int descriptor(Channel channel, Origin origin) const override { return real_->descriptor(channel, origin); }
  std::span<const ReceivedMessage> receive(Channel channel, Origin origin, ReceiveBatch& batch) override {
    return real_->receive(channel, origin, batch);
  }
  void send(Channel channel, std::span<ControlDatagram> datagrams) override;
  // Delayed beats wait for the next beat, which saves a wake-up for each and keeps their spacing even.
  void begin_turn(Instant now, bool at_beat) override;
  Instant next_due() const override;
  bool has_carrier(PortNumber port) const override { return conditions_.get(port).carrier; }
  std::uint64_t drops(Channel channel) const override { return real_->drops(channel); }
  std::uint64_t send_failures() const override { return real_->send_failures(); }

 private:
  struct Line {
    std::vector<ControlDatagram> crossed;  // Leave with the next send().
    DelayLine<ControlDatagram> delayed;
  };

  void release_due(Channel channel, Instant now);

  std::unique_ptr<ControlUnderlay> real_;
  ConditionsFile conditions_;
  std::array<Line, 3> lines_;  // By channel.
  Random random_;
};

}  // namespace plantain
