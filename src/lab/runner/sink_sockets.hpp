// Where some routers deliver. Each has a socket of its own, which names the deliverer and gives stock buffer
// limits enough room.
#pragma once

#include <sys/epoll.h>

#include <span>
#include <vector>

#include "core/forward/ip_packet.hpp"
#include "lab/runner/interruption.hpp"
#include "lab/runner/placement.hpp"
#include "runtime/udp/udp_socket.hpp"

namespace plantain {

class SinkSockets {
 public:
  SinkSockets(const Placement& placement, std::span<const RouterIndex> routers);

  // Calls take(packet, router, time read) for all that waits, and returns whether anything did.
  // It never waits on a socket, so that routers do not pay for waking it.
  template <typename Take>
  bool drain(Take take) {
    const int count = epoll_wait(poller_.get(), ready_.data(), static_cast<int>(ready_.size()), 0);
    for (int i = 0; i < count; ++i) drain(sinks_[ready_[i].data.u64], take);
    return count > 0;
  }

  std::uint64_t overflows() const;
  int buffer_bytes() const { return sinks_.front().socket.receive_buffer_bytes(); }

 private:
  struct Sink {
    RouterIndex router;
    UdpSocket socket;
  };

  template <typename Take>
  void drain(Sink& sink, Take& take) {
    std::span<const ReceivedMessage> messages;
    do {
      messages = sink.socket.receive(batch_);
      const Instant time = now();
      for (const ReceivedMessage& message : messages)
        for_each_ip_packet(message.bytes, [&](ByteView packet) { take(packet, sink.router, time); });
    } while (messages.size() == batch_.capacity());
  }

  FileDescriptor poller_;
  std::vector<Sink> sinks_;
  std::vector<epoll_event> ready_;
  ReceiveBatch batch_;
};

}  // namespace plantain
