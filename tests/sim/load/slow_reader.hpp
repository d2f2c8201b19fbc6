// A router that is short of CPU: it reads its links only so fast, and says that it is behind (rule L9).
#pragma once

#include <deque>

#include "core/forward/forwarder.hpp"
#include "lab/sim/socket.hpp"

namespace plantain::sim {

class SlowReader {
 public:
  // 0 is no limit.
  void set_rate(double mbps) { mbps_ = mbps; }

  // Takes what it cannot read at once out of `arrived`. Returns when it can read on.
  Instant read(std::vector<Datagram>& arrived, Forwarder& forwarder, Instant now) {
    constexpr Duration kBehind = 100ms;
    constexpr Duration kHopeless = 600ms;
    if (mbps_ == 0 && socket_.empty()) return kNever;
    for (Datagram& datagram : arrived) socket_.push_back({datagram.arrival, datagram.port, datagram.bytes});
    arrived.clear();
    for (; !socket_.empty() && busy_until_ <= now; socket_.pop_front()) {
      const Datagram& next = socket_.front();
      const Duration waited = now - next.arrival;
      if (waited > kBehind) forwarder.note_behind();
      if (waited > kHopeless) {
        forwarder.note_socket_drop();
        continue;
      }
      forwarder.receive(next.bytes, 0, waited);
      if (mbps_ > 0) busy_until_ = now + from_seconds(static_cast<double>(next.bytes.size()) * 8e-6 / mbps_);
    }
    return socket_.empty() ? kNever : busy_until_;
  }

 private:
  double mbps_ = 0;
  std::deque<Datagram> socket_;
  Instant busy_until_{};
};

}  // namespace plantain::sim
