// Counts what a forwarder does with each packet, and tells its observer. A frame counts as its segments.
#pragma once

#include "core/forward/forwarder.hpp"
#include "core/forward/held_packets.hpp"
#include "core/forward/packet_sampler.hpp"
#include "core/forward/tcp_frame.hpp"

namespace plantain {

class PacketAccounts {
 public:
  using Arrival = HeldPackets::Arrival;

  PacketAccounts(const ForwardingTable& table, ForwardCounters& counters, PacketObserver* observer)
      : table_(table), counters_(counters), observer_(observer) {}

  // It may be null.
  void set_sampler(std::shared_ptr<PacketSampler> sampler);

  void count_in(PortNumber port, std::size_t bytes_each, std::size_t packets = 1) {
    counters_.ports[raw(port)].packets_in.add(packets);
    counters_.ports[raw(port)].bytes_in.add(packets * bytes_each);
  }

  // False if it is dropped.
  bool settle(const Record& record, Arrival arrival, Decision decision) {
    if (is_watched_ && record.header.kind == RecordKind::kIpPacket) watch(record, arrival, decision);
    if (decision.drop != PacketDrop::kNone) {
      counters_.count_drop(decision.drop, record.payload, record.header.egress, decision.port);
      return false;
    }
    count_out(decision.port, record.payload.size(), 1);
    return true;
  }

  // A frame is never dropped whole. `port` is kNone if it is delivered.
  void settle_frame(const Record& record, const TcpFrame& frame, Arrival arrival, PortNumber port);
  // What NextHop has counted once, in turning `before` into the header of `record`, befell each segment.
  void count_decision_for_rest(const RecordHeader& before, const Record& record, const TcpFrame& frame);

 private:
  void count_out(PortNumber port, std::size_t bytes_each, std::size_t packets) {
    counters_.ports[raw(port)].packets_out.add(packets);
    counters_.ports[raw(port)].bytes_out.add(packets * bytes_each);
  }

  void watch(const Record& record, Arrival arrival, Decision decision) {
    if (++seen_ == gap_ || observer_ != nullptr) observe(record, arrival, decision);
  }
  // By value, so that the caller's can stay in registers.
  void observe(Record record, Arrival arrival, Decision decision);

  const ForwardingTable& table_;
  ForwardCounters& counters_;
  PacketObserver* const observer_;
  bool is_watched_ = observer_ != nullptr;  // Or sampled.
  std::shared_ptr<PacketSampler> sampler_;
  std::uint32_t gap_ = 0;
  std::uint32_t seen_ = 0;  // Since the last sample.
};

}  // namespace plantain
