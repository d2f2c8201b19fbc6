// Turns what the forwarder observes into trace records, for the daemon and the simulator alike.
#pragma once

#include "core/forward/forwarder.hpp"
#include "core/forward/icmp.hpp"
#include "lab/trace/router_trace.hpp"

namespace plantain {

// Ignores a packet that does not ask to be traced; `now()` is called only for one that does.
template <typename Clock>
void record_visit(VisitWriter& writer, const PacketEvent& event, Clock now) {
  const std::optional<std::uint64_t> id = traced_packet_id(event.packet);
  if (!id || is_icmp_error(event.packet)) return;  // An error may end in the packet that it quotes.
  const bool marked_in = event.mark_in != Downgrade::kNone;
  writer.record({.packet = *id,
                 .time = short_time(now()),
                 .in = event.in_port,
                 .out = event.out_port,
                 .drop = raw(event.drop),
                 .is_taken_back = event.is_taken_back,
                 .stamped_in = !event.path_id.empty() && !event.is_stamped_here,
                 .marked_in = marked_in,
                 .stamped_out = !event.path_id.empty(),
                 .marked_out = event.mark_out != Downgrade::kNone,
                 .downgrade = marked_in ? std::uint8_t{0} : raw(event.mark_out)},
                event.path_id);
}

}  // namespace plantain
