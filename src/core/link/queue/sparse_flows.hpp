// Which packets belong to flows that have nothing else in a queue (rule L7). Those did not fill it, and
// dropping them slows nobody who did.
#pragma once

#include <vector>

#include "common/base/time.hpp"
#include "core/wire/ip_version.hpp"

namespace plantain {

// Whether sparse flows leave heavy ones a fair part of what a queue sends. If not, they are the overload.
class SparseShare {
 public:
  // For each packet while the queue is guarded. `bytes_sent` is the queue's, since any time.
  bool fits(bool is_sparse, std::size_t packet_bytes, std::uint64_t bytes_sent);

 private:
  std::uint64_t bytes_sent_ = UINT64_MAX;
  double credit_ = 0;
};

class SparseFlows {
 public:
  // Takes any bytes. The packet comes to a queue whose head has waited for `wait`.
  bool include(ByteView packet, Duration wait, Instant now);
  void forget() { last_seen_ = std::vector<Instant>(); }

 private:
  std::vector<Instant> last_seen_;  // By a hash of the flow.
};

// Which packets belong to a few large flows among many small ones (rule I8). Such a flow may fit no member of
// a bundle, and its losses then slow the whole link.
class LargeFlows {
 public:
  // Takes any bytes, and counts them.
  bool include(ByteView packet, Instant now);
  void forget() { *this = {}; }

 private:
  std::vector<std::uint64_t> bytes_;  // Lately, by a hash of the flow.
  std::uint64_t large_from_ = UINT64_MAX;
  Instant review_at_{};
};

}  // namespace plantain
