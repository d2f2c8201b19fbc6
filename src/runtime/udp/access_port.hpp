// One worker's sockets on the UDP access port.
#pragma once

#include "common/base/pages.hpp"
#include "runtime/base/io_counters.hpp"
#include "runtime/base/settings.hpp"
#include "runtime/udp/socket_group.hpp"

namespace plantain {

class AccessPort {
 public:
  AccessPort(const AccessSettings& settings, const GroupOptions& options, IoCounters& counters);

  SocketGroup& socket() { return socket_; }
  const SocketGroup& socket() const { return socket_; }

  bool has_peer() const { return settings_.deliver_to.has_value(); }
  void deliver(ByteView packet);
  void flush();

 private:
  AccessSettings settings_;
  SocketGroup socket_;
  IoCounters& counters_;
  ScratchBuffer bundle_{kMaxUdpPayload};
  std::size_t bundle_bytes_ = 0;
  std::size_t bundle_packets_ = 0;
};

}  // namespace plantain
