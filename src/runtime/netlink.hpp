// The kernel's interfaces and routes, over rtnetlink. Everything here throws std::runtime_error.
#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <variant>
#include <vector>

#include "common/base/ip.hpp"

struct nl_sock;

namespace plantain {

struct KernelInterface {
  int index = 0;
  std::string name;
  bool is_up = false;
  bool has_carrier = false;
  // The kernel reports a change of carrier at once only for one that rests on another, such as a VLAN.
  // For the rest it may take a second.
  bool is_reported_promptly = false;
  bool is_tun = false;  // And not TAP.
  bool is_multi_queue = false;
};

struct KernelRoute {
  struct NextHop {
    int interface = 0;  // 0 if the route has none, or names only a next hop object.
    IpAddress gateway;

    auto operator<=>(const NextHop&) const = default;
  };

  std::uint32_t table = 0;
  IpPrefix prefix;
  std::uint32_t metric = 0;
  bool is_unicast = false;
  std::vector<NextHop> next_hops;  // But for those that the kernel holds dead.
};

std::vector<KernelInterface> kernel_interfaces();
std::optional<KernelInterface> kernel_interface(const std::string& name);
// Routes that select by source or type of service are left out, here and in notices. `interface` may be 0 for
// any.
void for_each_kernel_route(std::uint32_t table, int interface,
                           const std::function<void(const KernelRoute&)>& visit);

struct RouteNotice {
  enum class Change : std::uint8_t { kAdded, kReplaced, kRemoved };
  Change change;
  KernelRoute route;
};
struct InterfaceNotice {
  KernelInterface interface;  // Down, if it has gone.
};
// Notices were lost, or an address or a next hop object changed, which alters routes without notice.
struct DoubtNotice {};
using KernelNotice = std::variant<RouteNotice, InterfaceNotice, DoubtNotice>;

class KernelNotices {
 public:
  enum class Topics : std::uint8_t { kInterfaces, kInterfacesAndRoutes };

  explicit KernelNotices(Topics topics);

  // Readable while notices wait.
  int descriptor() const;
  // Passes on those that wait, in order, up to a few thousand.
  void read(const std::function<void(const KernelNotice&)>& visit);
  void discard();

 private:
  std::shared_ptr<nl_sock> socket_;
};

}  // namespace plantain
