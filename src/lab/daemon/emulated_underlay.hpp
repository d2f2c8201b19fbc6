// The lab's emulated links, applied to what one worker sends.
#pragma once

#include "lab/emulation/conditions_file.hpp"
#include "lab/emulation/delay_line.hpp"
#include "runtime/udp/underlay.hpp"

namespace plantain {

class EmulatedUnderlay final : public Underlay {
 public:
  EmulatedUnderlay(std::unique_ptr<Underlay> real, const std::filesystem::path& conditions_file,
                   std::uint64_t seed)
      : real_(std::move(real)), conditions_(ConditionsFile::open(conditions_file)), random_(seed) {}

  int descriptor(Inlet inlet) const override { return real_->descriptor(inlet); }
  Received receive(Inlet inlet, ReceiveBatch& batch) override { return real_->receive(inlet, batch); }
  void send(const Burst& burst) override;
  Instant end_round(const RoundEnd& round) override;
  std::uint64_t drops() const override { return real_->drops(); }
  int receive_buffer_bytes() const override { return real_->receive_buffer_bytes(); }

 private:
  struct Held {
    Burst burst;  // Its datagrams lie in `bytes`.
    Bytes bytes;
  };

  void hold(const Burst& burst, Instant due);
  void release_due(Instant by);

  std::unique_ptr<Underlay> real_;
  ConditionsFile conditions_;
  Random random_;
  DelayLine<Held> in_flight_;
  std::size_t bytes_in_flight_ = 0;
  std::array<std::uint32_t, kPortSlots> held_by_port_{};
};

}  // namespace plantain
