// Hashed IDs against self-decoding IDs, on one topology, rollout, traffic and set of changes.
// Usage: hashed_ids TOPOLOGY UPGRADED_SHARE [K]
#include <fmt/format.h>

#include <map>

#include "core/paths/path_keeper.hpp"
#include "hashed_tables.hpp"
#include "lab/traffic/traffic_model.hpp"
#include "tools/plan/census.hpp"

namespace plantain {
namespace {

constexpr std::size_t kChanges = 120;
constexpr std::size_t kPackets = 5000;

struct View {
  GraphPtr graph;
  std::map<NodeIndex, HashedPaths> hashed;                       // By destination.
  std::map<NodeIndex, std::shared_ptr<const PathTable>> tables;  // By source.
};

// Returns the milliseconds that one router spends.
double compute_hashed(View& view, std::size_t k) {
  const Instant start = std::chrono::steady_clock::now();
  for (const NodeIndex node : upgraded_routers(*view.graph))
    view.hashed.try_emplace(node, *view.graph, node, k);
  return to_seconds(std::chrono::steady_clock::now() - start) * 1e3;
}

void run_jobs(PathKeeper& keeper) {
  while (keeper.next_job() != kNever) {
    std::unique_ptr<PlanJob> job = keeper.take_job(keeper.next_job());
    if (!job) continue;
    job->run();
    keeper.finish_job(std::move(job));
  }
}

bool hashed_spreads(const View& view, NodeIndex source, NodeIndex destination) {
  const HashedPaths& held = view.hashed.at(destination);
  std::vector<EdgePath> paths(held.count(source));
  for (std::size_t a = 0; a < paths.size(); ++a) {
    for (const auto& hop : held.hops(held.entry(source, a))) paths[a].push_back(hop.edge);
    for (std::size_t b = 0; b < a; ++b) {
      if (!share_link(*view.graph->shape, paths[a], paths[b])) return true;
    }
  }
  return false;
}

// One packet's fate while each router holds the old view or the new, as a coin decides.
class Journey {
 public:
  Journey(const View& before, const View& after, std::uint64_t draw) : views_{&before, &after}, draw_(draw) {}

  bool keeps_hashed_path(const PacketPlan& packet) const {
    const HashedPaths& at_source = view(packet.source).hashed.at(packet.destination);
    if (at_source.count(packet.source) == 0) return false;
    for (const auto& hop :
         at_source.hops(at_source.entry(packet.source, draw_ % at_source.count(packet.source)))) {
      const Graph& graph = *view(hop.node).graph;
      const HashedPaths& here = view(hop.node).hashed.at(packet.destination);
      const bool follows = graph.modes[hop.node] == Mode::kLegacy
                               ? here.default_edge(graph, hop.node) == hop.edge
                               : here.look_up(hop.node, hop.id) != nullptr;
      if (!follows || !is_up(hop.edge)) return false;
    }
    return true;
  }

  bool keeps_self_decoding_path(const PacketPlan& packet, Ball& ball) const {
    const PathTable& table = *view(packet.source).tables.at(packet.source);
    const std::vector<PathInfo> paths = table.paths(router_id(packet.destination));
    if (paths.empty()) return false;
    const std::vector<PathHop>& hops =
        paths[table.group(router_id(packet.destination))->path_for(draw_)].hops;
    for (std::size_t hop = 0; hop < hops.size(); ++hop) {
      const NodeIndex node = router_index(hops[hop].router);
      const Graph& graph = *view(node).graph;
      const EdgeIndex edge = graph.shape->edge_at(node, hops[hop].port);
      if (!is_up(edge)) return false;
      std::size_t last = hop;
      while (last + 1 < hops.size() && hops[last].mode == Mode::kLegacy &&
             hops[last + 1].mode == Mode::kLegacy)
        ++last;
      if (last == hop) continue;
      ball.fill(graph, router_index(hops[last].router), Ball::Direction::kToCentre, kUnusable - 1);
      if (ball.next_hop(graph, node) != edge) return false;
    }
    return true;
  }

 private:
  const View& view(std::size_t node) const { return *views_[scramble(draw_ + node) % 2]; }
  bool is_up(EdgeIndex edge) const { return views_[1]->graph->costs[edge] != kUnusable; }

  std::array<const View*, 2> views_;
  std::uint64_t draw_;
};

struct Downgrades {
  double packets = 0;
  double hashed = 0;
  double self_decoding = 0;

  void add(const View& before, const View& after, const std::vector<PacketPlan>& traffic, Random& random) {
    Ball ball;
    for (const PacketPlan& packet : traffic) {
      const Journey journey(before, after, random.next());
      ++packets;
      hashed += journey.keeps_hashed_path(packet) ? 0 : 1;
      self_decoding += journey.keeps_self_decoding_path(packet, ball) ? 0 : 1;
    }
  }

  std::string text() const {
    return fmt::format("hashed {:.3f}%, self-decoding {:.3f}%", 100 * hashed / packets,
                       100 * self_decoding / packets);
  }
};

// Of the lab's skewed traffic, some packets between upgraded routers.
std::vector<PacketPlan> draw_packets(const Topology& topology, const Graph& graph) {
  const TrafficModel model(
      {.topology = topology, .duration = 10s, .traffic = {.flows = 2'000'000, .pps = 200'000}});
  std::vector<PacketPlan> packets;
  for (std::size_t stream = 0; stream < model.streams().size(); ++stream) {
    for (std::uint64_t number = model.count_due(stream, 2s); number-- > 0;) {
      const PacketPlan packet = model.describe(packet_id(stream, number));
      if (is_bulk(packet.kind) && graph.modes[packet.source] == Mode::kMultipath &&
          graph.modes[packet.destination] == Mode::kMultipath) {
        packets.push_back(packet);
      }
    }
  }
  Random(1).shuffle(packets);
  packets.resize(std::min(packets.size(), kPackets));
  return packets;
}

void print_stable(const View& view) {
  double pairs = 0;
  double hashed = 0;
  double self_decoding = 0;
  double id_bytes = 0;
  for (const auto& [source, table] : view.tables) {
    for (const NodeIndex destination : upgraded_routers(*view.graph)) {
      const PairStatus status = table->status(router_id(destination));
      if (destination == source || status == PairStatus::kNoDisjointPaths) continue;
      ++pairs;
      hashed += hashed_spreads(view, source, destination) ? 1 : 0;
      self_decoding += status == PairStatus::kFound ? 1 : 0;
      for (const PathInfo& path : table->paths(router_id(destination))) {
        id_bytes += path.share * static_cast<double>(path.id.size());
      }
    }
  }
  fmt::print("pairs that spread: hashed {:.1f}%, self-decoding {:.1f}%; ID bytes: 4 and {:.1f}\n",
             100 * hashed / pairs, 100 * self_decoding / pairs, id_bytes / pairs);
}

// The share of destinations for which some router's entries differ: the least that any repair must redo.
double share_changed(const View& before, const View& after) {
  double changed = 0;
  for (const auto& [destination, old] : before.hashed) {
    bool differs = false;
    for (std::size_t node = 0; node < before.graph->modes.size(); ++node) {
      for (std::size_t nth = 0; nth < old.count(node); ++nth) {
        differs |= after.hashed.at(destination).look_up(node, old.entry(node, nth).id) == nullptr;
      }
    }
    changed += differs ? 1 : 0;
  }
  return changed / static_cast<double>(before.hashed.size());
}

void compare(const Topology& topology, double share, std::size_t k) {
  Graph graph = to_graph(topology);
  graph.modes = draw_modes(graph.modes.size(), share, 1);
  View healthy{std::make_shared<const Graph>(graph)};
  double hashed_ms = compute_hashed(healthy, k);
  std::map<NodeIndex, PathKeeper> keepers;
  for (const NodeIndex node : upgraded_routers(graph)) {
    PathKeeper& keeper = keepers.try_emplace(node, router_id(node), PathSettings{}).first->second;
    keeper.retarget(healthy.graph, healthy.graph, {});
    run_jobs(keeper);
    healthy.tables[node] = keeper.table();
  }
  print_stable(healthy);

  const std::vector<PacketPlan> packets = draw_packets(topology, graph);
  Random random(1);
  std::map<std::string, Downgrades> downgrades;
  downgrades["stable"].add(healthy, healthy, packets, random);
  double changed = 0;
  for (std::size_t change = 0; change < kChanges; ++change) {
    Graph broken = graph;
    const bool fails = change % 2 == 0;
    const EdgeIndex edge = random.below(graph.costs.size());
    for (const EdgeIndex each : {edge, graph.shape->edges()[edge].reverse}) {
      broken.costs.set(each, fails ? kUnusable : 10 * broken.costs[each]);
    }
    View view{std::make_shared<const Graph>(broken)};
    hashed_ms += compute_hashed(view, k);
    for (auto& [node, keeper] : keepers) {
      keeper.retarget(view.graph, view.graph, {});
      view.tables[node] = keeper.table();
      keeper.retarget(healthy.graph, healthy.graph, {});
    }
    changed += share_changed(healthy, view);
    downgrades[fails ? "failure" : "cost up"].add(healthy, view, packets, random);
    downgrades[fails ? "repair" : "cost down"].add(view, healthy, packets, random);
  }
  for (const auto& [kind, counts] : downgrades) fmt::print("off their path, {}: {}\n", kind, counts.text());
  fmt::print("hashed: {:.0f} ms per router per change; {:.0f}% of destinations change\n",
             hashed_ms / (kChanges + 1), 100 * changed / kChanges);
}

}  // namespace
}  // namespace plantain

int main(int argc, char** argv) try {
  const std::vector<std::string> arguments(argv + 1, argv + argc);
  plantain::compare(plantain::load_topology(arguments.at(0)), std::stod(arguments.at(1)),
                    arguments.size() > 2 ? std::stoul(arguments[2]) : 8);
} catch (const std::exception& error) {
  std::puts(error.what());
  return 2;
}
