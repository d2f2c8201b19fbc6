#include "lab/check/mixtures.hpp"

namespace plantain {
namespace {

std::vector<std::uint64_t> distances_to(const Topology& topology, const CostRanges& costs,
                                        std::uint64_t CostRange::*bound, RouterIndex destination) {
  return distances_from(topology, destination,
                        [&](LinkEnd end) { return costs[end.link][end.far().side].*bound; });
}

// A route is the shortest in some mixture only if it is so with its own links at their lowest costs and all
// others at their highest. That holds for each beginning of it too, so it can be grown link by link.
class Search {
 public:
  Search(const Topology& topology, CostRanges costs, LinkEnd hop, RouterIndex destination, int max_mixtures)
      : topology_(topology),
        costs_(std::move(costs)),
        source_(router_at(topology, hop)),
        destination_(destination),
        least_(distances_from(topology, destination,
                              [&](LinkEnd end) {
                                return router_at(topology, end) == source_
                                           ? kFar
                                           : costs_[end.link][end.far().side].lowest;
                              })),
        mixtures_left_(max_mixtures) {
    // A lower port wins a tie (T3), and a bundle counts as its lowest (T13).
    for (const LinkIndex link : topology.links_of(source_)) {
      auto& [lowest, cost] = costs_[link][end_at(topology, link, source_).side];
      const std::uint64_t own = costs_[hop.link][hop.side].lowest;
      if (topology.links()[link].other(source_) == router_at(topology, hop.far()) && lowest <= own &&
          own <= cost)
        break;
      cost -= cost > 0 && cost < kFar ? 1 : 0;
    }
  }

  // Limited discrepancy search: routes that take few less promising links come first, or a wrong turn near
  // the source would take all the tries.
  std::optional<bool> begins_with(LinkEnd hop) {
    for (int discrepancies = 0;; discrepancies = 2 * discrepancies + 1) {
      was_limited_ = false;
      const bool found = leads_on_by(hop, 0, discrepancies);
      if (mixtures_left_ < 0) return std::nullopt;
      if (found || !was_limited_) return found;
    }
  }

 private:
  // `so_far` is the cost up to that end.
  bool leads_on_by(LinkEnd end, std::uint64_t so_far, int discrepancies) {
    if (--mixtures_left_ < 0) return true;
    CostRange& range = costs_[end.link][end.side];
    const std::uint64_t highest = std::exchange(range.highest, range.lowest);
    const bool found = leads_on_from(router_at(topology_, end.far()), so_far + range.lowest, discrepancies);
    range.highest = highest;
    return found;
  }

  bool leads_on_from(RouterIndex start, std::uint64_t cost, int discrepancies) {
    const std::vector<std::uint64_t> best =
        distances_from(topology_, source_, [&](LinkEnd end) { return costs_[end.link][end.side].highest; });
    const auto can_win = [&](RouterIndex router, std::uint64_t so_far) {
      return so_far <= best[router] && so_far + least_[router] <= std::min(best[destination_], kFar - 1);
    };
    if (!can_win(start, cost)) return false;
    std::vector<bool> seen(best.size());
    std::vector<LinkEnd> uncertain;
    for (std::vector<RouterIndex> pending{start}; !pending.empty();) {
      const RouterIndex router = pending.back();
      pending.pop_back();
      if (router == destination_) return true;
      for (const LinkIndex link : topology_.links_of(router)) {
        const LinkEnd end = end_at(topology_, link, router);
        const CostRange& range = costs_[link][end.side];
        const RouterIndex next = router_at(topology_, end.far());
        const std::uint64_t so_far = best[router] + range.lowest;
        // A router that was seen may yet be reached for less, by a link that `best` took to be dear.
        if ((seen[next] && so_far >= best[next]) || !can_win(next, so_far)) continue;
        if (range.lowest < range.highest) {
          uncertain.push_back(end);
        } else {
          seen[pending.emplace_back(next)] = true;
        }
      }
    }
    // The most promising first, or a ladder's side roads take all the tries.
    std::ranges::sort(uncertain, {}, [&](LinkEnd end) {
      return best[router_at(topology_, end)] + costs_[end.link][end.side].lowest +
             least_[router_at(topology_, end.far())];
    });
    for (std::size_t rank = 0; rank < uncertain.size(); ++rank) {
      if (rank > 0 && discrepancies == 0) {
        was_limited_ = true;
        break;
      }
      const LinkEnd end = uncertain[rank];
      if (leads_on_by(end, best[router_at(topology_, end)], discrepancies - (rank > 0 ? 1 : 0))) return true;
    }
    return false;
  }

  const Topology& topology_;
  CostRanges costs_;
  RouterIndex source_;
  RouterIndex destination_;
  std::vector<std::uint64_t> least_;  // To the destination, without passing the source again.
  int mixtures_left_;
  bool was_limited_ = false;  // The last round left routes untried.
};

}  // namespace

std::vector<PortNumber> default_ports(const Topology& topology, const CostRanges& costs,
                                      std::uint64_t CostRange::*bound, RouterIndex destination) {
  const std::vector<std::uint64_t> distance = distances_to(topology, costs, bound, destination);
  std::vector<PortNumber> ports(distance.size());
  for (RouterIndex router = 0; router < ports.size(); ++router) {
    const auto links = topology.links_of(router);
    const auto first = std::ranges::find_if(links, [&](LinkIndex link) {
      const LinkEnd end = end_at(topology, link, router);
      return costs[link][end.side].*bound + distance[router_at(topology, end.far())] == distance[router];
    });
    if (first != links.end() && distance[router] < kFar)
      ports[router] = topology.links()[*first].port_at(router);
  }
  return ports;
}

bool may_share_a_bundle(const Topology& topology, const CostRanges& costs, LinkEnd one, LinkEnd other) {
  const CostRange& a = costs[one.link][one.side];
  const CostRange& b = costs[other.link][other.side];
  return router_at(topology, one.far()) == router_at(topology, other.far()) &&
         std::max(a.lowest, b.lowest) <= std::min({a.highest, b.highest, kFar - 1});
}

std::optional<bool> begins_a_default_route(const Topology& topology, CostRanges costs, LinkEnd hop,
                                           RouterIndex destination, int max_mixtures) {
  return Search(topology, std::move(costs), hop, destination, max_mixtures).begins_with(hop);
}

}  // namespace plantain
