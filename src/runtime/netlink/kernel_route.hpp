// The routes that Linux keeps for one prefix, and what its notices do to them.
#pragma once

#include <absl/container/inlined_vector.h>

#include "common/base/bytes.hpp"
#include "common/base/ip.hpp"
#include "common/base/time.hpp"

namespace plantain {

// An IPv6 route has one next hop, as in the kernel: what is listed as one with several is a route for each.
struct KernelRoute {
  struct NextHop {
    int interface = 0;
    IpAddress gateway;  // 0.0.0.0 for none.
    bool is_dead = false;
    bool is_revived : 1 = false;        // IPv4 only. Linux has missed that its interface has no carrier.
    bool has_ipv6_gateway : 1 = false;  // Though the route is IPv4.
    bool is_linkdown : 1 = false;       // IPv6 only. It tells something only while the interface is dormant.

    bool operator==(const NextHop&) const = default;
  };
  using NextHops = absl::InlinedVector<NextHop, 1>;

  std::uint64_t identity = 0;  // A hash of what tells it from others of its prefix and metric.
  Instant expires = kNever;
  // Of a route that selects by source, a hash of source and metric: what shares both is what it replaces.
  std::uint32_t metric = 0;
  std::uint32_t object = 0;            // The id of a next hop object, which then stands for `next_hops`.
  std::uint32_t preferred_source = 0;  // IPv4 only, in network order.
  std::uint8_t source_half = 0;        // 1 or 2 if it selects the sources in ::/1 or 8000::/1.
  std::int8_t preference = 0;          // IPv6 only: -1, 0 or 1 for low, medium or high.
  bool is_unicast : 1 = false;
  bool is_throw : 1 = false;
  bool is_written_by_router : 1 = false;
  bool shares_load = false;  // IPv6 only: with its siblings, which are the others of its metric that do.
  NextHops next_hops;

  bool is_same_as(const KernelRoute& other) const {
    return metric == other.metric && identity == other.identity;
  }
  bool is_sibling_of(const KernelRoute& other) const {
    return metric == other.metric && shares_load && other.shares_load;
  }
  bool operator==(const KernelRoute&) const = default;
};

// In the order in which the kernel tries them.
using KernelRoutes = absl::InlinedVector<KernelRoute, 1>;

// A notice, or an entry of a dump.
struct RouteMessage {
  enum class Change : std::uint8_t { kPrepended, kAppended, kReplaced, kRemoved };

  Change change = Change::kAppended;
  std::uint32_t table = 0;
  IpPrefix prefix;
  bool is_by_source = false;  // IPv6 only. Linux keeps those apart from the prefix's other routes.
  // Empty for what no customer's packet takes as a rule: a route that selects by type of service, or one to
  // local or group addresses.
  KernelRoutes routes;
};

// Does no harm if `routes` already shows the change.
void apply_notice(const RouteMessage& notice, KernelRoutes& routes);
// Whether the notice may mean either of two things, of which apply_notice() takes the likelier.
bool is_ambiguous(const RouteMessage& notice, const KernelRoutes& routes);
// For a dump's entries, in the order in which they come.
void apply_entry(const RouteMessage& entry, KernelRoutes& routes);
// Adds what is `known` of a prefix but cannot be seen in a dump.
void complete_dumped(KernelRoutes& dumped, const KernelRoutes& known);

}  // namespace plantain
