#include "runtime/udp/udp_underlay.hpp"

#include <system_error>
#include <utility>

#include "runtime/base/capture_settings.hpp"

namespace plantain {
namespace {

constexpr int kUsualHopLimit = 64;

// A receiver coalesces datagrams by their ports, and would mix two lanes that shared a source port.
std::optional<SocketGroup> source_port_for(unsigned worker, const DataPlaneSettings& settings) {
  if (worker == 0) return std::nullopt;
  return std::make_optional<SocketGroup>(Endpoint{settings.listen.address, 0},
                                         GroupOptions{settings.socket_buffer_bytes});
}

// Together they keep well under the usual limit of 1,024 open files.
std::size_t strand_ports_of_each(unsigned workers) { return kStrands / workers; }

SocketGroup open_inlet(Inlet inlet, unsigned worker, const DataPlaneSettings& settings,
                       IoCounters& counters) {
  if (inlet != Inlet::kOrdinary && !can_steer()) return SocketGroup({settings.listen.address, 0});
  return SocketGroup(
      endpoint_of(settings.listen, Channel::kData),
      {settings.socket_buffer_bytes, settings.udp_gro, worker, settings.workers, Steering::kByLane,
       &counters[IoEvent::kStale], settings.pulse_socket >= 0, inlet, can_steer() ? kInlets : 1});
}

}  // namespace

UdpUnderlay::UdpUnderlay(const DataPlaneSettings& settings, unsigned worker, IoCounters& counters,
                         UnderlaySender::SizeListener on_smaller_size)
    : settings_(settings),
      counters_(counters),
      on_smaller_size_(on_smaller_size),
      inlets_{open_inlet(Inlet::kOrdinary, worker, settings, counters),
              open_inlet(Inlet::kExpedited, worker, settings, counters)},
      own_source_port_(source_port_for(worker, settings)),
      sender_(own_source_port_ ? *own_source_port_ : socket_, counters, on_smaller_size, settings.udp_gso,
              strand_ports_of_each(settings.workers), settings.strand_sources),
      data_port_sender_(socket_, counters, std::move(on_smaller_size), settings.udp_gso),
      pulse_socket_(worker == 0 ? settings.pulse_socket : -1),
      coalesces_by_lane_(settings.udp_gro && settings.workers > 1) {
  // Through a NAT all lanes must share the data port. Linux joins no datagrams whose hop limits differ.
  if (worker > 0) socket_.set_hop_limit(kUsualHopLimit + static_cast<int>(worker));
  if (settings.udp_gro) set_coalescing(true);
  if (socket_.receive_buffer_bytes() < kSocketBufferBytes) counters[IoEvent::kSmallSocketBuffer].add();
  if (!settings.tun && !settings.is_beside_igp) return;
  socket_.set_mark(kLinkMark);
  if (own_source_port_) own_source_port_->set_mark(kLinkMark);
}

UdpUnderlay::FurtherLane::FurtherLane(const UdpUnderlay& underlay)
    : port({underlay.settings_.listen.address, 0}, {underlay.settings_.socket_buffer_bytes}),
      sender(port, underlay.counters_, underlay.on_smaller_size_, underlay.settings_.udp_gso,
             strand_ports_of_each(kLanes), underlay.settings_.strand_sources) {
  port.set_mark(underlay.socket_.mark());
}

void UdpUnderlay::send(const Burst& burst) {
  if (burst.crosses_nat) return data_port_sender_.send(burst);
  (burst.lane_place == 0 ? sender_ : sender_of_further_lane(burst.lane_place)).send(burst);
}

// While the host gives no more sockets, the lanes share a port, and what Linux joins wrongly is repaired.
UnderlaySender& UdpUnderlay::sender_of_further_lane(unsigned place) try {
  if (!further_lanes_[place]) further_lanes_[place] = std::make_unique<FurtherLane>(*this);
  return further_lanes_[place]->sender;
} catch (const std::system_error&) {
  return sender_;
}

// The kernel would join two lanes' datagrams, and give both to the first one's worker.
void UdpUnderlay::expect_mixed_lanes(bool are_mixed) {
  if (!coalesces_by_lane_ || std::exchange(are_lanes_mixed_, are_mixed) == are_mixed) return;
  set_coalescing(!are_mixed);
}

// Linux joins datagrams before it steers them, and asks whichever of the port's sockets their hash picks.
void UdpUnderlay::set_coalescing(bool is_on) {
  for (SocketGroup& inlet : inlets_) inlet.set_coalescing(is_on);
  if (pulse_socket_ >= 0) plantain::set_coalescing(pulse_socket_, is_on);
}

Instant UdpUnderlay::end_round(const RoundEnd& round) {
  for (SocketGroup& inlet : inlets_) inlet.make_room_for(round.bytes_per_second);
  return kNever;
}

}  // namespace plantain
