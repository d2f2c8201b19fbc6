// Sheds customers' packets before anything is spent on them (rule L9). Reading one only to refuse it costs
// nearly as much as forwarding it, so a worker that is short of CPU spends a fixed part of its work on that,
// and leaves the rest for the kernel to drop. With CPU to spare it reads all, and refuses only what is for
// the overloaded neighbour.
#pragma once

#include <cstdint>

#include "runtime/worker/backlog_watch.hpp"

namespace plantain {

class IntakeGate {
 public:
  // `packets` is how many the worker has handled so far, those refused at the ingress included.
  void begin_round(bool is_short_of_cpu, std::uint64_t packets);
  // One read of a customers' queue, of which links have refused so many packets.
  void note_read(std::uint64_t refused, Instant now);
  // Follows it, if the queue stamps its packets.
  void note_wait(Duration waited, bool has_more, Instant now);

  // For the rest of this round. The next begins with a read, or the gate could not learn of room.
  bool is_closed() const { return refused_ > allowed_; }
  // More comes than is read, so the customers' queue stays full, and must be short.
  bool is_rationing(Instant now) const { return now < rations_until_; }

 private:
  std::uint64_t packets_ = 0;
  std::uint64_t refused_ = 0;  // In this round.
  std::uint64_t allowed_ = 0;
  BacklogWatch backlog_;
  bool has_more_ = false;
  bool was_left_unread_ = false;  // At the end of the last round.
  Instant rations_until_{};
};

}  // namespace plantain
