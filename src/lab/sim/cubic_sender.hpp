// When a customer's host may send: CUBIC (RFC 9438), paced as Linux paces TCP, with losses found by time
// (RFC 8985). Each packet has a new number, as in QUIC, so nothing is sent twice and only the counts matter.
#pragma once

#include <cstdint>
#include <map>

#include "common/base/time.hpp"

namespace plantain::sim {

// What the receiver says of each packet that comes.
struct Answer {
  std::uint64_t number = 0;
  std::uint64_t earlier = 0;  // Bit n: packet number - 1 - n has come too. So a lost answer loses no packet.
  std::uint64_t marks = 0;    // How many have come with a congestion mark so far.
};

class CubicSender {
 public:
  explicit CubicSender(Instant start) : next_send_(start) {}

  // When advance() or send() next has something to do.
  Instant next_wake() const;
  void advance(Instant now);
  bool may_send(Instant now) const { return has_room() && now >= next_send_; }
  // Returns the packet's number.
  std::uint64_t send(Instant now);
  void hear(const Answer& answer, Instant now);

  double window() const { return window_; }

 private:
  bool has_room() const { return static_cast<double>(in_flight_.size()) + 1 <= window_; }
  Instant loss_time() const;
  Instant timeout() const;
  void acknowledge(std::uint64_t number, Instant now);
  void grow(Instant now);
  void back_off(std::uint64_t cause, Instant now);

  std::map<std::uint64_t, Instant> in_flight_;  // When each was sent, by number.
  std::uint64_t next_number_ = 0;
  std::uint64_t highest_answered_ = 0;
  std::uint64_t recovered_from_ = 0;  // Losses and marks of earlier packets have had their reaction.
  std::uint64_t marks_ = 0;
  Instant next_send_;
  Instant last_progress_{};
  unsigned timeouts_ = 0;
  Duration round_trip_{};

  // In packets.
  double window_ = 10;
  double slow_start_limit_ = 1e9;
  double window_at_loss_ = 0;
  double reno_window_ = 0;
  Instant loss_at_{};
};

}  // namespace plantain::sim
