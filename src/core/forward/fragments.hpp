// Cutting an IPv4 packet down to the customers' MTU (RFC 791).
#pragma once

#include <functional>

#include "core/forward/ip_packet.hpp"

namespace plantain {

// Both need a well-formed packet.
bool may_fragment(ByteView packet);
void for_each_fragment(ByteView packet, const std::function<void(ByteView)>& emit);

}  // namespace plantain
