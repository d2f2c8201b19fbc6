#include "tools/provision/port_wiring.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <utility>

#include "common/input/input_error.hpp"
#include "daemon/config/network_check.hpp"

namespace plantain {
namespace {

// Null if a router that listens on `own` can send to `other`.
const char* why_unreachable(const IpAddress& own, const IpAddress& other) {
  if (is_wildcard(other))
    return "the neighbour's `listen` must be one address, or the link needs `addresses`, so that others know "
           "where to send";
  const bool one_is_local = !is_wildcard(own) && is_loopback(own) != is_loopback(other);
  if (one_is_local)
    return "only one is on loopback, as a router is by default; give both a `listen` that the other can "
           "reach";
  return own.family == other.family ? nullptr : "both ends of a link must be IPv4, or both IPv6";
}

class PortWiring {
 public:
  PortWiring(const Topology& topology, const NumberedTopology& numbered, const Inventory& inventory,
             const std::vector<RouterConfig*>& configs)
      : topology_(topology), numbered_(numbered), inventory_(inventory), configs_(configs) {}

  // Leaves the ports in the order of the router's links.
  void make_ports(RouterIndex router) const {
    RouterConfig& config = *configs_[router];
    std::map<PortNumber, PortSettings> earlier;
    for (const PortSettings& port : std::exchange(config.router.ports, {})) earlier[port.number] = port;
    const auto interfaces = std::exchange(config.interfaces, {});

    for (const LinkIndex index : topology_.links_of(router)) {
      const TopologyLink& link = topology_.links()[index];
      const Link& ends = numbered_.links[index];
      const PortNumber number = (router == link.a ? ends.a : ends.b).port;
      PortSettings& port = config.router.ports.emplace_back(earlier[number]);
      port.number = number;
      port.neighbor_id = (router == link.a ? ends.b : ends.a).router;
      port.neighbor_port = (router == link.a ? ends.b : ends.a).port;
      port.cost = link.cost_from(router);
      port.capacity_mbps = link.capacity_mbps.value_or(port.capacity_mbps);
      // A map that has none at all leaves them to the files.
      if (has_tags_) port.tags = link.tags;
      if (!topology_.risk_groups().empty()) port.risk_groups = link.risk_groups;
      if (interfaces.contains(number)) config.interfaces[number] = interfaces.at(number);
      const InventoryLinkEnd given = given_end(index, router);
      if (given.interface) config.interfaces[number] = *given.interface;
      if (given.address) port.outlet.address = given.address;
    }
  }

  // The address that the router had for all its links stays on those that were given none of their own.
  void listen_on_link_addresses(RouterIndex router) const {
    RouterConfig& config = *configs_[router];
    const auto addressed =
        std::find_if(config.router.ports.begin(), config.router.ports.end(),
                     [](const PortSettings& port) { return port.outlet.address.has_value(); });
    if (addressed == config.router.ports.end()) return;
    const IpAddress everywhere = addressed->outlet.address.value().masked(0);
    const IpAddress shared = std::exchange(config.listen.address, everywhere);
    for (const LinkIndex link : topology_.links_of(router)) {
      std::optional<IpAddress>& address = port_of(link, router).outlet.address;
      if (!given_end(link, router).address && !is_wildcard(shared)) {
        if (is_loopback(shared))
          fail(link, router, "has no `addresses` in the inventory, though other links there do");
        address = shared;
      }
      if (address && address->family != everywhere.family)
        fail(link, router, "differs from others there; a router's links must all be IPv4, or all IPv6");
    }
  }

  // A router that listens on every address may not say which one a neighbour uses; then the present one
  // stays.
  void address_neighbors(RouterIndex router) const {
    for (const LinkIndex link : topology_.links_of(router)) {
      const RouterIndex neighbor = topology_.links()[link].other(router);
      PortSettings& port = port_of(link, router);
      port.roams = given_end(link, neighbor).roams.value_or(port.roams);
      if (port.roams) {
        port.neighbor_address = {};
        continue;
      }
      const Endpoint near = own_endpoint(*configs_[router], port);
      const Endpoint far = own_endpoint(*configs_[neighbor], port_of(link, neighbor));
      if (!is_wildcard(far.address)) port.neighbor_address = far;
      if (const char* cause = why_unreachable(near.address, port.neighbor_address.address)) {
        throw InputError(fmt::format("{} at {} cannot reach its neighbour {} at {}; {}", name_of(router),
                                     to_string(near), name_of(neighbor), to_string(far), cause));
      }
    }
  }

 private:
  PortSettings& port_of(LinkIndex link, RouterIndex router) const {
    return configs_[router]->router.ports[raw(topology_.links()[link].port_at(router)) - 1];
  }

  InventoryLinkEnd given_end(LinkIndex link, RouterIndex router) const {
    const auto given = inventory_.link_ends.find({link, router});
    return given == inventory_.link_ends.end() ? InventoryLinkEnd{} : given->second;
  }

  std::string name_of(RouterIndex router) const { return in_quotes(topology_.routers()[router].name); }

  [[noreturn]] void fail(LinkIndex link, RouterIndex router, std::string_view cause) const {
    throw InputError(fmt::format("at {0}, the link [{0}, {1}, {2}] {3}", name_of(router),
                                 name_of(topology_.links()[link].other(router)), topology_.ordinal_of(link),
                                 cause));
  }

  const Topology& topology_;
  const NumberedTopology& numbered_;
  const Inventory& inventory_;
  const std::vector<RouterConfig*>& configs_;
  bool has_tags_ =
      std::ranges::any_of(topology_.links(), [](const TopologyLink& link) { return !link.tags.empty(); });
};

}  // namespace

void wire_ports(const Topology& topology, const NumberedTopology& numbered, const Inventory& inventory,
                const std::vector<RouterConfig*>& configs) {
  const PortWiring wiring(topology, numbered, inventory, configs);
  for (RouterIndex router = 0; router < configs.size(); ++router) {
    wiring.make_ports(router);
    wiring.listen_on_link_addresses(router);
  }
  for (RouterIndex router = 0; router < configs.size(); ++router) wiring.address_neighbors(router);
  for (RouterConfig* config : configs) sort_ports(*config);
}

void sort_ports(RouterConfig& config) {
  std::sort(config.router.ports.begin(), config.router.ports.end(),
            [](const PortSettings& a, const PortSettings& b) { return a.number < b.number; });
}

}  // namespace plantain
