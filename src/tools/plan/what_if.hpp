// What each link carries and what is lost, in Mbit/s, with the whole network or without parts of it.
//
// Every demand takes the paths and shares that its router would plan. Traffic on nearly full links is then
// steered as prices would steer it, and what a link cannot carry is dropped there, and loads no later one. A
// failure re-plans only the demands that it touches.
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

  double lost() const { return unroutable + dropped; }
};

struct FailureCost {
  Failure failure;
  Throughput throughput;  // Without `arriving`.
  std::vector<EdgeIndex> full_edges;
};

class WhatIf {
 public:
  // `capacities` are by link, in Mbit/s on the wire, and infinite if not known. With `packet_bytes` at 0,
  // headers take no room.
  WhatIf(const Topology& topology, std::vector<Mode> modes, std::vector<double> capacities,
         std::span<const Demand> demands, double packet_bytes);

  Throughput without(std::span<const Failure> failures) const;
  // The worst first, not counting a failed router's own traffic.
  std::vector<FailureCost> each_failure(const Progress& progress) const;

  const Topology& topology() const { return topology_; }
  const Edge& edge(EdgeIndex index) const { return graph_.shape->edges()[index]; }
  LinkIndex link_of(EdgeIndex index) const {
    return topology_.links_of(edge(index).from)[raw(edge(index).port) - 1];
  }
  double capacity_of(EdgeIndex index) const { return capacities_[link_of(index)]; }
  // For customers' packets.
  double room_on(EdgeIndex index) const { return room_[index]; }

 private:
  struct Routing;

  Routing route_without(std::span<const Failure> failures) const;
  Throughput carry(Routing routing, SteerUntil until) const;
  std::vector<EdgeIndex> full_edges(const EdgeLoads& loads) const;

  const Topology& topology_;
  Graph graph_;
  std::vector<double> capacities_;
  std::vector<double> room_;
  std::vector<std::vector<SampledPair>> flows_;  // By source. A demand's lie together.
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
