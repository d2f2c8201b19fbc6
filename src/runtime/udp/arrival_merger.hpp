// Reads several sockets as one queue, in the order of the kernel's arrival stamps.
#pragma once

#include <bitset>
#include <deque>

#include "runtime/base/socket_count.hpp"
#include "runtime/udp/udp_socket.hpp"

namespace plantain {

class ArrivalMerger {
 public:
  // The sockets must stamp arrivals, and outlive this.
  explicit ArrivalMerger(std::span<UdpSocket> sockets);

  // Polls as readable when any of the sockets does.
  int descriptor() const { return poller_.get(); }
  Received receive();

 private:
  struct Queue {
    explicit Queue(UdpSocket& source);

    UdpSocket& socket;
    ReceiveBatch batch;
    std::span<const ReceivedMessage> held;  // Read, and not yet passed on.
  };

  void find_readable();
  Queue* next_in_order();

  FileDescriptor poller_;
  std::deque<Queue> queues_;
  std::bitset<kMostSockets> readable_;
  std::vector<ReceivedMessage> merged_;
};

}  // namespace plantain
