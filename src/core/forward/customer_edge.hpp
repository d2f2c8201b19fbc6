// Where customers' packets enter the network and leave it (rule P3). Each forwarder has one.
#pragma once

#include <functional>
#include <span>

#include "core/forward/edge_policy.hpp"
#include "core/forward/forwarder.hpp"
#include "core/forward/icmp.hpp"
#include "core/forward/last_flow.hpp"
#include "core/forward/prefix_table.hpp"
#include "core/forward/stamping.hpp"

namespace plantain {

class PairCounter;

class CustomerEdge {
 public:
  using Send = std::function<void(ByteView packet, RouterId egress)>;
  // What a packet that cannot enter yet may wait for (rule P8).
  enum class Awaited : std::uint8_t { kNothing, kRouter, kFirstFragment };
  // False if it cannot wait.
  using Hold = std::function<bool(ByteView packet, Awaited awaited)>;

  // `table` is the forwarder's present one, with no part missing.
  CustomerEdge(const ForwardingTable& table, ForwarderShell& shell, ForwardCounters& counters,
               PairCounter& pairs, PacketObserver* observer, Hold hold)
      : table_(table),
        shell_(shell),
        counters_(counters),
        pairs_(pairs),
        observer_(observer),
        hold_(std::move(hold)) {}

  void note_new_table(Instant now) {
    lone_.flow.forget();
    if (std::exchange(lacked_deliveries_, lacks_deliveries())) lacked_until_ = now;
  }

  // Takes IP packets that lie back to back, and calls originate(packet, egress, stamp) for each that is to
  // enter. `stamp` is null, or a place that keeps what is put there while packets of that flow follow.
  // `named` is the egress that the host has chosen for them, or kNone.
  template <typename Originate>
  void admit(MutableByteView packets, RouterId named, Originate originate) {
    set_named(named);
    const bool is_lone = !packets.empty() && ip_packet_size(packets) == packets.size();
    is_lone ? admit_lone(packets, originate) : admit_several(packets, originate);
  }

  // Its egress, with its TTL lowered in `bytes`. kNone, with nothing done, unless all its segments may enter.
  RouterId admit_frame(const TcpFrame& frame, MutableByteView bytes, RouterId named);

  // For one that was held.
  bool awaits_router(ByteView packet, RouterId named);
  void readmit(ByteView packet, RouterId named, const Send& originate);
  // For the packet that is being given to `hold`.
  RouterId named() const { return named_; }

  // A packet that has reached its egress.
  struct Leaving {
    PrintedPacket packet;
    PrefixTable::Ownership owned;
  };
  // Takes up to kLookupBatch whole IP packets, and calls visit(index, leaving) for each in turn.
  template <typename Visit>
  void look_up_leaving(std::span<const ByteView> packets, Visit visit) const {
    std::array<std::uint64_t, kLookupBatch> prints;
    if (table_.edge) table_.edge->deliveries().print_all(packets, prints.data());
    std::array<PrefixTable::Ownership, kLookupBatch> owned;
    table_.prefixes->find_owned(packets, owned.data());
    for (std::size_t i = 0; i < packets.size(); ++i)
      visit(i, Leaving{{packets[i], table_.edge ? prints[i] : 0}, owned[i]});
  }

  // Why it may not leave here, or kNone once it has been remembered.
  PacketDrop register_delivery(const Leaving& leaving, Duration delay) {
    if (!leaving.owned.destination && !is_border()) return PacketDrop::kForeignDestination;
    if (has_gone_round(leaving.packet, delay)) return PacketDrop::kHandedBack;
    const bool has_room =
        !table_.edge || table_.edge->deliveries().add(leaving.packet, may_enter_here(leaving));
    return has_room ? PacketDrop::kNone : PacketDrop::kQueueFull;
  }

  // False unless all its segments may leave here, and have been remembered.
  bool register_frame(const TcpFrame& frame, Duration delay);

  // For a whole IP packet that is to leave here: it seems a copy, but its first fragment may show otherwise.
  bool awaits_first_fragment(ByteView packet, Duration delay) const {
    return table_.edge && table_.edge->deliveries().awaits_first_fragment(packet) &&
           has_gone_round(table_.edge->deliveries().print(packet), delay);
  }

  // For a whole IP packet that is to leave here. One that has entered by another router than its source's may
  // be what this router's last life delivered. But a destination with another owner is owed a restart with no
  // loss. A wait on the way must not carry it past the time in which it is refused.
  bool may_return_to_last_life(const Record& record, Instant entered) const {
    return (lacks_deliveries() || entered < lacked_until_) && record.header.hops != 0 &&
           table_.prefixes->belongs_to_others(source_of(record.payload), record.trail[0].router) &&
           !table_.prefixes->has_another_owner(destination_of(record.payload));
  }

  // For a well-formed packet that entered at `ingress`, and does not fit where it must go next.
  void tell_too_big(ByteView packet, RouterId ingress, std::size_t mtu, const Send& originate) {
    send_error(packet, IcmpError::kTooBig, ingress, mtu, originate);
  }

  bool is_border() const { return table_.edge && table_.edge->is_border(); }

  // Returns when to call again, if ever.
  Instant age(Instant now);

 private:
  void set_named(RouterId named) {
    if (std::exchange(named_, named) != named) lone_.flow.forget();
  }

  // The segments of a long packet come one by one, and share one look-up.
  template <typename Originate>
  void admit_lone(MutableByteView packet, Originate originate) {
    if (!take_in(packet)) return;
    if (!lone_.flow.is_repeated_by(packet)) {
      table_.prefixes->look_up({&packet, 1}, table_.routes_to_owners(), &lone_.found);
      if (!lone_.found.owns_source) lone_.found.owns_source = admits_source(table_, source_of(packet));
      lone_.stamp.reset();
    }
    admit_found(packet, lone_.found, has_come_back(packet), &lone_.stamp, originate);
  }

  template <typename Originate>
  [[gnu::noinline, gnu::flatten]] void admit_several(MutableByteView packets, Originate originate) {
    std::array<MutableByteView, kLookupBatch> batch;
    std::size_t count = 0;
    for_each_ip_packet(packets, [&](MutableByteView packet) {
      if (!take_in(packet)) return;
      batch[count++] = packet;
      if (count == batch.size()) admit_all({batch.data(), std::exchange(count, 0)}, originate);
    });
    admit_all({batch.data(), count}, originate);
  }

  template <typename Originate>
  [[gnu::noinline, gnu::flatten]] void admit_all(std::span<const MutableByteView> packets,
                                                 Originate originate) {
    const bool may_come_back = table_.edge && table_.edge->deliveries().may_any_enter_here();
    std::array<std::uint64_t, kLookupBatch> prints;
    if (may_come_back) table_.edge->deliveries().print_all(packets, prints.data());
    std::array<PrefixTable::Admission, kLookupBatch> found;
    table_.prefixes->look_up(packets, table_.routes_to_owners(), found.data());
    for (std::size_t i = 0; i < packets.size(); ++i) {
      const bool is_back = may_come_back && table_.edge->deliveries().is_handed_back({packets[i], prints[i]});
      admit_found(packets[i], found[i], is_back, nullptr, originate);
    }
  }

  template <typename Originate>
  void admit_found(MutableByteView packet, PrefixTable::Admission found, bool is_back,
                   std::optional<Stamp>* stamp, Originate originate) {
    const RouterId egress = named_ == RouterId::kNone ? found.egress : named_egress(packet);
    if (is_plain(packet, found, egress) && !is_back && lower_ttl(packet)) {
      counters_.packets[PacketTotal::kAdmitted].add();
      originate(packet, egress, stamp);
    } else {
      admit_with_care(packet, egress, [&](ByteView piece, RouterId to) { originate(piece, to, nullptr); });
    }
  }

  bool is_plain(ByteView packet, PrefixTable::Admission found, RouterId egress) const {
    return (found.owns_source || passes_source_check(packet)) && egress != RouterId::kNone &&
           fits(packet, egress) && !may_be_unroutable(packet) && !may_be_from_last_life(egress);
  }

  // False if it is refused.
  bool take_in(ByteView packet) {
    counters_.ports[0].packets_in.add();
    counters_.ports[0].bytes_in.add(packet.size());
    if (is_well_formed_ip(packet)) return true;
    refuse(packet, PacketDrop::kMalformedIp);
    return false;
  }

  bool fits(ByteView packet, RouterId egress) const {
    return packet.size() <= kCustomerMtu || packet.size() <= table_.largest_packet_to(egress);
  }

  // By the first byte of each address.
  static bool may_be_unroutable(ByteView packet) {
    static constexpr auto kDoubts = [] {
      std::array<std::uint8_t, 256> versions{};
      for (unsigned byte = 224; byte < 240; ++byte) versions[byte] = 1;
      versions[127] = versions[169] = 1;
      versions[0xfe] = 2;
      versions[0] = versions[0xff] = 3;
      return versions;
    }();
    const std::size_t v6 = packet[0] >> 5 & 1;
    return ((kDoubts[packet[12 - 4 * v6]] | kDoubts[packet[16 + 8 * v6]]) >> v6 & 1) != 0;
  }

  bool may_enter_here(const Leaving& leaving) const {
    return leaving.owned.source || is_border() ||
           (table_.edge->has_extra_sources() &&
            table_.edge->is_extra_source(source_of(leaving.packet.bytes))) ||
           is_admitted_as_error(leaving.packet.bytes);
  }

  bool remember(ByteView packet) {
    return table_.edge->deliveries().add(packet, passes_source_check(packet));
  }

  bool lacks_deliveries() const {
    return table_.prefixes->owners().start.lacks_deliveries &&
           !(table_.edge && table_.edge->deliveries().is_inherited());
  }

  bool may_be_from_last_life(RouterId egress) const { return egress == table_.self && lacks_deliveries(); }

  bool has_come_back(ByteView packet) const {
    return table_.edge && table_.edge->deliveries().is_handed_back(packet);
  }

  // The router by which it entered again has lowered its TTL, and so has the host, if that routed it. After a
  // smaller fall it can only be its sender's repeat.
  bool has_gone_round(const PrintedPacket& packet, Duration delay) const {
    const unsigned fall = table_.edge ? table_.edge->deliveries().fall_in_ttl(packet, delay) : 0;
    return fall > 1 || (fall == 1 && !shell_.is_routed_by_host(packet.bytes));
  }

  RouterId named_egress(ByteView packet) const;
  bool passes_source_check(ByteView packet) const;
  bool is_admitted_as_error(ByteView packet) const;
  PacketDrop judge(ByteView packet, RouterId egress) const;
  Awaited awaited_by(ByteView packet, RouterId egress, PacketDrop reason) const;
  [[gnu::noinline]] void admit_with_care(MutableByteView packet, RouterId egress, const Send& originate);
  [[gnu::noinline]] void refuse(ByteView packet, PacketDrop reason);
  void tell_sender(ByteView packet, IcmpError error, std::size_t mtu, const Send& originate);
  void send_error(ByteView packet, IcmpError error, RouterId egress, std::size_t mtu, const Send& originate);

  const ForwardingTable& table_;
  ForwarderShell& shell_;
  ForwardCounters& counters_;
  PairCounter& pairs_;
  PacketObserver* const observer_;
  const Hold hold_;
  struct {
    LastFlow flow;
    PrefixTable::Admission found;
    std::optional<Stamp> stamp;
  } lone_;
  RouterId named_{};                // For the packets that are being admitted.
  bool lacked_deliveries_ = false;  // By the last table.
  Instant lacked_until_ = Instant::min();
  IcmpAllowance allowance_;
  Instant refill_at_ = kNever;
};

}  // namespace plantain
