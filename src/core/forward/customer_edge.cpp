#include "core/forward/customer_edge.hpp"

#include <netinet/in.h>

#include "core/forward/fragments.hpp"
#include "core/forward/no_egress.hpp"
#include "core/forward/pair_counter.hpp"
#include "core/forward/tcp_frame.hpp"

namespace plantain {
namespace {

constexpr Duration kIcmpRefill = 100ms;

// None for a restart: "unreachable" would end connections that need only try again.
std::optional<IcmpError> error_for(PacketDrop reason) {
  switch (reason) {
    case PacketDrop::kNoPrefix:
    case PacketDrop::kUnreachable:
      return IcmpError::kNoRoute;
    case PacketDrop::kHandedBack:
      return IcmpError::kNoHost;
    case PacketDrop::kTtlExpired:
      return IcmpError::kTtlExpired;
    case PacketDrop::kTooBig:
      return IcmpError::kTooBig;
    default:
      return std::nullopt;
  }
}

// What a host says on every interface, such as router solicitations and reports of its groups.
bool is_for_the_link_alone(ByteView packet) {
  return IpPrefix{{IpFamily::kV6, {0xff, 0x02}}, 16}.contains(destination_of(packet))
             ? !is_routable(source_of(packet))
             : first_protocol(packet) == IPPROTO_IGMP;
}

}  // namespace

RouterId CustomerEdge::named_egress(ByteView packet) const {
  const RouteTable& routes = table_.routes_to_owners();
  if (table_.prefixes->is_sound(named_, routes)) return named_;
  return table_.prefixes->egress_for(destination_of(packet), routes, named_);
}

bool CustomerEdge::passes_source_check(ByteView packet) const {
  return admits_source(table_, source_of(packet)) || is_admitted_as_error(packet);
}

// Customers' routers send errors from link addresses that nobody advertises, so an error may also be judged
// by the packet that it is about.
bool CustomerEdge::is_admitted_as_error(ByteView packet) const {
  const std::uint8_t protocol = first_protocol(packet);
  if (protocol == IPPROTO_TCP || protocol == IPPROTO_UDP) return false;
  const std::optional<IpAddress> destination = quoted_destination(packet);
  return destination && admits_source(table_, *destination);
}

PacketDrop CustomerEdge::judge(ByteView packet, RouterId egress) const {
  if (!is_routable(source_of(packet)) || !is_routable(destination_of(packet))) return PacketDrop::kUnroutable;
  if (!passes_source_check(packet)) return PacketDrop::kForeignSource;
  if (has_come_back(packet)) return PacketDrop::kHandedBack;
  if (egress == RouterId::kNone) return why_no_egress(table_, destination_of(packet), named_);
  if (may_be_from_last_life(egress)) return PacketDrop::kRestarting;
  if (packet[ttl_offset(packet)] <= 1) return PacketDrop::kTtlExpired;
  return !fits(packet, egress) && !may_fragment(packet) ? PacketDrop::kTooBig : PacketDrop::kNone;
}

CustomerEdge::Awaited CustomerEdge::awaited_by(ByteView packet, RouterId egress, PacketDrop reason) const {
  using enum Awaited;
  if (reason == PacketDrop::kHandedBack)
    return table_.edge->deliveries().awaits_first_fragment(packet) ? kFirstFragment : kNothing;
  // A wait must not carry what the last life may have delivered past the time in which that is refused.
  if (lacks_deliveries() && table_.prefixes->owns(destination_of(packet))) return kNothing;
  if (reason == PacketDrop::kForeignSource) {
    const bool lacks_own_prefixes = table_.prefixes->owners().standing_of(table_.self).groups.starting;
    return lacks_own_prefixes && !has_come_back(packet) ? kRouter : kNothing;
  }
  const bool lacks_egress = reason == PacketDrop::kRestarting && egress == RouterId::kNone;
  return lacks_egress && is_egress_coming(table_, destination_of(packet), named_) ? kRouter : kNothing;
}

RouterId CustomerEdge::admit_frame(const TcpFrame& frame, MutableByteView bytes, RouterId named) {
  set_named(named);
  PrefixTable::Admission found;
  table_.prefixes->look_up({&bytes, 1}, table_.routes_to_owners(), &found);
  const RouterId egress = named == RouterId::kNone ? found.egress : named_egress(bytes);
  if (!is_plain(bytes.first(frame.segment_size()), found, egress) ||
      (table_.edge && table_.edge->deliveries().is_any_handed_back(frame)) || !lower_ttl(bytes))
    return RouterId::kNone;
  counters_.packets[PacketTotal::kAdmitted].add(frame.segments());
  return egress;
}

bool CustomerEdge::register_frame(const TcpFrame& frame, Duration delay) {
  const ByteView bytes = frame.bytes();
  Leaving leaving{{bytes}};
  table_.prefixes->find_owned({&bytes, 1}, &leaving.owned);
  return (leaving.owned.destination || is_border()) && fits(bytes.first(frame.segment_size()), table_.self) &&
         (!table_.edge || table_.edge->deliveries().add_if_fresh(frame, may_enter_here(leaving), delay));
}

bool CustomerEdge::awaits_router(ByteView packet, RouterId named) {
  set_named(named);
  const RouterId egress = named_egress(packet);
  return awaited_by(packet, egress, judge(packet, egress)) == Awaited::kRouter;
}

// What has waited for an owner in vain goes to no shorter prefix, and draws no error.
void CustomerEdge::readmit(ByteView packet, RouterId named, const Send& originate) {
  set_named(named);
  const PrefixTable& prefixes = *table_.prefixes;
  const RouterId egress = named_egress(packet);
  const IpAddress destination = destination_of(packet);
  const RouterId awaited = named != RouterId::kNone ? named : prefixes.owner_of(destination);
  const bool has_no_stand_in =
      named != RouterId::kNone ? egress == RouterId::kNone || prefixes.belongs_to_others(destination, named)
                               : prefixes.belongs_to_others(destination, egress);
  if (awaited != table_.self && !reaches(*table_.routes, awaited) && has_no_stand_in)
    return refuse(packet, PacketDrop::kRestarting);
  Bytes copy(packet.begin(), packet.end());
  admit_with_care(copy, egress, originate);
}

void CustomerEdge::admit_with_care(MutableByteView packet, RouterId egress, const Send& originate) {
  const std::size_t mtu = table_.largest_packet_to(egress);
  if (const PacketDrop reason = judge(packet, egress); reason != PacketDrop::kNone) {
    if (reason == PacketDrop::kUnroutable && is_for_the_link_alone(packet)) return;
    // No rule can tell the host's errors about captured traffic from its others, so it gets those back.
    if ((reason == PacketDrop::kForeignSource || reason == PacketDrop::kNoPrefix) && table_.edge &&
        table_.edge->is_from_host(packet) && quoted_destination(packet) && !has_come_back(packet) &&
        table_.edge->deliveries().add(packet, true))
      return shell_.answer(packet);
    const Awaited awaited = awaited_by(packet, egress, reason);
    if (awaited != Awaited::kNothing && hold_(packet, awaited)) return;
    refuse(packet, reason);
    if (const auto error = error_for(reason)) tell_sender(packet, *error, mtu, originate);
    return;
  }
  lower_ttl(packet);
  const auto enter = [&](ByteView piece) {
    counters_.packets[PacketTotal::kAdmitted].add();
    originate(piece, egress);
  };
  packet.size() <= mtu ? enter(packet) : for_each_fragment(packet, mtu, enter);
}

void CustomerEdge::refuse(ByteView packet, PacketDrop reason) {
  if (observer_ != nullptr) observer_->observe({.packet = packet, .drop = reason});
  counters_.count_drop(reason, packet);
  if (reason == PacketDrop::kUnreachable || reason == PacketDrop::kRestarting)
    pairs_.count_refused(
        named_ != RouterId::kNone ? named_ : table_.prefixes->owner_of(destination_of(packet)), packet);
}

// The error goes back the way that the packet came, unless that is not where its sender is.
void CustomerEdge::tell_sender(ByteView packet, IcmpError error, std::size_t mtu, const Send& originate) {
  const RouterId egress = error == IcmpError::kNoHost
                              ? table_.prefixes->egress_for(source_of(packet), *table_.routes)
                              : table_.self;
  if (egress != RouterId::kNone) send_error(packet, error, egress, mtu, originate);
}

void CustomerEdge::send_error(ByteView packet, IcmpError error, RouterId egress, std::size_t mtu,
                              const Send& originate) {
  if (!table_.edge || !may_draw_icmp_error(packet)) return;
  if (!allowance_.take(error, packet)) return counters_.packets[PacketTotal::kIcmpSuppressed].add();
  counters_.packets[PacketTotal::kIcmpSent].add();
  IcmpBuffer buffer;
  const ByteView message = write_icmp_error(error, packet, table_.edge->icmp_source_for(packet), mtu, buffer);
  if (egress != table_.self) return originate(message, egress);
  // A border's host may know a way to the sender only across the backbone.
  if (!is_border() && !remember(message)) return;
  error == IcmpError::kNoHost ? shell_.deliver(message) : shell_.answer(message);
}

Instant CustomerEdge::age(Instant now) {
  if (now >= refill_at_) allowance_.refill();
  refill_at_ = allowance_.is_full() ? kNever : std::min(refill_at_, now + kIcmpRefill);
  if (!table_.edge || table_.edge->deliveries().empty()) return refill_at_;
  RecentDeliveries& deliveries = table_.edge->deliveries();
  if (now >= deliveries.due_to_age()) deliveries.age(now, now - std::min(shell_.all_read_until(), now));
  return std::min(refill_at_, deliveries.due_to_age());
}

}  // namespace plantain
