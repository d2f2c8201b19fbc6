#include "tools/plan/load_model.hpp"

#include <algorithm>
#include <deque>
#include <numeric>
#include <random>

#include "common/base/parallel.hpp"
#include "core/balance/link_pricer.hpp"
#include "core/balance/price_scale.hpp"
#include "lab/scenario/scenario.hpp"
#include "tools/plan/steering_routers.hpp"

namespace plantain {
namespace {

constexpr double kTickSeconds = LinkPricer::kInterval / 1.0s;
// The mean of packets' squared sizes over the mean of their sizes, for a usual mixture.
constexpr double kBytesOfVariance = 900;
constexpr double kModelledPace = 0.99;
constexpr double kTolerableLoss = 0.001;
constexpr double kLoadStep = 1.02;
constexpr int kTicksToSettle = 80;

using Route = SteeringRouters::Route;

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

  void carry(NodeIndex from, NodeIndex egress, std::vector<double>& sums) {
    steering.carry(from, egress, demands[egress][from],
                   [&](EdgeSpan trail, const Route* stamped, double amount) {
                     for (const EdgeIndex edge : trail) {
                       sums[edge] += amount;
                       in_transit[egress][graph->shape->edges()[edge].to] += amount;
                     }
                     for (const EdgeIndex edge : stamped != nullptr ? EdgeSpan(stamped->edges) : EdgeSpan())
                       sums[edge] += amount;
                   });
  }

  // By edge, as a share of all traffic.
  std::vector<double> carry_all() {
    std::vector<std::vector<double>> parts(settings.threads, std::vector<double>(capacities.size()));
    in_parallel(settings.threads, routers(), [&](unsigned thread, std::size_t egress) {
      in_transit[egress].assign(routers(), 0);
      for (std::size_t from = 0; from < routers(); ++from) carry(from, egress, parts[thread]);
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
  LoadReports price_links() {
    LoadReports reports;
    const std::vector<EdgeIndex> last_risen = std::exchange(risen, {});
    for (std::size_t node = 0; node < routers(); ++node) {
      bool changed = false;
      LoadReport report;
      for (EdgeIndex edge = graph->shape->first_edge(node); edge < graph->shape->end_edge(node); ++edge) {
        const double bytes = loads[edge] * settings.bytes_per_second * kTickSeconds;
        LinkReading& reading = readings[edge];
        reading.rate = room_on(edge) * settings.bytes_per_second;
        reading.offered_bytes += bytes + chance(random) * std::sqrt(bytes * kBytesOfVariance);
        reading.refused_bytes += std::max(bytes - kModelledPace * reading.rate * kTickSeconds, 0.0);
        const std::uint16_t before = pricers[edge].price_for({}).steps;
        if (last_risen.size() > (std::ranges::binary_search(last_risen, edge) ? 1U : 0U))
          pricers[edge].note_rise_elsewhere();
        changed |= pricers[edge].note(reading, now);
        if (pricers[edge].price_for({}).steps > before) risen.push_back(edge);
        if (!pricers[edge].has_price()) continue;
        report.push_back(pricers[edge].price_for(graph->shape->edges()[edge].port));
      }
      if (changed) reports.emplace_back(graph->shape->id_of(node), std::move(report));
    }
    return reports;
  }

  GraphPtr graph;
  std::vector<double> capacities;
  LoadModelSettings settings;
  std::vector<std::vector<double>> demands;     // By egress, then by source.
  std::vector<std::vector<double>> in_transit;  // Likewise: what came unstamped in the last tick.
  SteeringRouters steering{graph, {}, settings.paths, settings.threads, settings.has_any_ends};
  std::vector<EdgeIndex> risen;  // The edges whose price rose in the last tick, in order.
  Instant now{};

  double full_scale = 0;  // On capacities, for default routes just to fill the fullest link.
  double default_cost = 0;
  double load = 1;
  std::vector<double> loads;
  std::vector<LinkReading> readings;
  std::vector<LinkPricer> pricers;
  std::deque<LoadReports> reports_on_their_way;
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
  state.in_transit.resize(routers);
  state.loads = state.carry_all();
  state.default_cost = state.total_cost();
  for (EdgeIndex edge = 0; edge < state.loads.size(); ++edge)
    state.full_scale = std::max(state.full_scale, state.loads[edge] / state.capacities[edge]);
  state.readings.resize(state.loads.size());
  state.pricers.resize(state.loads.size());
  state.reports_on_their_way.resize(settings.report_ticks);
}

LoadModel::~LoadModel() = default;

void LoadModel::set_load(double load) { state_->load = load; }

void LoadModel::change(GraphPtr graph) {
  state_->graph = std::move(graph);
  state_->steering.change(state_->graph);
}

LoadTick LoadModel::tick() {
  State& state = *state_;
  LoadTick result{.reports = state.reports_on_their_way.emplace_back(state.price_links()).size()};
  std::vector<double> moved(state.routers());
  if (!state.settings.follows_load) state.reports_on_their_way.front().clear();
  state.steering.advance(
      state.reports_on_their_way.front(), state.now,
      [&](NodeIndex router, NodeIndex egress, const auto& before, const auto& after) {
        moved[router] += state.demands[egress][router] * share_moved(before, after, &Route::own_share) +
                         state.in_transit[egress][router] * share_moved(before, after, &Route::transit_share);
      });
  state.reports_on_their_way.pop_front();
  state.loads = state.carry_all();
  state.now += LinkPricer::kInterval;

  result.moved_share = std::accumulate(moved.begin(), moved.end(), 0.0);
  result.mean_cost = state.total_cost() / state.default_cost;
  for (EdgeIndex edge = 0; edge < state.loads.size(); ++edge) {
    result.lost_share += std::max(state.loads[edge] - kModelledPace * state.room_on(edge), 0.0);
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
    capacities.push_back(topology.live_capacity(edge).value_or(by_link[topology.link_of(edge)]));
  return capacities;
}

}  // namespace plantain
