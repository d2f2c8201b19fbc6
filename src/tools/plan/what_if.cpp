#include "tools/plan/what_if.hpp"

#include <fmt/core.h>

#include <cmath>

#include "common/base/parallel.hpp"
#include "core/balance/price_scale.hpp"
#include "core/wire/data_record.hpp"
#include "core/wire/datagram.hpp"
#include "tools/plan/capacity.hpp"
#include "tools/plan/planned_flows.hpp"

namespace plantain {
namespace {

// Of a full link's capacity: it is paced a hundredth below that, and its datagrams of 1,500 bytes have
// headers.
constexpr double kShareForRecords = 0.99 * (1500 - 28 - kHeaderSize - sizeof(DataPrefix) - kTagSize) / 1500;
// A record's header, and a usual trail and path ID.
constexpr double kBytesBesidePacket = sizeof(RecordHeader) + 4 * kTrailHopSize + 8;
constexpr double kUnlimitedMbps = 1e18;
constexpr int kMostThinnings = 200;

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

void add_load(const SampledPair& flow, double sign, EdgeLoads& loads) {
  for (const EdgeIndex edge : flow.route) loads[edge] += sign * flow.share;
}

// What reaches each edge, when each passes on only what it has room for. `others` cross no full edge.
EdgeLoads thinned(std::span<const SampledPair> flows, const EdgeLoads& others, std::span<const double> room) {
  std::vector<double> passing(room.size(), 1);
  for (int round = 0;; ++round) {
    EdgeLoads arriving = others;
    for (const SampledPair& flow : flows) {
      double left = flow.share;
      for (const EdgeIndex edge : flow.route) arriving[edge] += std::exchange(left, left * passing[edge]);
    }
    double largest_step = 0;
    for (EdgeIndex edge = 0; edge < room.size(); ++edge) {
      arriving[edge] = std::max(arriving[edge], 0.0);
      const double step = room[edge] / std::max(arriving[edge], room[edge]) - passing[edge];
      largest_step = std::max(largest_step, std::abs(step) / passing[edge]);
      passing[edge] += step / 2;  // Links that feed each other would swing with whole steps.
    }
    if (largest_step < 1e-7 || round == kMostThinnings) return arriving;
  }
}

}  // namespace

struct WhatIf::Routing {
  Graph graph;
  std::vector<std::vector<SampledPair>> replanned;
  std::vector<const SampledPair*> flows;
  Throughput throughput;  // As if every link had room.
};

WhatIf::WhatIf(const Topology& topology, std::vector<Mode> modes, std::vector<double> capacities,
               std::span<const Demand> demands, double packet_bytes)
    : topology_(topology),
      graph_(to_graph(topology)),
      capacities_(std::move(capacities)),
      flows_(modes.size()) {
  graph_.modes = std::move(modes);
  const double usable =
      packet_bytes > 0 ? kShareForRecords * packet_bytes / (packet_bytes + kBytesBesidePacket) : 1;
  for (EdgeIndex edge = 0; edge < graph_.costs.size(); ++edge)
    room_.push_back(std::min(usable * capacity_of(edge), kUnlimitedMbps));
  std::vector<std::vector<Demand>> by_source(flows_.size());
  for (const Demand& demand : demands) by_source[demand.from].push_back(demand);
  in_parallel(usable_cores(), flows_.size(), [&](unsigned, std::size_t source) {
    flows_[source] = planned_flows(graph_, by_source[source]);
  });
}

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
  const auto is_broken = [&](const SampledPair& flow) {
    return std::ranges::any_of(flow.route, [&](EdgeIndex each) { return has_failed[each] != 0; });
  };
  for (const std::vector<SampledPair>& own : flows_) {
    std::vector<Demand> broken;
    for (auto flow = own.begin(); flow != own.end();) {
      const auto end =
          std::find_if(flow, own.end(), [&](const SampledPair& next) { return next.to != flow->to; });
      const bool is_touched = std::any_of(flow, end, is_broken);
      if (is_touched) broken.push_back({flow->from, flow->to});
      for (; flow != end; ++flow)
        is_touched ? void(broken.back().mbps += flow->share) : routing.flows.push_back(&*flow);
    }
    for (const SampledPair& flow : routing.replanned.emplace_back(planned_flows(routing.graph, broken)))
      routing.flows.push_back(&flow);
  }

  Throughput& sums = routing.throughput;
  sums.arriving.resize(room_.size());
  for (const SampledPair* flow : routing.flows) {
    sums.offered += flow->share;
    add_load(*flow, 1, sums.arriving);
    if (!flow->route.empty()) continue;
    sums.unroutable += flow->share;
    const auto is_an_end = [&](const Failure& failure) {
      return failure.router == flow->from || failure.router == flow->to;
    };
    if (std::ranges::any_of(failures, is_an_end)) sums.of_failed_routers += flow->share;
  }
  return routing;
}

Throughput WhatIf::carry(Routing routing, SteerUntil until) const {
  Throughput result = std::move(routing.throughput);
  EdgeLoads& loads = result.arriving;
  std::erase_if(routing.flows, [&](const SampledPair* flow) {
    return std::ranges::none_of(flow->route,
                                [&](EdgeIndex each) { return loads[each] > load_aimed_at(0) * room_[each]; });
  });
  const std::vector<SampledPair> crowded =
      sample_of(routing.flows, until == SteerUntil::kAtRest ? kFineSample : kRoughSample);
  const std::vector<SampledPair> steered = steer_by_prices(routing.graph, room_, loads, crowded, until);
  for (const SampledPair& flow : crowded) add_load(flow, -1, loads);
  loads = thinned(steered, loads, room_);
  for (const EdgeIndex each : full_edges(loads)) result.dropped += loads[each] - room_[each];
  return result;
}

std::vector<EdgeIndex> WhatIf::full_edges(const EdgeLoads& loads) const {
  constexpr double kBeyondRounding = 1.00001;
  std::vector<EdgeIndex> full;
  for (EdgeIndex each = 0; each < loads.size(); ++each) {
    if (loads[each] > kBeyondRounding * room_[each]) full.push_back(each);
  }
  std::ranges::stable_sort(full, {}, [&](EdgeIndex each) { return room_[each] - loads[each]; });
  return full;
}

Throughput WhatIf::without(std::span<const Failure> failures) const {
  return carry(route_without(failures), SteerUntil::kAtRest);
}

std::vector<FailureCost> WhatIf::each_failure(const Progress& progress) const {
  const std::vector<Failure> failures = single_failures(topology_);
  std::vector<FailureCost> costs(failures.size());
  in_parallel(usable_cores(), failures.size(), [&](unsigned worker, std::size_t index) {
    if (worker == 0) progress(fmt::format("failure {} of {}", index + 1, failures.size()));
    Routing routing = route_without({&failures[index], 1});
    const bool fits = full_edges(routing.throughput.arriving).empty();
    Throughput result =
        fits ? std::move(routing.throughput) : carry(std::move(routing), SteerUntil::kAllFits);
    std::vector<EdgeIndex> full = full_edges(std::exchange(result.arriving, {}));
    costs[index] = {failures[index], std::move(result), std::move(full)};
  });
  std::ranges::stable_sort(costs, std::greater(), [](const FailureCost& cost) {
    return std::pair(cost.throughput.lost() - cost.throughput.of_failed_routers, cost.throughput.lost());
  });
  return costs;
}

}  // namespace plantain
