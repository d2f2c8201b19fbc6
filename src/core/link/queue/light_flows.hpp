// Which packets belong to flows that have nothing else in a queue (rule L7). Those did not fill it, and
// dropping them slows nobody who did.
#pragma once

#include <vector>

#include "common/base/time.hpp"
#include "core/wire/ip_version.hpp"

namespace plantain {

class LightFlows {
 public:
  // Takes any bytes. The packet comes to a queue whose head has waited for `wait`.
  bool include(ByteView packet, Duration wait, Instant now);
  void forget() { last_seen_ = std::vector<Instant>(); }

 private:
  std::vector<Instant> last_seen_;  // By a hash of the flow.
};

}  // namespace plantain
