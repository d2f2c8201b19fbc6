// All that forwarding reads. The control plane publishes a new one for each change and never alters it.
#pragma once

#include <memory>
#include <vector>

#include "common/base/ids.hpp"
#include "core/forward/failed_links.hpp"
#include "core/forward/packet_limits.hpp"
#include "core/link/base/link_terms.hpp"
#include "core/routing/edge_costs.hpp"

namespace plantain {

class BundleTable;
class EdgePolicy;
class FlowSampler;
class PathTable;
class PrefixTable;
struct RecentCosts;

struct DefaultRoute {
  PortNumber port{};  // kNone: unreachable.
  // The route's last link. Each route names the one before, so the table spells out whole routes.
  PortNumber via_port{};
  RouterId via{};  // kNone: this router.
  Cost distance = 0;

  bool operator==(const DefaultRoute&) const = default;
};

// By router id, up to the highest known.
struct RouteTable : PagedArray<DefaultRoute, 64> {
  using PagedArray::PagedArray;
  RouteTable(std::initializer_list<DefaultRoute> routes) : PagedArray(std::span(routes)) {}

  using PagedArray::operator[];
  DefaultRoute& operator[](std::size_t router) { return edit(router); }
};

inline bool reaches(const RouteTable& routes, RouterId router) {
  return raw(router) < routes.size() && routes[raw(router)].port != PortNumber::kNone;
}

struct ForwardingTable {
  RouterId self{};
  Mode mode = Mode::kLegacy;
  std::shared_ptr<const PortTable> ports;
  std::shared_ptr<const RouteTable> routes;
  std::shared_ptr<const PrefixTable> prefixes;
  std::shared_ptr<const PathTable> paths;  // Null in a legacy router.
  std::shared_ptr<const FailedLinks> failed_links;
  std::shared_ptr<const EdgePolicy> edge;  // Null where there is no host to tell, or to hand a packet back.
  // Without the failures that may yet prove false alarms (rule O6). Null while there is none.
  std::shared_ptr<const RouteTable> steady_routes;
  std::shared_ptr<const RecentCosts> recent_costs;  // Null before any link is known.
  bool fast_reroute = false;
  // The failed links that packets may wait for (rule M7). Null while there is none.
  std::shared_ptr<const FailedLinks> doubted_links;
  bool doubts_bind_pairs = true;  // Otherwise only packets for a shared prefix wait for them (rule T5).
  // The routes, but at the distances that they have if the young failures are false alarms. Null if the same.
  std::shared_ptr<const RouteTable> hopeful_routes;
  std::shared_ptr<FlowSampler> flow_sampler;          // For the workers to fill. Null in a legacy router.
  std::shared_ptr<const PacketLimits> packet_limits;  // Null unless this router takes jumbos.
  std::shared_ptr<const BundleTable> bundles;         // Null if this router has no parallel links.

  std::size_t largest_packet_to(RouterId egress) const {
    if (!packet_limits) return kCustomerMtu;
    return egress == self ? packet_limits->own : packet_limits->to(egress);
  }

  // By which the nearest owner of a prefix is chosen (rule T5).
  const RouteTable& routes_to_owners() const { return hopeful_routes ? *hopeful_routes : *routes; }
};

}  // namespace plantain
