// Delivers the customers' packets that have reached their egress.
#pragma once

#include "core/forward/customer_edge.hpp"
#include "core/forward/departures.hpp"
#include "core/forward/packet_accounts.hpp"

namespace plantain {

class Egress {
 public:
  using Arrival = HeldPackets::Arrival;

  Egress(const ForwardingTable& table, ForwarderShell& shell, ForwardCounters& counters,
         PacketAccounts& accounts, CustomerEdge& edge, PairCounter& pairs)
      : table_(table), shell_(shell), counters_(counters), accounts_(accounts), edge_(edge), pairs_(pairs) {}

  // Between these two, which `burst` outlasts, packets may wait for each other.
  void begin(ByteView burst) { departures_.begin(burst); }
  void end() {
    departures_.end();
    deliver_departures();
  }

  // Its payload is a whole IP packet.
  void add(const Record& record, Arrival arrival) {
    if (departures_.add(record, arrival)) deliver_departures();
  }
  // False if its segments must be judged one by one.
  bool deliver_whole(const Record& record, const TcpFrame& frame, Arrival arrival);

  // How much longer rule P3 must remember for it: its age, and something for short waits that nobody counts.
  static Duration delay_of(const RecordHeader& header) {
    if (header.hops == 0) return 0ns;
    const Duration waited = header.waited * RecordHeader::kWaitedUnit;
    return waited + ((header.flags & RecordHeader::kDelayed) != 0 ? 1s : waited / 2);
  }

 private:
  void deliver_departures();
  bool poses_as_host(const Record& record) const;
  void deliver(const Record& record, RouterId ingress, Arrival arrival, const CustomerEdge::Leaving& leaving);
  [[gnu::noinline]] void deliver_with_signal(const Record& record);
  void count_delivered(const Record& record, RouterId ingress, std::size_t packets);

  const ForwardingTable& table_;
  ForwarderShell& shell_;
  ForwardCounters& counters_;
  PacketAccounts& accounts_;
  CustomerEdge& edge_;
  PairCounter& pairs_;
  Departures departures_;
};

}  // namespace plantain
