// Keeps the network's own links from running over the network. A host that loses its route to a neighbour
// may fall back on the one into a TUN device. The dead link would then come up over itself, and each of its
// datagrams would be wrapped in another without end.
#pragma once

#include <array>
#include <atomic>
#include <vector>

#include "common/base/bytes.hpp"
#include "common/base/ip.hpp"
#include "common/base/time.hpp"
#include "core/forward/forwarding_table.hpp"
#include "core/wire/hello.hpp"
#include "runtime/base/io_counters.hpp"
#include "runtime/base/mailbox.hpp"

namespace plantain {

class UnderlayGuard {
 public:
  explicit UnderlayGuard(IoCounters& counters) : counters_(counters) {}

  // Where this router and its neighbours listen, and the network's keys. Any thread may call it.
  void set_routers(const std::vector<Endpoint>& routers, const std::vector<SharedKey>& keys = {});
  // The router's database has a new digest. One other thread may call it.
  void note_digest(std::uint64_t digest) { digests_[digests_noted_++ % digests_.size()] = digest; }
  // It says which routers are in the network, and which sessions this one has.
  void install(std::shared_ptr<const ForwardingTable> table) { table_ = std::move(table); }
  // True, and counted, for UDP from or to one of those routers, and for a datagram of any of the network's
  // links, in tunnels too. For what enters by the device and what would leave by it.
  bool refuses(ByteView ip_packet);

 private:
  struct Known {
    std::vector<Endpoint> ports;  // Each UDP port of each router, in order of port.
    std::vector<SharedKey> keys;
  };

  // One direction of a link.
  struct Session {
    IpAddress receiver;
    std::uint32_t number = 0;

    bool operator==(const Session&) const = default;
  };

  bool is_guarded(const Endpoint& endpoint) const;
  bool is_of_our_link(ByteView datagram, const IpAddress& receiver);
  bool is_our_hello(const Hello& hello, ByteView datagram, KeyId key_id) const;
  bool is_own_session(const DatagramHeader& header) const;
  bool is_our_digest(std::uint64_t digest) const;
  void remember(const Session& session);
  void note_refusal(const Endpoint& from, const Endpoint& to, bool is_tunnelled);

  IoCounters& counters_;
  LatestBox<Known> news_;
  Known known_;
  std::shared_ptr<const ForwardingTable> table_ = std::make_shared<ForwardingTable>();
  std::array<std::atomic<std::uint64_t>, 128> digests_{};  // The latest, since other routers may lag.
  std::size_t digests_noted_ = 0;
  std::vector<Session> sessions_of_others_;  // Those that were seen with one of them, oldest first.
  Instant next_warning_{};
};

}  // namespace plantain
