// Where customers' packets enter the network and leave it. Each forwarder has one.
#pragma once

#include <span>

#include "core/forward/forwarder.hpp"
#include "core/forward/ip_packet.hpp"
#include "core/forward/prefix_table.hpp"

namespace plantain {

class CustomerEdge {
 public:
  // `table` is the forwarder's present one, with no part missing.
  CustomerEdge(const ForwardingTable& table, ForwarderShell& shell, ForwardCounters& counters,
               PacketObserver* observer)
      : table_(table), shell_(shell), counters_(counters), observer_(observer) {}

  // Takes IP packets that lie back to back, and calls originate(packet, egress) for each that is to enter.
  template <typename Originate>
  void admit(MutableByteView packets, Originate originate) {
    std::array<MutableByteView, kLookupBatch> batch;
    std::size_t count = 0;
    for_each_ip_packet(packets, [&](MutableByteView packet) {
      counters_.ports[0].packets_in.add();
      counters_.ports[0].bytes_in.add(packet.size());
      if (!is_well_formed_ip(packet)) return refuse(packet, PacketDrop::kMalformedIp);
      batch[count++] = packet;
      if (count == batch.size()) admit_all({batch.data(), std::exchange(count, 0)}, originate);
    });
    admit_all({batch.data(), count}, originate);
  }

  // For a packet that has reached its egress: why it may not leave here, or kNone.
  PacketDrop check_delivery(ByteView packet) const {
    if (packet.empty() || ip_packet_size(packet) != packet.size()) return PacketDrop::kMalformedIp;
    if (packet.size() > kCustomerMtu) return PacketDrop::kTooBig;
    const bool is_ours = table_.prefixes->owns(destination_of(packet));
    return is_ours ? PacketDrop::kNone : PacketDrop::kForeignDestination;
  }

  void deliver(const Record& record) { shell_.deliver(record.payload); }

 private:
  template <typename Originate>
  [[gnu::noinline, gnu::flatten]] void admit_all(std::span<const MutableByteView> packets,
                                                 Originate originate) {
    std::array<PrefixTable::Admission, kLookupBatch> found;
    table_.prefixes->look_up(packets, *table_.routes, found.data());
    for (std::size_t i = 0; i < packets.size(); ++i) admit_one(packets[i], found[i], originate);
  }

  // Only this router's own sources may enter, so a delivered packet cannot come back with an empty trail.
  template <typename Originate>
  void admit_one(MutableByteView packet, const PrefixTable::Admission& found, Originate originate) {
    if (packet.size() > kCustomerMtu) return refuse(packet, PacketDrop::kTooBig);
    if (!found.owns_source || !table_.prefixes->may_send(source_of(packet), *table_.routes))
      return refuse(packet, PacketDrop::kForeignSource);
    const RouterId egress = found.egress;
    if (egress == RouterId::kNone) return refuse(packet, PacketDrop::kNoPrefix);
    if (!lower_ttl(packet)) return refuse(packet, PacketDrop::kTtlExpired);
    counters_.packets[PacketTotal::kAdmitted].add();
    originate(packet, egress);
  }

  [[gnu::noinline]] void refuse(ByteView packet, PacketDrop reason) {
    if (observer_ != nullptr) observer_->observe({.packet = packet, .drop = reason});
    counters_.packet_drops[reason].add();
  }

  const ForwardingTable& table_;
  ForwarderShell& shell_;
  ForwardCounters& counters_;
  PacketObserver* const observer_;
};

}  // namespace plantain
