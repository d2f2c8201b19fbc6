// Hands bursts of datagrams to the kernel: in one segmented send where that works, and one at a time
// where it does not.
#pragma once

#include <array>
#include <functional>
#include <map>
#include <memory>

#include "runtime/base/io_counters.hpp"
#include "runtime/udp/socket_group.hpp"
#include "runtime/udp/strand_sources.hpp"
#include "runtime/udp/underlay.hpp"

namespace plantain {

class UnderlaySender {
 public:
  // Told when the route to a port's neighbour turns out to take only datagrams of this size.
  using SizeListener = std::function<void(PortNumber, std::size_t)>;

  UnderlaySender(SocketGroup& socket, IoCounters& counters, SizeListener on_smaller_size,
                 bool may_segment = true, std::size_t strand_ports = kStrands,
                 std::shared_ptr<const StrandSources> sources = nullptr)
      : socket_(socket),
        counters_(counters),
        on_smaller_size_(std::move(on_smaller_size)),
        may_segment_(may_segment),
        sources_(std::move(sources)),
        strand_sockets_(strand_ports) {}

  void send(const Burst& burst);

 private:
  int send_part(const Burst& burst, ByteView bytes, std::size_t segment_size, ByteView tail = {});
  int send_run(const Burst& burst, ByteView bytes);
  UdpSocket* socket_of(Strand strand);
  void handle_refusal(const Burst& burst);
  void send_singly(const Burst& burst);

  SocketGroup& socket_;
  IoCounters& counters_;
  SizeListener on_smaller_size_;
  bool may_segment_;
  std::shared_ptr<const StrandSources> sources_;
  std::vector<std::unique_ptr<UdpSocket>> strand_sockets_;  // Each from when it is first needed.
  std::array<std::unique_ptr<SocketGroup>, kPortSlots> own_sockets_;
  std::array<std::uint8_t, kPortSlots> bursts_to_send_singly_{};
  struct LastDatagram {
    unsigned lane = 0;
    std::size_t size = 0;
  };
  // By port, strand's socket and DSCP, within which the underlay keeps order.
  std::map<std::tuple<PortNumber, const UdpSocket*, std::uint8_t>, LastDatagram> last_sent_;
};

}  // namespace plantain
