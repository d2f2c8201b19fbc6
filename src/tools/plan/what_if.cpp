#include "tools/plan/what_if.hpp"

#include <fmt/core.h>

#include <cmath>
#include <set>

#include "common/base/parallel.hpp"
#include "core/balance/price_scale.hpp"
#include "tools/plan/capacity.hpp"
#include "tools/plan/link_room.hpp"
#include "tools/plan/planned_flows.hpp"
#include "tools/plan/pricing_routers.hpp"

namespace plantain {
namespace {

using Flows = std::vector<const SampledPair*>;

constexpr double kUnlimitedMbps = 1e18;
constexpr int kMostThinnings = 200;
// In upgraded routers times routers times questions: one question about 500 routers, all upgraded.
constexpr std::size_t kMostBalancing = 250'000;
// The loss is steady once it has varied by no more than this share of all traffic for so many readings.
constexpr double kSteadyLoss = 0.001;
constexpr std::size_t kSteadyReadings = 5s / LinkPricer::kInterval;
constexpr std::size_t kMostReadings = 30s / LinkPricer::kInterval;

// About `count` of them, drawn by size, each of which stands for those that were passed over.
std::vector<SampledPair> sample_of(std::span<const SampledPair* const> flows, std::size_t count) {
  double total = 0;
  for (const SampledPair* flow : flows) total += flow->share;
  const double step = flows.size() > count ? total / static_cast<double>(count) : 0;
  std::vector<SampledPair> sample;
  double due = step / 2;
  for (const SampledPair* flow : flows) {
    due += std::min(flow->share, step);
    if (due < step) continue;
    due -= step;
    sample.emplace_back(*flow).share = std::max(flow->share, step);
  }
  return sample;
}

void add_all(std::span<const SampledPair> more, Flows& flows) {
  for (const SampledPair& flow : more) flows.push_back(&flow);
}

// Returns those that cross an edge which is fuller than `limit`, and leaves the others.
Flows take_crowded(Flows& flows, const EdgeLoads& fullness, double limit) {
  const auto first = std::stable_partition(flows.begin(), flows.end(), [&](const SampledPair* flow) {
    return std::ranges::none_of(flow->route, [&](EdgeIndex edge) { return fullness[edge] > limit; });
  });
  Flows crowded(first, flows.end());
  flows.erase(first, flows.end());
  return crowded;
}

// Each edge passes on only its share in `passing`.
void add_loads(const Flows& flows, std::span<const double> room, std::span<const double> passing,
               Throughput& sums) {
  for (const SampledPair* flow : flows) {
    double left = flow->share;
    for (const EdgeIndex edge : flow->route) {
      sums.arriving[edge] += left;
      sums.fullness[edge] += left * flow->room / room[edge];
      left *= passing[edge];
    }
  }
}

// As if no link dropped anything.
void offer(const Flows& flows, std::span<const double> room, Throughput& sums) {
  sums.arriving = sums.fullness = EdgeLoads(room.size());
  add_loads(flows, room, std::vector<double>(room.size(), 1), sums);
}

// Those that drop most come first.
std::vector<EdgeIndex> full_edges(const Throughput& sums) {
  constexpr double kBeyondRounding = 1.00001;
  std::vector<EdgeIndex> full;
  for (EdgeIndex edge = 0; edge < sums.fullness.size(); ++edge) {
    if (sums.fullness[edge] > kBeyondRounding) full.push_back(edge);
  }
  std::ranges::stable_sort(full, std::greater(), [&](EdgeIndex edge) { return sums.dropped_on(edge); });
  return full;
}

// Adds what reaches each edge and what is dropped, when each passes on only what it has room for.
void add_thinned(const Flows& crowded, std::span<const double> room, Throughput& sums) {
  const Throughput others = sums;
  std::vector<double> passing(room.size(), 1);
  double largest_step = 1;
  for (int round = 0; round < kMostThinnings && largest_step > 1e-7; ++round) {
    add_loads(crowded, room, passing, sums = others);
    largest_step = 0;
    for (EdgeIndex edge = 0; edge < room.size(); ++edge) {
      sums.arriving[edge] = std::max(sums.arriving[edge], 0.0);
      const double step = 1 / std::max(sums.fullness[edge], 1.0) - passing[edge];
      largest_step = std::max(largest_step, std::abs(step) / passing[edge]);
      passing[edge] += step / 2;  // Links that feed each other would swing with whole steps.
    }
  }
  for (const EdgeIndex edge : full_edges(sums)) sums.dropped += sums.dropped_on(edge);
}

void carry(Flows flows, std::span<const double> room, Throughput& sums) {
  offer(flows, room, sums);
  sums.dropped = 0;
  if (full_edges(sums).empty()) return;
  const Flows crowded = take_crowded(flows, sums.fullness, 1);
  offer(flows, room, sums);
  add_thinned(crowded, room, sums);
}

void add_steered_flows(const SteeringRouters& routers, const Demand& demand,
                       std::vector<SampledPair>& flows) {
  routers.carry(demand.from, demand.to, demand.mbps,
                [&](EdgeSpan trail, const SteeringRouters::Route* stamped, double mbps) {
                  SampledPair& flow =
                      flows.emplace_back(SampledPair{.share = mbps, .route = {trail.begin(), trail.end()}});
                  if (stamped != nullptr)
                    flow.route.insert(flow.route.end(), stamped->edges.begin(), stamped->edges.end());
                  flow.room = room_needed(demand.packet_bytes, flow.route.size(),
                                          stamped != nullptr ? stamped->id_bytes : 0);
                  flow.unstamped = unstamped_hops(trail, stamped);
                });
}

}  // namespace

struct WhatIf::Routing {
  Graph graph;
  std::vector<std::vector<SampledPair>> replanned;
  Flows flows;
  Throughput throughput;
};

WhatIf::WhatIf(const Topology& topology, std::vector<Mode> modes, std::span<const double> capacities,
               std::span<const Demand> demands, std::uint16_t mtu)
    : topology_(topology),
      graph_(common_view(topology, std::move(modes))),
      views_(topology),
      demands_(graph_.modes.size()),
      flows_(graph_.modes.size()) {
  const bool has_headers =
      std::ranges::any_of(demands, [](const Demand& each) { return each.packet_bytes > 0; });
  for (const Edge& each : graph_.shape->edges()) {
    capacities_.push_back(topology.live_capacity(each).value_or(capacities[topology.link_of(each)]));
    const double mbps = std::min(capacities_.back(), kUnlimitedMbps);
    room_.push_back(has_headers ? share_for_records(mtu) * pace_for(mbps * 1e6 / 8) * 8 / 1e6 : mbps);
  }
  for (const Demand& demand : demands) demands_[demand.from].push_back(demand);
  const BundleShares bundles(graph_, capacities_);
  in_parallel(usable_cores(), flows_.size(), [&](unsigned, std::size_t source) {
    flows_[source] = split(planned_flows(views_.of(source, graph_), demands_[source]), bundles);
  });
}

// It plans anew only the demands that the failures touch.
WhatIf::Routing WhatIf::route_without(std::span<const Failure> failures) const {
  Routing routing{graph_};
  std::vector<char> has_failed(room_.size());
  for (const Failure& failure : failures) {
    for (const LinkIndex link : failure.links) {
      const EdgeIndex out = graph_.shape->edge_at(topology_.links()[link].a, topology_.links()[link].port_a);
      for (const EdgeIndex each : {out, edge(out).reverse}) {
        routing.graph.costs.set(each, kUnusable);
        has_failed[each] = 1;
      }
    }
  }
  const BundleShares bundles(routing.graph, capacities_);
  for (std::size_t source = 0; source < flows_.size(); ++source) {
    std::set<RouterIndex> touched;
    for (const SampledPair& flow : flows_[source]) {
      if (flow.route.empty() ||
          std::ranges::any_of(flow.route, [&](EdgeIndex each) { return has_failed[each] != 0; }))
        touched.insert(flow.to);
    }
    for (const SampledPair& flow : flows_[source]) {
      if (!touched.contains(flow.to)) routing.flows.push_back(&flow);
    }
    if (touched.empty()) continue;
    std::vector<Demand> broken;
    std::ranges::copy_if(demands_[source], std::back_inserter(broken),
                         [&](const Demand& demand) { return touched.contains(demand.to); });
    add_all(routing.replanned.emplace_back(
                split(planned_flows(views_.of(source, routing.graph), broken), bundles)),
            routing.flows);
  }

  Throughput& sums = routing.throughput;
  offer(routing.flows, room_, sums);
  for (const SampledPair* flow : routing.flows) {
    sums.offered += flow->share;
    if (!flow->route.empty()) continue;
    sums.unroutable += flow->share;
    const auto is_an_end = [&](const Failure& failure) {
      return failure.router == flow->from || failure.router == flow->to;
    };
    if (std::ranges::any_of(failures, is_an_end)) sums.of_failed_routers += flow->share;
  }
  return routing;
}

void WhatIf::balance(Routing& routing, Effort effort) const {
  Throughput& sums = routing.throughput;
  SteeringRouters steering(std::make_shared<Graph>(routing.graph), views_, {}, effort.threads);
  PricingRouters pricing(routing.graph, capacities_);
  const BundleShares bundles(routing.graph, capacities_);
  std::vector<SampledPair> steered;
  std::vector<double> losses;
  std::vector<Throughput> late_states;
  for (Instant now{}; losses.size() < kMostReadings; now += LinkPricer::kInterval) {
    std::atomic<bool> has_moved = false;
    steering.advance(pricing.advance(sums.fullness, now), now,
                     [&](const auto&... /*change*/) { has_moved = true; });
    if (has_moved) {
      steered.clear();
      for (const std::vector<Demand>& own : demands_) {
        for (const Demand& demand : own) add_steered_flows(steering, demand, steered);
      }
      steered = split(std::move(steered), bundles);
      Flows flows;
      add_all(steered, flows);
      carry(std::move(flows), room_, sums);
    }
    if (sums.dropped == 0 && effort.until == SteerUntil::kAllFits) return;
    losses.push_back(sums.dropped);
    if (losses.size() < kSteadyReadings) continue;
    const auto [least, most] = std::ranges::minmax(std::span(losses).last(kSteadyReadings));
    if (most - least <= kSteadyLoss * sums.offered) return;
    if (2 * losses.size() > kMostReadings) late_states.push_back(sums);
  }
  std::ranges::sort(late_states, {}, &Throughput::dropped);
  sums = late_states[late_states.size() / 2];
  sums.has_converged = false;
}

void WhatIf::estimate(Routing& routing, SteerUntil until) const {
  Throughput& sums = routing.throughput;
  std::vector<SampledPair> crowded = sample_of(take_crowded(routing.flows, sums.fullness, load_aimed_at(0)),
                                               until == SteerUntil::kAtRest ? kFineSample : kRoughSample);
  EdgeLoads loads(room_.size());
  std::ranges::transform(sums.fullness, room_, loads.begin(), std::multiplies());
  // Only what moves has the sample's error.
  for (SampledPair& flow : crowded) {
    for (const EdgeIndex each : flow.route) {
      sums.arriving[each] -= flow.share;
      sums.fullness[each] -= flow.share * flow.room / room_[each];
    }
    flow.share *= flow.room;
  }
  SteeredFlows steered = steer_by_prices(routing.graph, views_, room_, std::move(loads), crowded, until);
  steered.flows = split(std::move(steered.flows), BundleShares(routing.graph, capacities_));
  for (SampledPair& flow : steered.flows) flow.share /= flow.room;
  Flows flows;
  add_all(steered.flows, flows);
  add_thinned(flows, room_, sums);
  sums.is_estimate = true;
  sums.has_converged = steered.has_converged;
}

Throughput WhatIf::answer(std::span<const Failure> failures, Effort effort) const {
  Routing routing = route_without(failures);
  const double limit = effort.until == SteerUntil::kAtRest ? load_aimed_at(0) : 1;
  const std::size_t upgraded = std::ranges::count(graph_.modes, Mode::kMultipath);
  if (upgraded == 0 ||
      std::ranges::none_of(routing.throughput.fullness, [&](double each) { return each > limit; })) {
    carry(std::move(routing.flows), room_, routing.throughput);
  } else if (upgraded * graph_.modes.size() * effort.questions <= kMostBalancing) {
    balance(routing, effort);
  } else {
    estimate(routing, effort.until);
  }
  return std::move(routing.throughput);
}

Throughput WhatIf::without(std::span<const Failure> failures) const {
  return answer(failures, {SteerUntil::kAtRest, 1, usable_cores()});
}

std::vector<FailureCost> WhatIf::each_failure(const Progress& progress) const {
  const std::vector<Failure> failures = single_failures(topology_);
  std::vector<FailureCost> costs(failures.size());
  in_parallel(usable_cores(), failures.size(), [&](unsigned worker, std::size_t index) {
    if (worker == 0) progress(fmt::format("failure {} of {}", index + 1, failures.size()));
    Throughput result = answer({&failures[index], 1}, {SteerUntil::kAllFits, failures.size(), 1});
    std::vector<EdgeIndex> full = full_edges(result);
    result.arriving = EdgeLoads();
    result.fullness = EdgeLoads();
    costs[index] = {failures[index], std::move(result), std::move(full)};
  });
  std::ranges::stable_sort(costs, std::greater(), [](const FailureCost& cost) {
    return std::pair(cost.throughput.lost() - cost.throughput.of_failed_routers, cost.throughput.lost());
  });
  return costs;
}

}  // namespace plantain
