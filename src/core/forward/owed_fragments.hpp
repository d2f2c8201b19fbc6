// What a queue has promised by taking the first pieces of datagrams (rule P5). When many senders interleave,
// all their first pieces find it short, and the rest would overfill it. A datagram counts only while its
// latest piece still waits: pieces that come no faster than they leave add nothing to the queue, and nor does
// a rest that never comes.
#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>

#include "common/base/time.hpp"

namespace plantain {

class OwedFragments {
 public:
  // It replaces what was noted of that datagram.
  void note(std::uint64_t datagram, std::size_t bytes, Instant piece_leaves);
  std::size_t bytes(Instant now);

 private:
  struct Debt {
    std::size_t bytes;
    Instant until;
  };

  void forget(std::uint64_t datagram);

  absl::btree_map<std::uint64_t, Debt> by_datagram_;
  absl::btree_set<std::pair<Instant, std::uint64_t>> by_time_;
  std::size_t bytes_ = 0;
};

}  // namespace plantain
