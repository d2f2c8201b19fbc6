// Which packets belong to flows that have nothing else in a queue (rule L7). Those did not fill it, and
// dropping them slows nobody who did.
#pragma once

#include <vector>

#include "common/base/time.hpp"
#include "core/link/base/link_constants.hpp"
#include "core/wire/ip_version.hpp"

namespace plantain {

// Whether light flows leave heavy ones a fair part of what a queue sends. If not, they are the overload.
class LightShare {
 public:
  // For each packet of a light flow. `bytes_sent` is the queue's, since any time.
  bool fits(std::size_t packet_bytes, std::uint64_t bytes_sent);

 private:
  static constexpr double kMostCredit = 8 * kUsualDatagram;

  std::uint64_t bytes_sent_ = 0;
  double credit_ = kMostCredit;
};

class LightFlows {
 public:
  // Takes any bytes. The packet comes to a queue whose head has waited for `wait`.
  bool include(ByteView packet, Duration wait, Instant now);
  void forget() { last_seen_ = std::vector<Instant>(); }

 private:
  std::vector<Instant> last_seen_;  // By a hash of the flow.
};

}  // namespace plantain
