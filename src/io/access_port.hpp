// One worker's sockets on the UDP access port.
#pragma once

#include "base/pages.hpp"
#include "io/io_counters.hpp"
#include "io/settings.hpp"
#include "io/socket_group.hpp"

namespace plantain {

class AccessPort {
 public:
  AccessPort(const AccessSettings& settings, const GroupOptions& options, IoCounters& counters);

  SocketGroup& socket() { return socket_; }
  const SocketGroup& socket() const { return socket_; }

  void deliver(ByteView packet);
  void flush();
  // With nothing waiting.
  void release_scratch() {
    socket_.release_scratch();
    bundle_.release();
  }

 private:
  AccessSettings settings_;
  SocketGroup socket_;
  IoCounters& counters_;
  ScratchBuffer bundle_{kMaxUdpPayload};
  std::size_t bundle_bytes_ = 0;
  std::size_t bundle_packets_ = 0;
};

}  // namespace plantain
