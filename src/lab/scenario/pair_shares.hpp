// The shares of router pairs that a scenario's `weights` or `demands` give, kept to its `pairs` if it has
// any.
#pragma once

#include <vector>

#include "lab/scenario/scenario.hpp"

namespace plantain {

class PairShares {
 public:
  PairShares(const TrafficSettings& traffic, std::size_t routers);

  double total() const { return total_; }
  double sent_by(RouterIndex source) const { return sent_by_[source]; }

  struct Flows {
    RouterIndex destination = 0;
    std::uint64_t first = 0;
    std::uint64_t count = 0;
  };
  // Deals a source's `flows` to its destinations in order, and finds the ones that `flow` is among.
  Flows pair_of(RouterIndex source, std::uint64_t flow, std::uint64_t flows) const;

 private:
  struct Row {
    std::vector<RouterIndex> destinations;
    std::vector<double> before{0};  // The sum of the amounts before each destination, and of all.

    void add(RouterIndex destination, double amount);
  };

  // By source. Weights on all pairs make one row for every source, each of which leaves itself out.
  std::vector<Row> rows_;
  std::vector<double> sent_by_;
  double total_ = 0;
};

}  // namespace plantain
