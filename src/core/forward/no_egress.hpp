#pragma once

#include "core/forward/counters.hpp"
#include "core/forward/forwarding_table.hpp"

namespace plantain {

// For an address to which the table gives no egress: kNoPrefix, kUnreachable or kRestarting.
PacketDrop why_no_egress(const ForwardingTable& table, const IpAddress& destination,
                         RouterId named = RouterId::kNone);

}  // namespace plantain
