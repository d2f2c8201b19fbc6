// The lab's link delay, loss and cuts, between one worker's forwarder and its socket.
#pragma once

#include "lab/emulation/conditions_file.hpp"
#include "lab/emulation/delay_line.hpp"
#include "runtime/burst_store.hpp"
#include "runtime/underlay_sender.hpp"

namespace plantain {

class EmulatedLinks {
 public:
  EmulatedLinks(const std::filesystem::path& conditions_file, UnderlaySender& sender, std::uint64_t seed)
      : conditions_(ConditionsFile::open(conditions_file)), sender_(sender), random_(seed) {}

  void send(const Burst& burst);
  void release_due(Duration within);
  Instant next_due() const { return in_flight_.next_due(); }
  void release_scratch();

 private:
  struct Held {
    Burst burst;
    Bytes own_copy;  // Empty if the burst lies in the store.
  };

  void send_after(Duration delay, const Burst& burst);

  ConditionsFile conditions_;
  UnderlaySender& sender_;
  Random random_;
  DelayLine<Held> in_flight_;
  BurstStore store_;
  std::size_t bytes_in_flight_ = 0;
};

}  // namespace plantain
