// What each link carries and what is lost, in Mbit/s, with the whole network or without parts of it.
//
// Every demand takes the paths and shares that its router would plan. If a link is then nearly full, the
// routers' own pricing and balancing run until the loss is steady. Where that would take too long, the
// outcome is estimated. What a link cannot carry is dropped there, and loads no later one.
#pragma once

#include "common/base/progress.hpp"
#include "tools/plan/failure.hpp"
#include "tools/plan/price_equilibrium.hpp"

namespace plantain {

// Rates are those of customers' IP packets.
struct Throughput {
  double offered = 0;
  double unroutable = 0;
  double of_failed_routers = 0;  // The part of that which they send or receive themselves.
  double dropped = 0;            // By full links.
  EdgeLoads arriving;            // At each edge's queue.
  EdgeLoads fullness;            // The same, with its headers, as a share of what the edge can send.
  bool is_estimate = false;
  bool has_converged = true;

  double lost() const { return unroutable + dropped; }
  double carried_on(EdgeIndex edge) const { return arriving[edge] / std::max(fullness[edge], 1.0); }
  double dropped_on(EdgeIndex edge) const { return arriving[edge] - carried_on(edge); }
};

struct FailureCost {
  Failure failure;
  Throughput throughput;  // Without the edges' figures.
  std::vector<EdgeIndex> full_edges;
};

class WhatIf {
 public:
  // `capacities` are by link, in Mbit/s on the wire, and infinite if not known.
  WhatIf(const Topology& topology, std::vector<Mode> modes, std::span<const double> capacities,
         std::span<const Demand> demands, std::uint16_t mtu);

  Throughput without(std::span<const Failure> failures) const;
  // The worst first, not counting a failed router's own traffic.
  std::vector<FailureCost> each_failure(const Progress& progress) const;

  const Topology& topology() const { return topology_; }
  const Edge& edge(EdgeIndex index) const { return graph_.shape->edges()[index]; }
  double capacity_of(EdgeIndex index) const { return capacities_[index]; }

 private:
  struct Routing;
  struct Effort {
    SteerUntil until;
    std::size_t questions;  // That are asked in all.
    unsigned threads;
  };

  Throughput answer(std::span<const Failure> failures, Effort effort) const;
  Routing route_without(std::span<const Failure> failures) const;
  void balance(Routing& routing, Effort effort) const;
  void estimate(Routing& routing, SteerUntil until) const;

  const Topology& topology_;
  Graph graph_;
  OwnViews views_;
  std::vector<double> capacities_;               // By edge.
  std::vector<double> room_;                     // Likewise, for records.
  std::vector<std::vector<Demand>> demands_;     // By source.
  std::vector<std::vector<SampledPair>> flows_;  // Likewise.
};

// `costs` is null unless each failure was tried. The text shows only the first few entries of each long list.
struct LoadPlan {
  const WhatIf& network;
  std::vector<Failure> without;
  Throughput throughput;
  std::optional<std::vector<FailureCost>> costs;
};
std::string to_text(const LoadPlan& plan);
std::string to_json(const LoadPlan& plan);

}  // namespace plantain
