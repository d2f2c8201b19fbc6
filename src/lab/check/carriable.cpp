#include "lab/check/carriable.hpp"

#include <algorithm>
#include <queue>
#include <set>

namespace plantain {

CarriableSearch::CarriableSearch(const Snapshot& network, Apart apart)
    : routers_(network.routers.size()), links_(network.links.size()), groups_of_(links_) {
  if (apart == Apart::kLinksAndRiskGroups) {
    for (const auto& [name, links] : network.topology.risk_groups()) {
      for (const LinkIndex link : links) groups_of_[link].push_back(groups_.size());
      groups_.push_back(links);
    }
  }
  for (RouterIndex router = 0; router < routers_; ++router) places_.push_back({router});
  for (RouterIndex router = 0; router < routers_; ++router) {
    if (network.routers[router].mode == Mode::kLegacy) {
      add_stretches(network, router);
      continue;
    }
    for (const LinkIndex link : network.topology.links_of(router)) {
      const auto next = static_cast<PlaceIndex>(network.topology.links()[link].other(router));
      if (network.links[link].is_clean()) places_[router].moves.push_back({link, next});
    }
  }
}

void CarriableSearch::add_stretches(const Snapshot& network, RouterIndex first) {
  const DefaultRoutes routes(network, first);
  std::vector<std::size_t> pending{first};
  while (!pending.empty()) {
    const std::size_t place = pending.back();
    pending.pop_back();
    const RouterIndex router = places_[place].router;
    for (const LinkIndex link : network.topology.links_of(router)) {
      if (!network.links[link].is_clean()) continue;
      const RouterIndex next = network.topology.links()[link].other(router);
      if (network.routers[next].mode == Mode::kMultipath) {
        places_[place].moves.push_back({link, static_cast<PlaceIndex>(next)});
      } else if (routes.last_link(next) == link) {
        places_[place].moves.push_back({link, static_cast<PlaceIndex>(places_.size())});
        pending.push_back(places_.size());
        places_.push_back({next});
      }
    }
  }
}

// Finds a walk for each of the two paths. Whatever is wrong with them is a conflict, and every real
// solution obeys one of the conflict's two bans. Trying both in turn therefore misses none.
class CarriableSearch::Attempt {
 public:
  Attempt(const CarriableSearch& graph, RouterPair pair, std::size_t effort)
      : graph_(graph), pair_(pair), effort_(effort) {}

  Carriable solve() {
    if (steps_ > effort_) return Carriable::kUndecided;
    const std::optional<Walk> first = find_walk(0, {});
    const std::optional<Walk> second = first ? find_walk(1, *first) : std::nullopt;
    if (!first || !second) return Carriable::kImpossible;
    const std::vector<Conflict> conflicts = conflicts_of(*first, *second);
    if (conflicts.empty()) return Carriable::kFound;

    Carriable result = Carriable::kImpossible;
    for (const Ban& ban : narrowest_choice(conflicts)) {
      bans_.push_back(ban);
      const Carriable branch = solve();
      bans_.pop_back();
      if (branch == Carriable::kFound) return branch;
      if (branch == Carriable::kUndecided) result = branch;
    }
    return result;
  }

 private:
  using Walk = std::vector<Move>;
  enum class Banned : std::uint8_t { kLink, kGroup, kPlace, kOtherPlacesOfRouter };
  struct Ban {
    unsigned path;
    Banned what;
    std::size_t index;
  };
  using Conflict = std::array<Ban, 2>;

  static constexpr std::uint32_t kBanned = std::numeric_limits<std::uint32_t>::max();
  static constexpr std::uint32_t kSharedLinkCost = 1000;

  // What one path pays for each link and place.
  struct Prices {
    std::vector<std::uint32_t> links;
    std::vector<bool> banned_places;
  };

  std::set<std::size_t> groups_on(const Walk& walk) const {
    std::set<std::size_t> groups;
    for (const Move& move : walk)
      groups.insert(graph_.groups_of_[move.link].begin(), graph_.groups_of_[move.link].end());
    return groups;
  }

  Prices prices_for(unsigned path, const Walk& other) const {
    Prices prices{std::vector<std::uint32_t>(graph_.links_, 1), std::vector<bool>(graph_.places_.size())};
    const auto price_group = [&](std::size_t group, std::uint32_t price) {
      for (const LinkIndex link : graph_.groups_[group]) prices.links[link] = price;
    };
    for (const std::size_t group : groups_on(other)) price_group(group, kSharedLinkCost);
    for (const Move& move : other) prices.links[move.link] = kSharedLinkCost;
    for (const Ban& ban : bans_) {
      if (ban.path != path) continue;
      if (ban.what == Banned::kLink) prices.links[ban.index] = kBanned;
      if (ban.what == Banned::kGroup) price_group(ban.index, kBanned);
      if (ban.what == Banned::kPlace) prices.banned_places[ban.index] = true;
      if (ban.what != Banned::kOtherPlacesOfRouter) continue;
      for (std::size_t place = 0; place < graph_.places_.size(); ++place) {
        if (place != ban.index && router_of(place) == router_of(ban.index))
          prices.banned_places[place] = true;
      }
    }
    return prices;
  }

  // The walk that shares the fewest links with `other`, if the bans leave any.
  std::optional<Walk> find_walk(unsigned path, const Walk& other) {
    using Entry = std::pair<std::uint32_t, PlaceIndex>;
    const Prices prices = prices_for(path, other);
    std::vector<std::uint32_t> cost(graph_.places_.size(), kBanned);
    std::vector<Move> way_back(cost.size());
    std::priority_queue<Entry, std::vector<Entry>, std::greater<>> pending;
    pending.emplace(cost[pair_.source] = 0, pair_.source);
    steps_ += cost.size();
    while (!pending.empty() && pending.top().second != pair_.destination) {
      const auto [so_far, place] = pending.top();
      pending.pop();
      if (so_far > cost[place]) continue;
      for (const Move& move : graph_.places_[place].moves) {
        const std::uint32_t price = prices.links[move.link];
        if (price == kBanned || prices.banned_places[move.to] || so_far + price >= cost[move.to]) continue;
        way_back[move.to] = {move.link, place};
        pending.emplace(cost[move.to] = so_far + price, move.to);
      }
    }
    if (pending.empty()) return std::nullopt;
    Walk walk;
    for (auto place = static_cast<PlaceIndex>(pair_.destination); place != pair_.source;
         place = way_back[place].to) {
      walk.push_back({way_back[place].link, place});
    }
    return walk;
  }

  std::vector<Conflict> conflicts_of(const Walk& first, const Walk& second) const {
    std::vector<Conflict> conflicts;
    for (const Move& move : first) {
      if (std::any_of(second.begin(), second.end(), [&](const Move& its) { return its.link == move.link; })) {
        conflicts.push_back({Ban{0, Banned::kLink, move.link}, Ban{1, Banned::kLink, move.link}});
      }
    }
    const std::set<std::size_t> on_second = groups_on(second);
    for (const std::size_t group : groups_on(first)) {
      if (on_second.contains(group))
        conflicts.push_back({Ban{0, Banned::kGroup, group}, Ban{1, Banned::kGroup, group}});
    }
    add_repeats(0, first, conflicts);
    add_repeats(1, second, conflicts);
    return conflicts;
  }

  void add_repeats(unsigned path, const Walk& walk, std::vector<Conflict>& conflicts) const {
    for (auto move = walk.begin(); move != walk.end(); ++move) {
      const auto same_router = [&](const Move& later) { return router_of(later.to) == router_of(move->to); };
      if (std::none_of(move + 1, walk.end(), same_router)) continue;
      conflicts.push_back(
          {Ban{path, Banned::kPlace, move->to}, Ban{path, Banned::kOtherPlacesOfRouter, move->to}});
    }
  }

  // The bans worth trying, of the conflict that has the fewest. Taking forced moves first keeps a dead
  // end from being found again under every choice made before it.
  std::vector<Ban> narrowest_choice(const std::vector<Conflict>& conflicts) {
    std::optional<std::vector<Ban>> narrowest;
    for (const Conflict& conflict : conflicts) {
      std::vector<Ban> open;
      for (const Ban& ban : conflict) {
        bans_.push_back(ban);
        if (find_walk(ban.path, {})) open.push_back(ban);
        bans_.pop_back();
      }
      if (open.empty()) return open;
      if (!narrowest || open.size() < narrowest->size()) narrowest = open;
    }
    return narrowest.value_or(std::vector<Ban>{});
  }

  RouterIndex router_of(std::size_t place) const { return graph_.places_[place].router; }

  const CarriableSearch& graph_;
  RouterPair pair_;
  std::size_t effort_;
  std::size_t steps_ = 0;
  std::vector<Ban> bans_;
};

Carriable CarriableSearch::disjoint_pair(RouterPair pair, std::size_t effort) const {
  return Attempt(*this, pair, effort).solve();
}

}  // namespace plantain
