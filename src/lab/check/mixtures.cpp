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
    // A lower port wins a tie (T3).
    for (const LinkIndex link : topology.links_of(source_).first(raw(port_at(topology, hop)) - 1)) {
      std::uint64_t& cost = costs_[link][end_at(topology, link, source_).side].highest;
      cost -= cost > 0 && cost < kFar ? 1 : 0;
    }
  }

  // `so_far` is the cost up to that end.
  bool leads_on_by(LinkEnd end, std::uint64_t so_far) {
    if (--mixtures_left_ < 0) return true;
    CostRange& range = costs_[end.link][end.side];
    const std::uint64_t highest = std::exchange(range.highest, range.lowest);
    const bool found = leads_on_from(router_at(topology_, end.far()), so_far + range.lowest);
    range.highest = highest;
    return found;
  }

  bool gave_up() const { return mixtures_left_ < 0; }

 private:
  bool leads_on_from(RouterIndex start, std::uint64_t cost) {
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
    return std::ranges::any_of(
        uncertain, [&](LinkEnd end) { return leads_on_by(end, best[router_at(topology_, end)]); });
  }

  const Topology& topology_;
  CostRanges costs_;
  RouterIndex source_;
  RouterIndex destination_;
  std::vector<std::uint64_t> least_;  // To the destination, without passing the source again.
  int mixtures_left_;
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

std::optional<bool> begins_a_default_route(const Topology& topology, CostRanges costs, LinkEnd hop,
                                           RouterIndex destination, int max_mixtures) {
  Search search(topology, std::move(costs), hop, destination, max_mixtures);
  const bool found = search.leads_on_by(hop, 0);
  return search.gave_up() ? std::nullopt : std::optional(found);
}

}  // namespace plantain
