#pragma once

#include <map>
#include <span>
#include <vector>

#include "tools/topology/topology.hpp"

namespace plantain {

// Each pair's share of all traffic.
class TrafficMatrix {
 public:
  // With no demands, a pair's share follows the product of its two `weights`. With neither, all are the same.
  TrafficMatrix(std::size_t routers, std::span<const Demand> demands, std::span<const double> weights = {});

  double share(RouterIndex from, RouterIndex to) const;
  // Of those that have traffic.
  std::size_t pair_count() const { return pair_count_; }

 private:
  std::vector<double> weights_;  // Empty if there are demands.
  double share_per_product_ = 0;
  std::vector<std::map<RouterIndex, double>> shares_;  // By source.
  std::size_t pair_count_ = 0;
};

}  // namespace plantain
