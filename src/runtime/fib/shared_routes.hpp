// Copies the host's own next hops of the main table's routes that share their flows with a border's device.
// What has left the device must not enter it again, and a rule can only take or pass over a route whole.
//
// It keeps nothing of other routes. Capture leads packets to the copies, which stay when the router ends.
#pragma once

#include <map>

#include "common/base/time.hpp"
#include "runtime/netlink/netlink_request.hpp"

namespace plantain {

// All here throws std::runtime_error.
class SharedRoutes {
 public:
  SharedRoutes(std::uint32_t table, int device);

  // A millisecond or so of work. Returns when there is more.
  Instant step();
  // Readable when a step is due sooner.
  int descriptor() const { return nl_socket_get_fd(notices_.get()); }

 private:
  // A route's attributes.
  struct Copy {
    Bytes next_hops;
    Bytes metrics;

    bool operator==(const Copy&) const = default;
  };
  struct Reading {
    IpFamily family{};
    std::shared_ptr<nl_sock> socket;
    std::optional<IpPrefix> last;
    std::map<IpPrefix, Copy> found;
    Duration effort{};
  };
  struct Family {
    std::map<IpPrefix, Copy> copies;
    bool is_outdated = false;
    Instant rests_until{};
  };

  std::optional<Copy> copy_of(const nlmsghdr& route) const;
  void take_notices();
  void read_batch(Reading reading);
  void write(IpFamily family, std::map<IpPrefix, Copy> wanted);
  Family& of(IpFamily family) { return families_[family == IpFamily::kV6]; }

  const std::uint32_t table_;
  const int device_;
  const std::shared_ptr<nl_sock> notices_ = netlink::open_socket();
  Bytes buffer_ = Bytes(netlink::kLongestDatagram);
  std::array<Family, 2> families_;
  std::optional<Reading> reading_;
};

}  // namespace plantain
