// Two routers' control sockets on loopback.
#pragma once

#include <gtest/gtest.h>
#include <poll.h>

#include "daemon/ports/link_sockets.hpp"
#include "daemon/ports/udp_control_underlay.hpp"

namespace plantain {

inline constexpr PortNumber kPort{1};
inline constexpr PortNumber kDeadPort{2};

// An address of its own, so that tests can run side by side.
inline Endpoint own_loopback(std::uint16_t port) {
  const auto process = static_cast<std::uint32_t>(::getpid());
  return {{IpFamily::kV4,
           {127, static_cast<std::uint8_t>(64 + (process >> 16)), static_cast<std::uint8_t>(process >> 8),
            static_cast<std::uint8_t>(process)}},
          port};
}

inline bool becomes_ready(LinkSockets& sockets, Channel channel, short events) {
  pollfd wanted{.fd = sockets.underlay().descriptor(channel, Origin::kNeighbor), .events = events};
  return ::poll(&wanted, 1, 10'000) == 1;
}

class LinkedSockets : public testing::Test {
 protected:
  static std::unique_ptr<ControlUnderlay> near_underlay() {
    return std::make_unique<UdpControlUnderlay>(own_loopback(6900));
  }
  static Instant in(Duration time) { return std::chrono::steady_clock::now() + time; }

  // Reads at the far end until `count` have come.
  std::vector<Bytes> arrivals(Channel channel, std::size_t count) {
    std::vector<Bytes> datagrams;
    while (datagrams.size() < count && becomes_ready(far, channel, POLLIN)) {
      far.read(channel,
               [&](ByteView bytes, const Endpoint&) { datagrams.emplace_back(bytes.begin(), bytes.end()); });
    }
    return datagrams;
  }

  const std::vector<PortSettings> near_ports{{kPort, own_loopback(6910)}, {kDeadPort, own_loopback(6920)}};
  LinkSockets far{std::make_unique<UdpControlUnderlay>(own_loopback(6910)), {{kPort, own_loopback(6900)}}};
};

}  // namespace plantain
