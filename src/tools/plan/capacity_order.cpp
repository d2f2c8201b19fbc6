// Trying each router in turn would take a thousand times as long, and find nothing where a way round needs
// two upgrades. So prices choose: each pair wishes for the path that it would take if every router were
// upgraded, as much as that would save it. After a few upgrades, other links are the dearest, and prices are
// found anew.
#include "tools/plan/capacity_order.hpp"

#include <algorithm>
#include <cmath>

#include "common/base/parallel.hpp"
#include "tools/plan/obstacles.hpp"

namespace plantain {
namespace {

// Each batch adds this share to the upgrades chosen so far.
constexpr double kBatchShare = 0.15;
// Of what the network carries when every router is upgraded. Beyond it, the choice would follow chance.
constexpr double kAllToGain = 0.99;

// Some router must stamp the packet before it would leave its default route.
void add_need_to_stamp(const Graph& graph, const Detours& found, Wish& wish) {
  const auto turn = std::ranges::mismatch(found.best, found.default_route).in1;
  Obstacle could_stamp;
  for (auto edge = found.best.begin(); edge <= turn; ++edge) {
    could_stamp.push_back(graph.shape->edges()[*edge].from);
    if (graph.modes[could_stamp.back()] == Mode::kMultipath) return;
  }
  wish.obstacles.push_back(std::move(could_stamp));
}

std::vector<Wish> wishes_of(std::span<const SampledPair> pairs, const Graph& graph, const Equilibrium& rest) {
  std::vector<std::vector<std::size_t>> by_source(graph.modes.size());
  for (std::size_t pair = 0; pair < pairs.size(); ++pair) {
    if (rest.paid[pair] > 0) by_source[pairs[pair].from].push_back(pair);
  }
  const Graph ideal = all_upgraded(graph);
  std::vector<Wish> wishes(pairs.size());
  in_parallel(usable_cores(), by_source.size(), [&](unsigned, std::size_t source) {
    if (by_source[source].empty()) return;
    DetourSearch search(ideal, source, rest.prices, {});
    Ball ball;
    for (const std::size_t pair : by_source[source]) {
      const std::optional<Detours> found = search.find(pairs[pair].to, nullptr);
      if (!found || found->best == found->default_route) continue;
      Wish& wish = wishes[pair];
      wish.worth = pairs[pair].share * (rest.paid[pair] - price_of(rest.prices, found->best));
      if (wish.worth <= 0) continue;
      add_need_to_stamp(graph, *found, wish);
      wish.add_obstacles_on(graph, found->best, ball);
    }
  });
  std::erase_if(wishes, [](const Wish& wish) { return wish.obstacles.empty(); });
  return wishes;
}

}  // namespace

std::vector<NodeIndex> order_by_capacity(Graph graph, const CapacityModel& model,
                                         std::vector<NodeIndex> order) {
  const double most = model.equilibrium(all_upgraded(graph)).traffic;
  for (auto next = order.begin(); next != order.end();) {
    const Equilibrium rest = model.equilibrium(graph);
    if (rest.traffic >= kAllToGain * most) break;
    std::vector<Wish> wishes = wishes_of(model.pairs(), graph, rest);
    if (wishes.empty()) break;
    for (auto left = 1 + std::lround(kBatchShare * static_cast<double>(next - order.begin())); left > 0;
         --left) {
      const std::optional<NodeIndex> router = most_helpful(graph.modes.size(), wishes);
      if (!router) break;
      const auto chosen = std::find(next, order.end(), *router);
      std::rotate(next++, chosen, chosen + 1);
      graph.modes[*router] = Mode::kMultipath;
      for (Wish& wish : wishes) wish.note_upgrade(*router);
    }
  }
  return order;
}

// An upgrade can lower the capacity, so a shorter beginning might be enough too. The one returned was tried.
Relief find_relief(const Graph& graph, const CapacityModel& model, std::span<const NodeIndex> order,
                   double traffic) {
  const auto is_enough = [&](std::size_t count) {
    Graph upgraded = graph;
    for (const NodeIndex router : order.first(count)) upgraded.modes[router] = Mode::kMultipath;
    return model.equilibrium(upgraded).traffic >= traffic;
  };
  std::size_t untried = 0;
  std::size_t enough = 0;
  while (!is_enough(enough)) {
    if (enough == order.size()) return {};
    untried = enough + 1;
    enough = std::min(2 * enough + 1, order.size());
  }
  while (untried < enough) {
    const std::size_t middle = (untried + enough) / 2;
    if (is_enough(middle)) {
      enough = middle;
    } else {
      untried = middle + 1;
    }
  }
  return {{order.begin(), order.begin() + static_cast<std::ptrdiff_t>(enough)}, true};
}

}  // namespace plantain
