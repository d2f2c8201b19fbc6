// A worker that gets a core only now and then, with a socket that can overflow and a real worker's rules.
#pragma once

#include <deque>
#include <utility>

#include "core/forward/forwarder.hpp"
#include "lab/sim/socket.hpp"
#include "runtime/udp/socket_group.hpp"
#include "runtime/worker/input_queue.hpp"

namespace plantain::sim {

class BurstyReader {
 public:
  BurstyReader(double mbps, Duration between_turns, std::size_t socket_bytes)
      : bytes_per_turn_(mbps * 1e6 / 8 * (between_turns / 1.0s)),
        between_turns_(between_turns),
        room_(socket_bytes) {}

  // Takes everything out of `arrived`. Returns when it can read on.
  Instant read(std::vector<Datagram>& arrived, Forwarder& forwarder, Instant now) {
    for (Datagram& datagram : arrived) {
      has_overflowed_ |= datagram.bytes.size() > room_;
      if (datagram.bytes.size() > room_) continue;
      room_ -= datagram.bytes.size();
      socket_.push_back({datagram.arrival, datagram.port, datagram.bytes});
    }
    arrived.clear();
    if (now < next_turn_) return next_turn_;
    for (double read = 0; !socket_.empty() && read < bytes_per_turn_; socket_.pop_front()) {
      const Datagram& next = socket_.front();
      room_ += next.bytes.size();
      read += static_cast<double>(next.bytes.size());
      take(next, forwarder, now);
    }
    if (std::exchange(has_overflowed_, false)) {
      forwarder.note_socket_drop();
      forwarder.note_overflow();
      queue_.note_overflow();
    }
    return next_turn_ = now + between_turns_;
  }

 private:
  void take(const Datagram& datagram, Forwarder& forwarder, Instant now) {
    const Duration waited = now - datagram.arrival;
    queue_.note_read(waited, socket_.size() > 1, now);
    if (waited > kLateWait) forwarder.note_overflow();
    if (queue_.is_behind()) forwarder.note_behind();
    forwarder.set_standing_wait(queue_.standing_wait());
    if (queue_.is_hopeless(waited)) return forwarder.note_socket_drop();
    forwarder.receive(datagram.bytes, 0, waited);
  }

  double bytes_per_turn_;
  Duration between_turns_;
  std::size_t room_;
  std::deque<Datagram> socket_;
  InputQueue queue_;
  bool has_overflowed_ = false;
  Instant next_turn_{};
};

}  // namespace plantain::sim
