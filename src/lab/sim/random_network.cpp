#include "lab/sim/random_network.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <cmath>

#include "lab/sim/draws.hpp"

namespace plantain::sim {
namespace {

// A path must fit the trail even after the worst detour, so no drawn ring or ladder is longer.
constexpr std::size_t kLongestChain = 130;
constexpr std::size_t kHubPorts = 100;
constexpr std::size_t kMostPorts = 128;

// Routers `first` to `first + count - 1`.
struct Block {
  RouterIndex first;
  std::size_t count;

  RouterIndex operator[](std::size_t nth) const { return first + nth % count; }
};

class Wiring {
 public:
  explicit Wiring(Random& random) : random_(random) {}

  void ring(Block block) {
    for (std::size_t i = 0; i < block.count; ++i) join(block[i], block[i + 1]);
    chords(block, random_.below(3));
  }

  void mesh(Block block) {
    for (std::size_t i = 1; i < block.count; ++i) join(block[i], block[random_.below(i)]);
    chords(block, 1 + random_.below(block.count));
  }

  void grid(Block block) {
    const auto width = static_cast<std::size_t>(std::sqrt(block.count));
    for (std::size_t i = 1; i < block.count; ++i) {
      if (i % width != 0) join(block[i], block[i - 1]);
      if (i >= width) join(block[i], block[i - width]);
    }
  }

  // Two long lines with a few rungs.
  void ladder(Block block) {
    join(block[0], block[1]);
    for (std::size_t i = 2; i < block.count; ++i) {
      join(block[i], block[i - 2]);
      if (i % 2 == 1 && (i + 2 >= block.count || random_.chance(0.15))) join(block[i], block[i - 1]);
    }
  }

  // The first router has over 100 ports, with parallel links if it has fewer neighbours.
  void hub(Block block) {
    const Block rim{block.first + 1, block.count - 1};
    const std::size_t ports = kHubPorts + random_.below(12);
    for (std::size_t i = 0; i < ports; ++i) join(block.first, rim[i]);
    for (std::size_t i = 1; i < rim.count; ++i) {
      if (i >= ports) {
        join(rim[i], rim[random_.below(i)]);
      } else if (random_.chance(0.5)) {
        join(rim[i], rim[i - 1]);
      }
    }
  }

  void islands(Block block) {
    const std::size_t half = block.count / 2;
    mesh({block.first, half});
    mesh({block.first + half, block.count - half});
  }

  void bridge(Block block) {
    islands(block);
    join(block[0], block[block.count - 1]);
  }

  // Points of presence on a ring with chords. Each has two core routers, and edge routers homed to both.
  void backbone(Block block) {
    const std::size_t pops = std::max<std::size_t>(1, block.count / 7);
    for (std::size_t pop = 0; pop < pops; ++pop) {
      join(block[2 * pop], block[2 * pop + 1]);
      for (const std::size_t far : {(pop + 1) % pops, random_.chance(0.6) ? random_.below(pops) : pop}) {
        join(block[2 * pop], block[2 * far]);
        join(block[2 * pop + 1], block[2 * far + 1]);
      }
    }
    for (std::size_t edge = 2 * pops; edge < block.count; ++edge) {
      const std::size_t pop = random_.below(pops);
      join(block[edge], block[2 * pop]);
      join(block[edge], block[2 * pop + 1]);
    }
  }

  void double_some_links() {
    for (std::size_t left = 1 + random_.below(4); left > 0 && !links_.empty(); --left) {
      links_.push_back(pick(random_, links_));
    }
  }

  std::vector<TopologyLink> take_links() { return std::move(links_); }

 private:
  void join(RouterIndex a, RouterIndex b) {
    if (a != b) links_.push_back({.a = a, .b = b});
  }

  void chords(Block block, std::size_t count) {
    for (; count > 0; --count) {
      const RouterIndex from = block[random_.next()];
      join(from, block[random_.next()]);
    }
  }

  Random& random_;
  std::vector<TopologyLink> links_;
};

struct Shape {
  const char* name;
  void (Wiring::*wire)(Block);
  unsigned weight;
  std::size_t fewest;  // Its usual number of routers.
  std::size_t most;
  bool is_chain = false;
};

constexpr std::array<Shape, 11> kShapes{{
    {"tiny", &Wiring::mesh, 60, 2, 4},
    {"ring", &Wiring::ring, 220, 4, 14, true},
    {"mesh", &Wiring::mesh, 300, 4, 14},
    {"grid", &Wiring::grid, 120, 4, 16},
    {"bridge", &Wiring::bridge, 100, 6, 14},
    {"islands", &Wiring::islands, 60, 5, 14},
    {"ladder", &Wiring::ladder, 70, 6, 16, true},
    {"backbone", &Wiring::backbone, 50, 14, 28},
    {"hub", &Wiring::hub, 12, 5, 30},
    {"wide-hub", &Wiring::hub, 2, 101, 110},
    {"long-ladder", &Wiring::ladder, 3, 122, kLongestChain, true},
}};

const Shape& draw_shape(Random& random, std::optional<std::size_t> routers) {
  for (;;) {
    const Shape& shape = pick_weighted(random, kShapes);
    if (!routers || *routers <= kLongestChain) return shape;
    // Large networks are mostly backbones.
    if (!shape.is_chain && (shape.wire == &Wiring::backbone || random.chance(0.1))) return shape;
  }
}

enum class Costs : std::uint8_t { kUnit, kTied, kWide, kExtreme };

std::uint32_t draw_cost(Random& random, Costs costs) {
  switch (costs) {
    case Costs::kUnit:
      return 1;
    case Costs::kTied:
      return 1 + random.below(3);
    case Costs::kWide:
      return 1 + random.below(200);
    case Costs::kExtreme:
      break;
  }
  return one_of<std::uint32_t>(random, {1, 2, 65'536, kMaxLinkCost - 1, kMaxLinkCost});
}

}  // namespace

Topology draw_topology(Random& random, std::optional<std::size_t> routers) {
  const Shape& shape = draw_shape(random, routers);
  const std::size_t count = routers ? *routers : shape.fewest + random.below(shape.most - shape.fewest + 1);
  Wiring wiring(random);
  (wiring.*shape.wire)({0, count});
  if (random.chance(0.4)) wiring.double_some_links();

  // Ids and port numbers break ties, so neither may follow the shape.
  std::vector<TopologyLink> links = wiring.take_links();
  random.shuffle(links);
  Topology topology(shape.name);
  std::vector<RouterIndex> renamed;
  renamed.reserve(count);
  for (std::size_t i = 0; i < count; ++i) renamed.push_back(topology.add_router({fmt::format("r{}", i + 1)}));
  random.shuffle(renamed);

  const Costs costs = one_of(random, {Costs::kUnit, Costs::kTied, Costs::kWide, Costs::kExtreme});
  const bool asymmetric = random.chance(0.4);
  const auto longest_us = one_of<std::uint64_t>(random, {0, 200, 2'000, count > 30 ? 2'000U : 15'000U});
  for (TopologyLink& link : links) {
    link.a = renamed[link.a];
    link.b = renamed[link.b];
    link.cost_ab = draw_cost(random, costs);
    link.cost_ba = asymmetric ? draw_cost(random, costs) : link.cost_ab;
    link.delay = std::chrono::microseconds(random.below(longest_us + 1));
    topology.add_link(link);
  }
  return topology;
}

Topology draw_bundles(Random& random, const Topology& topology) {
  std::vector<TopologyLink> links = topology.links();
  std::vector<std::size_t> ports;
  ports.reserve(topology.routers().size());
  for (RouterIndex router = 0; router < topology.routers().size(); ++router)
    ports.push_back(topology.links_of(router).size());
  const double share = one_of(random, {0.1, 0.3, 1.0});
  const std::size_t surely = random.below(links.size());
  for (LinkIndex index = 0; index < topology.links().size(); ++index) {
    if (index != surely && !random.chance(share)) continue;
    const TopologyLink& first = topology.links()[index];
    const bool takes_other_fibres = random.chance(0.5);
    for (int more = one_of(random, {1, 1, 2, 3, 7}); more > 0; --more) {
      if (std::max(++ports[first.a], ++ports[first.b]) > kMostPorts) break;
      links.push_back(first);
      if (takes_other_fibres) links.back().delay += std::chrono::microseconds(random.below(2'000));
    }
  }
  // A bundle's ports need not be in a row.
  random.shuffle(links);
  Topology bundled(topology.name());
  for (const TopologyRouter& router : topology.routers()) bundled.add_router(router);
  for (const TopologyLink& link : links) bundled.add_link(link);
  return bundled;
}

std::vector<Mode> draw_rollout(Random& random, const Topology& topology) {
  const std::size_t routers = topology.routers().size();
  const double share = one_of(random, {0.0, 0.2, 0.35, 0.5, 0.5, 0.65, 0.8, 1.0});
  const auto upgraded = static_cast<std::size_t>(std::ceil(share * static_cast<double>(routers)));
  std::vector<Mode> modes(routers, Mode::kLegacy);
  if (random.chance(0.3)) {
    for (const RouterIndex router : draw_cluster(random, topology, upgraded))
      modes[router] = Mode::kMultipath;
  } else {
    std::fill_n(modes.begin(), upgraded, Mode::kMultipath);
    random.shuffle(modes);
  }
  return modes;
}

std::vector<RouterIndex> draw_cluster(Random& random, const Topology& topology, std::size_t count) {
  std::vector<RouterIndex> cluster{random.below(topology.routers().size())};
  std::vector<bool> taken(topology.routers().size());
  taken[cluster[0]] = true;
  for (std::size_t next = 0; next < cluster.size() && cluster.size() < count; ++next) {
    for (const LinkIndex link : topology.links_of(cluster[next])) {
      const RouterIndex neighbor = topology.links()[link].other(cluster[next]);
      if (!taken[neighbor]) cluster.push_back(neighbor);
      taken[neighbor] = true;
    }
  }
  cluster.resize(std::min(cluster.size(), count));
  return cluster;
}

}  // namespace plantain::sim
