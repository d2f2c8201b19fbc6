// Keeps the network's own links from running over the network. A host that loses its route to a neighbour
// may fall back on the one into a TUN device. The dead link would then come up over itself, and each of its
// datagrams would be wrapped in another without end.
#pragma once

#include <vector>

#include "common/base/bytes.hpp"
#include "common/base/ip.hpp"
#include "common/base/time.hpp"
#include "runtime/io_counters.hpp"
#include "runtime/mailbox.hpp"

namespace plantain {

class UnderlayGuard {
 public:
  explicit UnderlayGuard(IoCounters& counters) : counters_(counters) {}

  // Where this router and its neighbours listen. Any thread may call it.
  void set_routers(const std::vector<Endpoint>& routers);
  // True, and counted, for UDP from or to one of them. For what enters by the device and what would leave by
  // it.
  bool refuses(ByteView ip_packet);

 private:
  bool is_guarded(const Endpoint& endpoint) const;

  IoCounters& counters_;
  LatestBox<std::vector<Endpoint>> news_;
  std::vector<Endpoint> guarded_;  // Each UDP port of each router, in order of port.
  Instant next_warning_{};
};

}  // namespace plantain
