// The kernel's interfaces and routes, over rtnetlink. Everything here throws std::runtime_error.
#pragma once

#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <set>
#include <string>
#include <variant>
#include <vector>

#include "common/base/bytes.hpp"
#include "runtime/netlink/kernel_route.hpp"

struct nl_sock;

namespace plantain {

struct KernelInterface {
  int index = 0;
  std::string name;
  bool is_up = false;
  bool has_carrier = false;
  bool is_dormant = false;  // It has a carrier and sends, but is not reported as running.
  bool has_ipv6 = false;    // Not with disable_ipv6, nor with an MTU under 1,280.
  // The kernel reports a change of carrier at once only for one that rests on another, such as a VLAN.
  // For the rest it may take a second.
  bool is_reported_promptly = false;
  // Carriers pass up to this one from the one that it rests on, and from this one to its bridge or bond.
  int lower = 0;
  int master = 0;
  std::uint32_t group = 0;
  bool is_tun = false;  // Or TAP.
  bool is_tap = false;
  bool uses_arp = false;
  Bytes hardware_address;
  bool is_multi_queue = false;
  bool has_open_queues = false;  // Known only if it is multi-queue.
  std::uint64_t dropped_sends = 0;
  std::optional<Destination> tunnel;  // Where a VXLAN sends what it carries.

  bool is_running() const { return has_carrier && !is_dormant; }
};

struct NextHopObject {
  int interface = 0;
  bool is_black_hole = false;
  bool is_ipv6 = false;
  std::vector<std::uint32_t> members;  // Of a group.

  bool operator==(const NextHopObject&) const = default;
};

struct NextHopObjects {
  std::map<std::uint32_t, NextHopObject> by_id;
  bool is_whole = false;
};

// The interfaces on which the host passes over a route that has no carrier (ignore_routes_with_linkdown).
struct LinkdownSettings {
  static constexpr int kAll = -1;

  std::set<std::pair<IpFamily, int>> passing_over;
  bool is_whole = false;

  // IPv6 copies the setting for all to each.
  bool passes_over(IpFamily family, int interface) const {
    return passing_over.contains({family, interface}) ||
           (family == IpFamily::kV4 && passing_over.contains({family, kAll}));
  }
};

// While interfaces come and go it may miss others, and to begin again might never end.
std::vector<KernelInterface> kernel_interfaces();
std::optional<KernelInterface> kernel_interface(const std::string& name);
std::optional<KernelInterface> kernel_interface(int index);
std::vector<IpAddress> kernel_addresses(int interface);
// The interface by which the host would send a link's datagram there, or 0.
int kernel_way_to(const Destination& destination);
// Whether a rule of the operator's routes by firewall marks, of which kernel_way_to() knows nothing.
bool kernel_routes_by_marks();
NextHopObjects kernel_next_hop_objects();
LinkdownSettings kernel_linkdown_settings();
// In any table, and other than those that the kernel makes for every interface, or a router installs. An
// address brings one, and so does [capture].
bool has_kernel_route_by(int interface);
// A notice can go out before the routes that it dooms have gone. This waits for the lock that covers both.
void await_kernel_changes();

class RouteDump {
 public:
  static constexpr std::size_t kLongestBatch = 32'000;

  struct Batch {
    std::vector<RouteMessage> entries;
    bool is_full = false;
    bool is_last = false;
  };

  // A table, protocol, type or interface of 0 stands for all.
  RouteDump(std::uint32_t table, IpFamily family, std::size_t batch_bytes, std::uint8_t protocol = 0,
            std::uint8_t type = 0, int interface = 0);
  Batch next();

 private:
  std::size_t receive();

  IpFamily family_;
  std::shared_ptr<nl_sock> socket_;
  Bytes buffer_;
};

struct InterfaceNotice {
  KernelInterface interface;  // Down, if it has gone.
  bool is_gone = false;
};
struct AddressNotice {
  IpAddress address;  // Of IPv6, only the family is told.
  int interface = 0;
  bool is_removed = false;
  bool is_secondary = false;  // IPv4 only. Such a one is never its interface's last.
};
// IPv6 has begun or ended on an interface. Either way, the routes that it had have gone.
struct Ipv6Notice {
  int interface = 0;
};
struct ObjectNotice {
  std::uint32_t id = 0;
  bool is_removed = false;
};
// An interface's IP settings have changed.
struct SettingsNotice {};
// Those that wait behind this one may be older than those that were lost.
struct LostNotices {};
using KernelNotice = std::variant<RouteMessage, InterfaceNotice, AddressNotice, Ipv6Notice, ObjectNotice,
                                  SettingsNotice, LostNotices>;

class KernelNotices {
 public:
  enum class Topics : std::uint8_t { kInterfaces, kInterfacesAndIpv4Addresses, kInterfacesAndRoutes };

  explicit KernelNotices(Topics topics);

  // Readable while notices wait.
  int descriptor() const;
  // Passes on those that wait, in order, up to a few thousand. True if none is left.
  bool read(const std::function<void(const KernelNotice&)>& visit);
  void discard();

 private:
  std::shared_ptr<nl_sock> socket_;
};

}  // namespace plantain
