// The real underlay: one worker's share of the router's UDP data port.
#pragma once

#include "core/wire/datagram.hpp"
#include "runtime/base/settings.hpp"
#include "runtime/udp/underlay_sender.hpp"

namespace plantain {

class UdpUnderlay final : public Underlay {
 public:
  // Those of one router must be made in order of `worker`.
  UdpUnderlay(const DataPlaneSettings& settings, unsigned worker, IoCounters& counters,
              UnderlaySender::SizeListener on_smaller_size);

  int descriptor(Inlet inlet) const override { return inlets_[raw(inlet)].descriptor(); }
  Received receive(Inlet inlet, ReceiveBatch& batch) override { return inlets_[raw(inlet)].receive(batch); }
  void send(const Burst& burst) override;
  void expect_mixed_lanes(bool are_mixed) override;
  Instant end_round(const RoundEnd& round) override;
  std::uint64_t drops() const override { return inlets_[0].drops() + inlets_[1].drops(); }
  int receive_buffer_bytes() const override { return socket_.receive_buffer_bytes(); }

 private:
  struct FurtherLane {
    explicit FurtherLane(const UdpUnderlay& underlay);

    SocketGroup port;
    UnderlaySender sender;
  };

  UnderlaySender& sender_of_further_lane(unsigned place);
  void set_coalescing(bool is_on);

  DataPlaneSettings settings_;
  IoCounters& counters_;
  UnderlaySender::SizeListener on_smaller_size_;
  std::array<SocketGroup, kInlets> inlets_;
  SocketGroup& socket_ = inlets_[raw(Inlet::kOrdinary)];
  std::optional<SocketGroup> own_source_port_;
  UnderlaySender sender_;
  UnderlaySender data_port_sender_;
  std::array<std::unique_ptr<FurtherLane>, kLanes> further_lanes_;  // Each from when it is first needed.
  int pulse_socket_;                                                // The first worker looks after it.
  bool coalesces_by_lane_;
  bool are_lanes_mixed_ = false;
};

}  // namespace plantain
