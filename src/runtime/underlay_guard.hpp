// Keeps the network's own links from running over the network. A host that loses its route to a neighbour
// may fall back on the one into a TUN device. The dead link would then come up over itself, and each of its
// datagrams would be wrapped in another without end.
#pragma once

#include <vector>

#include "common/base/bytes.hpp"
#include "common/base/ip.hpp"
#include "common/base/time.hpp"
#include "core/forward/forwarding_table.hpp"
#include "core/wire/hello.hpp"
#include "runtime/io_counters.hpp"
#include "runtime/mailbox.hpp"

namespace plantain {

class UnderlayGuard {
 public:
  explicit UnderlayGuard(IoCounters& counters) : counters_(counters) {}

  // Where this router and its neighbours listen, and the network's keys. Any thread may call it.
  void set_routers(const std::vector<Endpoint>& routers, const std::vector<SharedKey>& keys = {});
  // They say which routers are in the network.
  void set_routes(std::shared_ptr<const RouteTable> routes) { routes_ = std::move(routes); }
  // True, and counted, for UDP from or to one of them, and for any link's hello. For what enters by the
  // device and what would leave by it.
  bool refuses(ByteView ip_packet);

 private:
  struct Known {
    std::vector<Endpoint> ports;  // Each UDP port of each router, in order of port.
    std::vector<SharedKey> keys;
  };

  bool is_guarded(const Endpoint& endpoint) const;
  bool is_our_hello(ByteView datagram) const;

  IoCounters& counters_;
  LatestBox<Known> news_;
  Known known_;
  std::shared_ptr<const RouteTable> routes_;
  Instant next_warning_{};
};

}  // namespace plantain
