#include "tools/plan/traffic_matrix.hpp"

namespace plantain {

TrafficMatrix::TrafficMatrix(std::size_t routers, std::span<const Demand> demands) : shares_(routers) {
  if (demands.empty() && routers > 1) even_share_ = 1 / static_cast<double>(routers * (routers - 1));
  double total = 0;
  for (const Demand& demand : demands) total += demand.mbps;
  for (const Demand& demand : demands) shares_[demand.from][demand.to] += demand.mbps / total;
}

double TrafficMatrix::share(RouterIndex from, RouterIndex to) const {
  if (from == to) return 0;
  const auto found = shares_[from].find(to);
  return found != shares_[from].end() ? found->second : even_share_;
}

}  // namespace plantain
