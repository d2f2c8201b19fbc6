// All that forwarding reads. The control plane publishes a new one for each change and never alters it.
#pragma once

#include <memory>
#include <vector>

#include "common/base/ids.hpp"
#include "core/forward/failed_links.hpp"
#include "core/link/link_terms.hpp"

namespace plantain {

class EdgePolicy;
class PathTable;
class PrefixTable;

struct DefaultRoute {
  PortNumber port{};  // kNone: unreachable.
  // The default route before this one. A packet that was routed on the older view, and that `port`
  // would turn back into its trail, finishes on it.
  PortNumber previous_port{};
  bool has_just_moved = false;  // So such packets may be about.
  RouterId via{};               // The router before the last on the route, unless that is this one.
  float distance = 0;           // Only for choosing among the owners of one prefix.
};

using RouteTable = std::vector<DefaultRoute>;  // By router id, up to the highest known.

struct ForwardingTable {
  RouterId self{};
  Mode mode = Mode::kLegacy;
  std::shared_ptr<const PortTable> ports;
  std::shared_ptr<const RouteTable> routes;
  std::shared_ptr<const PrefixTable> prefixes;
  std::shared_ptr<const PathTable> paths;  // Null in a legacy router.
  std::shared_ptr<const FailedLinks> failed_links;
  std::shared_ptr<const EdgePolicy> edge;  // Null where there is no host to tell, or to hand a packet back.
};

}  // namespace plantain
