#include "stories/kinds.hpp"

#include <algorithm>

#include "lab/sim/draws.hpp"

namespace plantain::sim {
namespace {

// In Mbit/s, by link and side, on default routes.
std::vector<std::array<double, 2>> loads_of(const LoadStory& story, const std::vector<double>& traffic) {
  std::vector<std::array<double, 2>> loads(story.links.size());
  for (std::size_t demand = 0; demand < traffic.size(); ++demand) {
    const RouterIndex owner = story.demands[demand].owners[0];
    std::vector<double> distance(story.modes.size(), 1e9);
    std::vector<LinkIndex> next(story.modes.size());
    distance[owner] = 0;
    for (std::size_t round = 0; round < story.modes.size(); ++round) {
      for (LinkIndex index = 0; index < story.links.size(); ++index) {
        const LoadStory::Link& link = story.links[index];
        for (const auto& [from, to] : {std::pair(link.a, link.b), std::pair(link.b, link.a)}) {
          if (distance[to] + link.cost >= distance[from]) continue;
          distance[from] = distance[to] + link.cost;
          next[from] = index;
        }
      }
    }
    for (RouterIndex at = story.demands[demand].source; at != owner;) {
      const LoadStory::Link& link = story.links[next[at]];
      loads[next[at]][link.a == at ? 0 : 1] += kWireFactor * traffic[demand];
      at = link.a == at ? link.b : link.a;
    }
  }
  return loads;
}

}  // namespace

LoadStory draw_mesh(std::uint64_t seed) {
  Random random(seed);
  const auto between = [&](double low, double high) { return low + (high - low) * random.fraction(); };
  LoadStory story{.seed = seed};
  const std::size_t routers = 8 + random.below(5);
  const double upgraded = one_of(random, {0.0, 0.3, 0.7});
  const double stated = one_of(random, {0.0, 0.6, 1.0, 1.0});
  const auto add_link = [&](std::size_t a, std::size_t b) {
    story.links.push_back({RouterIndex(a), RouterIndex(b % routers), 0, random.chance(stated),
                           std::uint32_t(100 + random.below(200)), one_of(random, {2ms, 2ms, 10ms, 40ms})});
  };
  for (std::size_t router = 0; router < routers; ++router) {
    story.modes.push_back(random.chance(upgraded) ? Mode::kMultipath : Mode::kLegacy);
    add_link(router, router + 1);
    if (random.chance(0.6)) add_link(router, router + 2 + random.below(routers - 3));
  }
  std::vector<double> traffic;
  while (traffic.size() < kMeshDemands) {
    const std::size_t source = random.below(routers);
    story.demands.push_back(
        {RouterIndex(source), {RouterIndex((source + 1 + random.below(routers - 1)) % routers)}});
    story.steps.push_back({0s, LoadStory::Offer{traffic.size(), between(1, 4)}});
    traffic.push_back(std::get<LoadStory::Offer>(story.steps.back().action).mbps);
  }
  auto loads = loads_of(story, traffic);
  std::vector<LinkIndex> used;
  for (LinkIndex index = 0; index < story.links.size(); ++index) {
    LoadStory::Link& link = story.links[index];
    if (loads[index][1] > loads[index][0]) std::swap(link.a, link.b);
    std::ranges::sort(loads[index], std::greater());
    link.mbps = std::max(loads[index][0] / between(0.25, 0.7), between(3, 15));
    if (loads[index][0] > 0) used.push_back(index);
  }
  Duration now{};
  std::vector<LinkIndex> struck;
  for (std::uint64_t left = 1 + random.below(4); left > 0; --left) {
    now += random.between(Duration(3s), Duration(6s));
    const LinkIndex index = pick(random, used);
    const LoadStory::Link& link = story.links[index];
    const std::uint64_t kind = random.below(8);
    if (kind < 3) {
      story.steps.push_back(
          {now, LoadStory::SetRate{index, std::max(1.0, loads[index][0] * between(0.3, 0.7))}});
      struck.push_back(index);
    } else if (kind < 5) {
      story.steps.push_back({now, LoadStory::SetLoss{index, one_of(random, {0.03, 0.4})}});
      struck.push_back(index);
    } else if (kind == 5 && !struck.empty()) {
      const LinkIndex mended = pick(random, struck);
      story.steps.push_back({now, LoadStory::SetRate{mended, story.links[mended].mbps}});
      story.steps.push_back({now, LoadStory::SetLoss{mended, 0}});
    } else {
      story.demands.push_back({link.a, {link.b}});
      const std::size_t surge = story.demands.size() - 1;
      story.steps.push_back({now, LoadStory::Offer{surge, std::min(link.mbps * between(1.3, 3), 30.0)}});
      if (random.chance(0.3)) continue;  // It lasts.
      now += random.between(Duration(1s), Duration(4s));
      story.steps.push_back({now, LoadStory::Offer{surge, 0}});
    }
  }
  return story;
}

void add_noise(LoadStory& story, Duration until) {
  Random random(story.seed, 1);
  const auto spur = static_cast<RouterIndex>(story.modes.size());
  story.modes.push_back(Mode::kLegacy);
  story.links.push_back({spur, 1, 3});
  story.demands.push_back({spur, {1}});
  bool is_on = false;
  for (Duration at = 500ms; at < until; at += random.between(Duration(700ms), Duration(2500ms))) {
    is_on = !is_on;
    story.steps.push_back(
        {at, LoadStory::Offer{story.demands.size() - 1, is_on ? 4 + 8 * random.fraction() : 0}});
  }
  std::ranges::stable_sort(story.steps, {}, &LoadStory::Step::at);
}

double turn_into_transfer(LoadStory& story, Duration until) {
  double mbps = 0;
  Duration from = until;
  for (LoadStory::Step& step : story.steps) {
    auto* offer = std::get_if<LoadStory::Offer>(&step.action);
    if (offer == nullptr || offer->demand != 0) continue;
    mbps = std::exchange(offer->mbps, 0);
    from = std::min(from, step.at);
  }
  const LoadStory::Demand& demand = story.demands[0];
  const auto customer = static_cast<RouterIndex>(story.modes.size());
  story.modes.push_back(Mode::kLegacy);
  story.links.push_back({customer, demand.source, kWireFactor * mbps});
  story.transfers.push_back({{customer, demand.owners[0]}, 16, from, until, demand.dscp});
  return mbps;
}

}  // namespace plantain::sim
