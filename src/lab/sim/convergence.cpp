#include "lab/sim/convergence.hpp"

#include <fmt/format.h>

#include <algorithm>

namespace plantain::sim {
namespace {

using Unrest = std::optional<std::string>;

class Inspection {
 public:
  explicit Inspection(const Network& network) : network_(network), topology_(network.scenario().topology) {}

  Unrest run() {
    for (LinkIndex link = 0; link < topology_.links().size(); ++link) {
      if (!is_healthy(link)) continue;
      for (const unsigned side : {0U, 1U}) {
        if (Unrest unrest = inspect_end({link, side})) return unrest;
      }
    }
    const bool impaired = any_impaired();
    for (RouterIndex router = 0; router < topology_.routers().size(); ++router) {
      const ControlPlane* control = network_.control_of(router);
      if (control == nullptr) continue;
      if (!impaired && !control->is_idle()) return fmt::format("{} is still busy", name(router));
    }
    return inspect_views();
  }

 private:
  const std::string& name(RouterIndex router) const { return topology_.routers()[router].name; }
  std::string name(LinkEnd end) const {
    return fmt::format("{}'s port {}", name(router_at(topology_, end)), raw(port_at(topology_, end)));
  }

  bool is_alive(LinkIndex link) const {
    const auto sends = [&](LinkEnd end) {
      return !network_.state().conditions(end).cut &&
             network_.control_of(router_at(topology_, end)) != nullptr;
    };
    return sends({link, 0}) && sends({link, 1});
  }
  bool is_impaired(LinkIndex link) const { return network_.state().conditions({link, 0}).is_impaired(); }
  bool is_healthy(LinkIndex link) const { return is_alive(link) && !is_impaired(link); }

  bool any_impaired() const {
    for (LinkIndex link = 0; link < topology_.links().size(); ++link) {
      if (is_alive(link) && is_impaired(link)) return true;
    }
    return false;
  }

  Unrest inspect_end(LinkEnd end) const {
    const ControlPlane& near = *network_.control_of(router_at(topology_, end));
    const ControlPlane& far = *network_.control_of(router_at(topology_, end.far()));
    const PortReport port = near.ports().at(raw(port_at(topology_, end)) - 1);
    if (port.status != LinkStatus::kUp) {
      return fmt::format("{} is healthy but {} ({})", name(end), to_string(port.status),
                         to_string(port.cause));
    }
    if (near.database_digest() != far.database_digest()) {
      return fmt::format("the databases at the two ends of {} differ", name(end));
    }
    return std::nullopt;
  }

  // Each router must be right about the links of the routers that healthy links connect it to.
  Unrest inspect_views() const {
    std::vector<bool> seen(topology_.routers().size());
    for (RouterIndex first = 0; first < seen.size(); ++first) {
      if (seen[first] || network_.control_of(first) == nullptr) continue;
      const std::vector<RouterIndex> component = component_of(first, seen);
      for (const RouterIndex viewer : component) {
        if (Unrest unrest = inspect_view(viewer, component)) return unrest;
      }
    }
    return std::nullopt;
  }

  std::vector<RouterIndex> component_of(RouterIndex first, std::vector<bool>& seen) const {
    std::vector<RouterIndex> component{first};
    seen[first] = true;
    for (std::size_t next = 0; next < component.size(); ++next) {
      for (const LinkIndex link : topology_.links_of(component[next])) {
        const RouterIndex neighbor = topology_.links()[link].other(component[next]);
        if (seen[neighbor] || !is_healthy(link)) continue;
        seen[neighbor] = true;
        component.push_back(neighbor);
      }
    }
    return component;
  }

  Unrest inspect_view(RouterIndex viewer, const std::vector<RouterIndex>& component) const {
    const Graph& graph = network_.control_of(viewer)->installed_graph();
    for (const RouterIndex owner : component) {
      for (const LinkIndex link : topology_.links_of(owner)) {
        const LinkEnd end = end_at(topology_, link, owner);
        const EdgeIndex edge = graph.shape->edge_at({router_id(owner), port_at(topology_, end)});
        const Cost cost = edge == kNoEdge ? kUnusable : graph.costs[edge];
        if (is_true_cost(viewer, end, cost)) continue;
        return fmt::format("{} routes as if {} cost {}", name(viewer), name(end), cost);
      }
    }
    return std::nullopt;
  }

  bool is_true_cost(RouterIndex viewer, LinkEnd end, Cost cost) const {
    if (!is_alive(end.link)) return cost == kUnusable;
    if (is_impaired(end.link)) return true;
    const LinkSituation& link = network_.state().link(end.link);
    const RouterIndex sender = router_at(topology_, end);
    const bool counts_drain =
        (sender != viewer && network_.state().router(sender).drained) ||
        (router_at(topology_, end.far()) == viewer && network_.state().router(viewer).drained);
    if (link.drained || std::ranges::max(link.cost) == kMaxLinkCost || counts_drain) {
      return !is_clean(cost) && cost < kLossyPenalty;
    }
    return cost == link.cost[end.side];
  }

  const Network& network_;
  const Topology& topology_;
};

}  // namespace

std::optional<std::string> find_unrest(const Network& network) { return Inspection(network).run(); }

}  // namespace plantain::sim
