#pragma once

#include <map>
#include <span>
#include <vector>

#include "tools/topology/topology.hpp"

namespace plantain {

// Each pair's share of all traffic.
class TrafficMatrix {
 public:
  // With no demands, every pair has the same.
  TrafficMatrix(std::size_t routers, std::span<const Demand> demands);

  double share(RouterIndex from, RouterIndex to) const;

 private:
  double even_share_ = 0;
  std::vector<std::map<RouterIndex, double>> shares_;  // By source.
};

}  // namespace plantain
