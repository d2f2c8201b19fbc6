// A customer's flow from end 0 that responds to loss and marks: slow start, one more packet in each round
// trip, and back to 70% at most once in each. It sends nothing again.
#pragma once

#include "link/two_ends.hpp"

namespace plantain {

class TcpFlow {
 public:
  // `way_back` is how long an acknowledgement takes.
  TcpFlow(unsigned worker, Duration way_back, bool is_ecn_capable, std::uint8_t tos = 0)
      : worker_(worker), way_back_(way_back), tos_(tos | (is_ecn_capable ? kEct0 : 0)) {}

  void advance(TwoEnds& pair) {
    std::erase_if(in_flight_, [&](std::size_t number) { return settle(pair.packets[number], pair.now); });
    while (static_cast<double>(in_flight_.size()) < window_) {
      in_flight_.push_back(pair.packets.size());
      pair.send_by(worker_, 1400, tos_);
    }
  }

 private:
  static constexpr std::uint8_t kEct0 = 2;
  static constexpr Duration kTimeout = 1500ms;

  // Whether the sender knows the packet's fate by now.
  bool settle(const TwoEnds::Packet& packet, Instant now) {
    const bool has_arrived = packet.arrivals > 0;
    const Duration unknown = has_arrived          ? packet.delay + way_back_
                             : packet.was_refused ? 2 * way_back_
                                                  : kTimeout;
    if (now < packet.sent + unknown) return false;
    if (has_arrived && !packet.was_marked) {
      window_ += window_ < threshold_ ? 1 : 1 / window_;
    } else if (packet.sent > last_cut_) {
      threshold_ = window_ = std::max(2.0, 0.7 * window_);
      last_cut_ = now;
    }
    return true;
  }

  unsigned worker_;
  Duration way_back_;
  std::uint8_t tos_;
  double window_ = 4;
  double threshold_ = std::numeric_limits<double>::infinity();
  Instant last_cut_{};
  std::vector<std::size_t> in_flight_;
};

}  // namespace plantain
