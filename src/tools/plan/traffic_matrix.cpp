#include "tools/plan/traffic_matrix.hpp"

namespace plantain {

TrafficMatrix::TrafficMatrix(std::size_t routers, std::span<const Demand> demands,
                             std::span<const double> weights)
    : shares_(routers) {
  double total = 0;
  for (const Demand& demand : demands) total += demand.mbps;
  for (const Demand& demand : demands) shares_[demand.from][demand.to] += demand.mbps / total;
  for (const auto& row : shares_) pair_count_ += row.size();
  if (!demands.empty()) return;

  weights_.assign(weights.begin(), weights.end());
  weights_.resize(routers, 1);
  double weight_before = 0;
  std::size_t senders = 0;
  for (const double weight : weights_) {
    total += 2 * weight * weight_before;
    weight_before += weight;
    if (weight > 0) pair_count_ += 2 * senders++;
  }
  if (total > 0) share_per_product_ = 1 / total;
}

double TrafficMatrix::share(RouterIndex from, RouterIndex to) const {
  if (from == to) return 0;
  if (!weights_.empty()) return weights_[from] * weights_[to] * share_per_product_;
  const auto found = shares_[from].find(to);
  return found != shares_[from].end() ? found->second : 0;
}

}  // namespace plantain
