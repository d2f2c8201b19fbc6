// Seeded small graphs with ties, parallel links and asymmetric costs, and slow models to judge them by.
#pragma once

#include <algorithm>
#include <array>
#include <random>
#include <vector>

#include "core/routing/graph.hpp"

namespace plantain::testing {

class SmallGraphs {
 public:
  explicit SmallGraphs(unsigned seed) : random_(seed), max_cost_(std::array{1U, 3U, 20U}[seed % 3]) {}

  unsigned below(std::size_t limit) { return random_() % limit; }

  Graph draw(unsigned max_routers) {
    const unsigned count = 2 + below(max_routers - 1);
    for (unsigned node = 0; node < count; ++node) routers_.push_back(static_cast<RouterId>(3 * node + 1));
    for (unsigned node = 1; node < count; ++node) add_link(node, below(2) != 0 ? node - 1 : below(node));
    for (unsigned extra = below(count + 1); extra > 0; --extra) add_link(below(count), below(count));

    Graph graph{
        std::make_shared<GraphShape>(routers_, links_), EdgeCosts(std::vector<Cost>(2 * links_.size())), {}};
    for (EdgeIndex edge = 0; edge < graph.costs.size(); ++edge) set_cost(graph, edge);
    const unsigned upgraded_tenths = below(11);
    for (unsigned node = 0; node < count; ++node) {
      graph.modes.push_back(below(10) < upgraded_tenths ? Mode::kMultipath : Mode::kLegacy);
    }
    return graph;
  }

  // Fails, drains, repairs or re-costs a link.
  void change_link(Graph& graph) {
    const EdgeIndex edge = below(graph.costs.size());
    set_cost(graph, edge);
    const unsigned kind = below(8);
    if (kind == 0) graph.costs.set(edge, kUnusable);
    if (kind == 0) graph.costs.set(graph.shape->edges()[edge].reverse, kUnusable);
    if (kind == 1) graph.costs.set(edge, graph.costs[edge] + kDrainedPenalty);
  }

  // Adds a link or moves one of its ends to another router, perhaps a new one. That makes a new shape.
  void rewire(Graph& graph) {
    if (below(2) == 0) links_.erase(links_.begin() + below(links_.size()));
    if (below(4) == 0) routers_.push_back(static_cast<RouterId>(unused_id()));
    const unsigned a = below(routers_.size());
    add_link(a, (a + 1 + below(routers_.size() - 1)) % routers_.size());

    Graph next{
        std::make_shared<GraphShape>(routers_, links_), EdgeCosts(std::vector<Cost>(2 * links_.size())), {}};
    for (EdgeIndex edge = 0; edge < next.costs.size(); ++edge) {
      const Edge& ends = next.shape->edges()[edge];
      const EdgeIndex old = graph.shape->edge_at({next.shape->id_of(ends.from), ends.port});
      next.costs.set(edge, old == kNoEdge ? 1 + below(max_cost_) : graph.costs[old]);
    }
    for (std::size_t node = 0; node < routers_.size(); ++node) {
      const auto old = graph.shape->node_of(next.shape->id_of(node));
      next.modes.push_back(old ? graph.modes[*old] : static_cast<Mode>(below(2)));
    }
    graph = next;
  }

  // Replaces all risk groups, which makes a new shape. Some draws put each link in a dozen.
  void draw_risk_groups(Graph& graph) {
    StatedLabels labels;
    for (unsigned group = below(below(4) == 0 ? 40 : 8); group > 0; --group) {
      for (unsigned members = 2 + below(4); members > 0; --members) {
        const Address end = graph.shape->near_end(below(graph.costs.size()));
        labels.risk_groups.push_back({std::to_string(group), end.router, {end.port}});
      }
    }
    graph.shape = std::make_shared<GraphShape>(routers_, links_, labels);
  }

 private:
  unsigned unused_id() {
    unsigned id = 1;
    while (std::count(routers_.begin(), routers_.end(), static_cast<RouterId>(id)) != 0) ++id;
    return id;
  }

  Address free_port(unsigned node) {
    for (;;) {
      const Address end{routers_[node], static_cast<PortNumber>(1 + below(40))};
      const auto uses = [&](const Link& link) { return link.a == end || link.b == end; };
      if (std::none_of(links_.begin(), links_.end(), uses)) return end;
    }
  }

  void add_link(unsigned a, unsigned b) {
    if (a != b) links_.push_back({free_port(a), free_port(b)});
  }

  void set_cost(Graph& graph, EdgeIndex edge) {
    graph.costs.set(edge, 1 + below(max_cost_));
    graph.costs.set(graph.shape->edges()[edge].reverse,
                    below(4) == 0 ? 1 + below(max_cost_) : graph.costs[edge]);
  }

  std::mt19937 random_;
  unsigned max_cost_;
  std::vector<RouterId> routers_;
  std::vector<Link> links_;
};

// Forwards hop by hop on distances from Floyd and Warshall's algorithm.
class HopByHop {
 public:
  explicit HopByHop(const Graph& graph) : graph_(graph) {
    const std::size_t count = graph.shape->node_count();
    distance_.assign(count, std::vector<Cost>(count, kFar));
    for (std::size_t node = 0; node < count; ++node) distance_[node][node] = 0;
    for (EdgeIndex edge = 0; edge < graph.costs.size(); ++edge) {
      Cost& known = distance_[graph.shape->edges()[edge].from][graph.shape->edges()[edge].to];
      known = std::min(known, graph.costs[edge]);
    }
    for (std::size_t via = 0; via < count; ++via) {
      for (auto& from : distance_) {
        for (std::size_t to = 0; to < count; ++to)
          from[to] = std::min(from[to], from[via] + distance_[via][to]);
      }
    }
  }

  Cost distance(NodeIndex from, NodeIndex to) const {
    return distance_[from][to] < kFar ? distance_[from][to] : kUnusable;
  }

  std::vector<EdgeIndex> route(NodeIndex from, NodeIndex to) const {
    std::vector<EdgeIndex> edges;
    while (from != to && distance_[from][to] < kFar) {
      EdgeIndex edge = graph_.shape->first_edge(from);
      while (!leads_to(edge, to)) ++edge;
      edges.push_back(edge);
      from = graph_.shape->edges()[edge].to;
    }
    return edges;
  }

 private:
  static constexpr Cost kFar = Cost{1} << 60;

  bool leads_to(EdgeIndex edge, NodeIndex to) const {
    const Edge& ends = graph_.shape->edges()[edge];
    return graph_.costs[edge] != kUnusable &&
           graph_.costs[edge] + distance_[ends.to][to] == distance_[ends.from][to];
  }

  Graph graph_;
  std::vector<std::vector<Cost>> distance_;
};

}  // namespace plantain::testing
