// Networks drawn to make one source's pairs hard: a small ring with chords, mostly legacy and with uneven
// costs, stands between the source and a dense random mesh.
#pragma once

#include <algorithm>
#include <array>

#include "lab/emulation/random.hpp"
#include "tools/topology/topology.hpp"

namespace plantain::testing {

class ObstacleDraw {
 public:
  // The source is the last router. It is on the ring, or else in a second mesh of `near_mesh` routers.
  static Graph graph(std::uint64_t seed, RouterIndex routers, RouterIndex near_mesh = 0) {
    ObstacleDraw draw(seed, routers);
    const Range far{0, static_cast<RouterIndex>(routers - near_mesh - 5 - draw.random_.below(10))};
    const Range ring{far.size, static_cast<RouterIndex>(routers - near_mesh - far.size)};
    const Range near{static_cast<RouterIndex>(routers - near_mesh), near_mesh};
    draw.add_mesh(far);
    draw.add_ring(ring, far);
    if (near_mesh != 0) {
      draw.add_mesh(near);
      draw.add_uneven_links(2 + draw.random_.below(2), ring, near);
    }
    return draw.with_modes(ring);
  }

 private:
  struct Range {
    RouterIndex first = 0;
    RouterIndex size = 0;

    RouterIndex operator[](std::uint64_t place) const { return first + place % size; }
    bool contains(RouterIndex router) const { return router >= first && router < first + size; }
  };

  ObstacleDraw(std::uint64_t seed, RouterIndex routers) : random_(seed) {
    for (RouterIndex router = 0; router < routers; ++router) topology_.add_router({std::to_string(router)});
  }

  RouterIndex any_of(Range range) { return range[random_.below(range.size)]; }

  void join(RouterIndex a, RouterIndex b, std::uint32_t most_cost) {
    const auto cost = static_cast<std::uint32_t>(1 + random_.below(most_cost));
    if (a != b) topology_.add_link({a, b, cost, cost});
  }

  void join_unevenly(RouterIndex a, RouterIndex b) { join(a, b, random_.chance(0.3) ? 200 : 10); }

  void add_uneven_links(std::uint64_t count, Range from, Range to) {
    for (; count > 0; --count) {
      const RouterIndex a = any_of(from);
      join_unevenly(a, any_of(to));
    }
  }

  void add_mesh(Range mesh) {
    const std::uint64_t chords = 1 + random_.below(2);
    for (RouterIndex place = 0; place < mesh.size; ++place) {
      join(mesh[place], mesh[place + 1], 20);
      for (std::uint64_t chord = 0; chord < chords; ++chord) join(mesh[place], any_of(mesh), 20);
    }
  }

  void add_ring(Range ring, Range mesh) {
    for (RouterIndex place = 0; place < ring.size; ++place) join_unevenly(ring[place], ring[place + 1]);
    const Range all_but_last{ring.first, static_cast<RouterIndex>(ring.size - 1)};
    add_uneven_links(random_.below(4), all_but_last, all_but_last);
    add_uneven_links(2 + random_.below(2), all_but_last, mesh);
  }

  Graph with_modes(Range ring) {
    constexpr std::array kShares{0.05, 0.2, 0.2, 0.5, 0.8};
    const double share = kShares[random_.below(kShares.size())];
    Graph graph = to_graph(topology_);
    for (RouterIndex router = 0; router < graph.modes.size(); ++router) {
      const bool is_upgraded = random_.chance(ring.contains(router) ? std::min(share, 0.2) : share);
      graph.modes[router] = is_upgraded ? Mode::kMultipath : Mode::kLegacy;
    }
    graph.modes.back() = Mode::kMultipath;
    return graph;
  }

  Random random_;
  Topology topology_;
};

}  // namespace plantain::testing
