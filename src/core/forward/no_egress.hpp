#pragma once

#include "core/forward/counters.hpp"
#include "core/forward/forwarding_table.hpp"

namespace plantain {

// For an address to which the table gives no egress: kNoPrefix, kUnreachable or kRestarting.
PacketDrop why_no_egress(const ForwardingTable& table, const IpAddress& destination);
// For one that it calls kRestarting: whether that is about to end. A router that has stopped may stay away.
bool is_egress_coming(const ForwardingTable& table, const IpAddress& destination);
// Whether a record that has no way on to this egress is about to have one.
bool is_way_coming(const ForwardingTable& table, RouterId egress);
// Whether the egress is back, but may not yet have read that the destination is its own (rule R14).
bool is_still_reading(const ForwardingTable& table, RouterId egress, const IpAddress& destination);

}  // namespace plantain
