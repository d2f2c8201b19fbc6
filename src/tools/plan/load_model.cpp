#include "tools/plan/load_model.hpp"

#include <algorithm>
#include <deque>
#include <numeric>
#include <random>

#include "common/base/parallel.hpp"
#include "core/balance/balancer.hpp"
#include "core/balance/link_pricer.hpp"
#include "core/forward/stamping.hpp"
#include "lab/scenario/scenario.hpp"

namespace plantain {
namespace {

constexpr double kTickSeconds = LinkPricer::kInterval / 1.0s;
// The mean of packets' squared sizes over the mean of their sizes, for a usual mixture.
constexpr double kBytesOfVariance = 900;
constexpr double kPacedShare = 0.99;
constexpr double kTolerableLoss = 0.001;
constexpr double kLoadStep = 1.02;
constexpr int kTicksToSettle = 80;

struct Route {
  EdgePath edges;
  double own_share = 0;
  double transit_share = 0;
};

struct Source {
  Source(RouterId id, PathSettings settings) : keeper(id, settings), balancer(id, settings) {}

  PathKeeper keeper;
  Balancer balancer;
  std::shared_ptr<const PathTable> table = std::make_shared<PathTable>();
  std::vector<std::vector<Route>> routes;  // By egress.
  std::vector<double> own_traffic;         // Likewise, in the last tick.
  std::vector<double> transit_traffic;
};

// The share of `before` that `after` no longer has.
double share_moved(const std::vector<Route>& before, const std::vector<Route>& after, double Route::*share) {
  double moved = 0;
  for (const Route& route : before) {
    const auto kept = std::ranges::find(after, route.edges, &Route::edges);
    moved += std::max(route.*share - (kept != after.end() ? (*kept).*share : 0), 0.0);
  }
  return moved;
}

}  // namespace

struct LoadModel::State {
  std::size_t routers() const { return graph->shape->node_count(); }
  NodeIndex end_of(EdgeIndex edge) const { return graph->shape->edges()[edge].to; }

  void find_default_routes() {
    next_hops.assign(routers(), std::vector<EdgeIndex>(routers(), kNoEdge));
    in_parallel(settings.threads, routers(), [&](unsigned, std::size_t from) {
      const RouteTree tree(*graph, from);
      for (std::size_t to = 0; to < routers(); ++to) {
        if (tree[to].hops != 0) next_hops[to][from] = graph->shape->edge_at(from, tree[to].first_port);
      }
    });
  }

  EdgePath completed(EdgePath path, NodeIndex from, NodeIndex egress) const {
    for (NodeIndex at = path.empty() ? from : end_of(path.back()); next_hops[egress][at] != kNoEdge;
         at = end_of(path.back()))
      path.push_back(next_hops[egress][at]);
    return path;
  }

  // Where there is no explicit path for a kind of traffic, the default route has it all.
  std::vector<Route> routes_of(const PathGroup* group, NodeIndex from, NodeIndex egress) const {
    std::vector<Route> routes;
    if (!settings.has_any_ends && graph->modes[egress] == Mode::kLegacy) group = nullptr;
    for (const PathInfo& path : group != nullptr ? group->paths_without_hops() : std::vector<PathInfo>{})
      routes.push_back(
          {completed(edges_of(path.id, *graph->shape, from), from, egress), path.share, path.transit_share});
    const bool has_paths = !routes.empty();
    if (has_paths && group->moves_transit()) return routes;
    const EdgePath route = completed({}, from, egress);
    auto known = std::ranges::find(routes, route, &Route::edges);
    if (known == routes.end()) known = routes.insert(known, {route, has_paths ? 0.0 : 1.0});
    known->transit_share = 1;
    return routes;
  }

  // Returns the share of all traffic that it has moved.
  double run(NodeIndex node) {
    Source& source = *sources[node];
    if (is_changed) source.keeper.retarget(graph, graph, now);
    const Views views{graph, graph};
    while (now >= source.keeper.next_job()) {
      std::unique_ptr<PlanJob> job = source.keeper.take_job(now);
      if (!job) continue;
      job->run();
      source.keeper.finish_job(std::move(job));
    }
    source.balancer.advance(views, source.keeper.table(), now);
    if (std::unique_ptr<PlanJob> job = source.balancer.take_job(now)) {
      job->run();
      source.balancer.finish_job(std::move(job));
      source.balancer.advance(views, source.keeper.table(), now);
    }

    const std::shared_ptr<const PathTable> before = std::exchange(source.table, source.balancer.table());
    double moved = 0;
    for (std::size_t egress = 0; egress < routers() && (is_changed || before != source.table); ++egress) {
      const PathGroup* group = source.table->group(graph->shape->id_of(egress));
      if (!is_changed && group == before->group(graph->shape->id_of(egress))) continue;
      const std::vector<Route> old = std::exchange(source.routes[egress], routes_of(group, node, egress));
      moved +=
          source.own_traffic[egress] * share_moved(old, source.routes[egress], &Route::own_share) +
          source.transit_traffic[egress] * share_moved(old, source.routes[egress], &Route::transit_share);
    }
    return moved;
  }

  // Returns how much finds a path. What draws one that its trail bars draws again.
  double stamp(const std::vector<Route>& routes, double Route::*share, double amount,
               const std::vector<bool>& in_trail, std::vector<double>& sums) const {
    absl::InlinedVector<const Route*, kMaxPaths + 1> clear;
    double clear_share = 0;
    for (const Route& route : routes) {
      if (route.*share == 0 ||
          std::ranges::any_of(route.edges, [&](EdgeIndex edge) { return in_trail[end_of(edge)]; }))
        continue;
      clear.push_back(&route);
      clear_share += route.*share;
    }
    const double stamped = amount * (1 - std::pow(1 - clear_share, kMostDraws));
    for (const Route* route : clear) {
      for (const EdgeIndex edge : route->edges) sums[edge] += stamped * (route->*share) / clear_share;
    }
    return stamped;
  }

  // Traffic stays unstamped until a router has a path for it that is clear of its trail.
  void carry(NodeIndex from, NodeIndex egress, std::vector<double>& sums, std::vector<bool>& in_trail) const {
    double left = demands[egress][from];
    absl::InlinedVector<NodeIndex, 32> trail;
    for (NodeIndex at = from; left > 1e-15 && next_hops[egress][at] != kNoEdge;
         at = end_of(next_hops[egress][at])) {
      Source* source = sources[at].get();
      const PathGroup* group =
          source != nullptr ? source->table->group(graph->shape->id_of(egress)) : nullptr;
      if (source != nullptr) (at == from ? source->own_traffic : source->transit_traffic)[egress] += left;
      if (group != nullptr && (at == from || (settings.has_any_ends && group->moves_transit()))) {
        left -= stamp(source->routes[egress], at == from ? &Route::own_share : &Route::transit_share, left,
                      in_trail, sums);
      }
      sums[next_hops[egress][at]] += std::max(left, 0.0);
      in_trail[trail.emplace_back(at)] = true;
    }
    for (const NodeIndex node : trail) in_trail[node] = false;
  }

  // By edge, as a share of all traffic.
  std::vector<double> carry_all() const {
    std::vector<std::vector<double>> parts(settings.threads, std::vector<double>(capacities.size()));
    in_parallel(settings.threads, routers(), [&](unsigned thread, std::size_t egress) {
      for (const std::unique_ptr<Source>& source : sources) {
        if (source) source->own_traffic[egress] = source->transit_traffic[egress] = 0;
      }
      std::vector<bool> in_trail(routers());
      for (std::size_t from = 0; from < routers(); ++from) carry(from, egress, parts[thread], in_trail);
    });
    for (std::size_t part = 1; part < parts.size(); ++part)
      std::ranges::transform(parts[0], parts[part], parts[0].begin(), std::plus());
    return parts[0];
  }

  double total_cost() const {
    double total = 0;
    for (EdgeIndex edge = 0; edge < loads.size(); ++edge)
      total += loads[edge] > 0 ? loads[edge] * static_cast<double>(graph->costs[edge]) : 0;
    return total;
  }

  double room_on(EdgeIndex edge) const { return capacities[edge] * full_scale / load; }

  // Returns the reports that are new.
  std::vector<std::pair<RouterId, LoadReport>> price_links() {
    std::vector<std::pair<RouterId, LoadReport>> reports;
    const std::vector<EdgeIndex> last_risen = std::exchange(risen, {});
    for (std::size_t node = 0; node < routers(); ++node) {
      bool changed = false;
      LoadReport report;
      for (EdgeIndex edge = graph->shape->first_edge(node); edge < graph->shape->end_edge(node); ++edge) {
        const double bytes = loads[edge] * settings.bytes_per_second * kTickSeconds;
        LinkReading& reading = readings[edge];
        reading.rate = room_on(edge) * settings.bytes_per_second;
        reading.offered_bytes += bytes + chance(random) * std::sqrt(bytes * kBytesOfVariance);
        reading.refused_bytes += std::max(bytes - kPacedShare * reading.rate * kTickSeconds, 0.0);
        const std::uint16_t before = pricers[edge].price_for({}).steps;
        if (last_risen.size() > (std::ranges::binary_search(last_risen, edge) ? 1U : 0U))
          pricers[edge].note_rise_elsewhere();
        changed |= pricers[edge].note(reading, now);
        if (pricers[edge].price_for({}).steps > before) risen.push_back(edge);
        if (pricers[edge].has_price())
          report.push_back(pricers[edge].price_for(graph->shape->edges()[edge].port));
      }
      if (changed) reports.emplace_back(graph->shape->id_of(node), std::move(report));
    }
    return reports;
  }

  GraphPtr graph;
  std::vector<double> capacities;
  LoadModelSettings settings;
  std::vector<std::vector<double>> demands;       // By egress, then by source.
  std::vector<std::vector<EdgeIndex>> next_hops;  // Likewise.
  std::vector<std::unique_ptr<Source>> sources;   // Null for a legacy router.
  std::vector<EdgeIndex> risen;                   // The edges whose price rose in the last tick, in order.
  bool is_changed = true;
  Instant now{};

  double full_scale = 0;  // On capacities, for default routes just to fill the fullest link.
  double default_cost = 0;
  double load = 1;
  std::vector<double> loads;
  std::vector<LinkReading> readings;
  std::vector<LinkPricer> pricers;
  std::deque<std::vector<std::pair<RouterId, LoadReport>>> reports_on_their_way;
  std::mt19937_64 random{1};
  std::normal_distribution<double> chance;
};

LoadModel::LoadModel(GraphPtr graph, std::vector<double> capacities, const TrafficMatrix& traffic,
                     LoadModelSettings settings)
    : state_(new State{std::move(graph), std::move(capacities), settings}) {
  State& state = *state_;
  const std::size_t routers = state.routers();
  state.demands.resize(routers);
  for (std::size_t egress = 0; egress < routers; ++egress) {
    for (std::size_t from = 0; from < routers; ++from)
      state.demands[egress].push_back(traffic.share(from, egress));
  }
  state.find_default_routes();
  state.sources.resize(routers);
  state.loads = state.carry_all();
  state.default_cost = state.total_cost();
  for (EdgeIndex edge = 0; edge < state.loads.size(); ++edge)
    state.full_scale = std::max(state.full_scale, state.loads[edge] / state.capacities[edge]);
  state.readings.resize(state.loads.size());
  state.pricers.resize(state.loads.size());
  state.reports_on_their_way.resize(settings.report_ticks);

  in_parallel(settings.threads, routers, [&](unsigned, std::size_t node) {
    if (state.graph->modes[node] == Mode::kLegacy) return;
    auto& source = state.sources[node] =
        std::make_unique<Source>(state.graph->shape->id_of(node), settings.paths);
    source->keeper.retarget(state.graph, state.graph, state.now - 1h);
    source->routes.resize(routers);
    source->own_traffic.resize(routers);
    source->transit_traffic.resize(routers);
  });
}

LoadModel::~LoadModel() = default;

void LoadModel::set_load(double load) { state_->load = load; }

void LoadModel::change(GraphPtr graph) {
  state_->graph = std::move(graph);
  state_->is_changed = true;
  state_->find_default_routes();
}

LoadTick LoadModel::tick() {
  State& state = *state_;
  LoadTick result{.reports = state.reports_on_their_way.emplace_back(state.price_links()).size()};
  std::vector<double> moved(state.routers());
  in_parallel(state.settings.threads, state.routers(), [&](unsigned, std::size_t node) {
    if (!state.sources[node]) return;
    for (const auto& [origin, report] : state.reports_on_their_way.front()) {
      if (state.settings.follows_load) state.sources[node]->balancer.hear(origin, report);
    }
    moved[node] = state.run(node);
  });
  state.reports_on_their_way.pop_front();
  state.is_changed = false;
  state.loads = state.carry_all();
  state.now += LinkPricer::kInterval;

  result.moved_share = std::accumulate(moved.begin(), moved.end(), 0.0);
  result.mean_cost = state.total_cost() / state.default_cost;
  for (EdgeIndex edge = 0; edge < state.loads.size(); ++edge) {
    result.lost_share += std::max(state.loads[edge] - kPacedShare * state.room_on(edge), 0.0);
    result.fullest_link = std::max(result.fullest_link, state.loads[edge] / state.room_on(edge));
    result.priced_links += state.pricers[edge].has_price() ? 1 : 0;
  }
  return result;
}

std::vector<double> LoadModel::fullness() const {
  std::vector<double> shares = state_->loads;
  for (EdgeIndex edge = 0; edge < shares.size(); ++edge) shares[edge] /= state_->room_on(edge);
  return shares;
}

double LoadModel::most_load(double from) {
  const auto comes_to_carry = [this](double load) {
    set_load(load);
    for (int ticks = 0; ticks < kTicksToSettle; ++ticks) {
      if (tick().lost_share <= kTolerableLoss) return true;
    }
    return false;
  };
  double load = from;
  if (comes_to_carry(load)) {
    while (comes_to_carry(load * kLoadStep)) load *= kLoadStep;
  } else {
    while (!comes_to_carry(load /= kLoadStep)) {
    }
  }
  return load;
}

std::vector<double> edge_capacities(const Topology& topology, const GraphShape& shape) {
  const std::vector<double> by_link = capacities_of(topology);
  std::vector<double> capacities;
  for (const Edge& edge : shape.edges())
    capacities.push_back(by_link[topology.links_of(edge.from)[raw(edge.port) - 1]]);
  return capacities;
}

}  // namespace plantain
