#include "core/control/steering/bundle_keeper.hpp"

#include <algorithm>

namespace plantain {
namespace {

double capacity_of(PortNumber number, const RouterSettings& settings) {
  const auto port = std::ranges::find(settings.ports, number, &PortSettings::number);
  return port != settings.ports.end() ? port->capacity_mbps : 0;
}

}  // namespace

void BundleKeeper::follow(const Graph& installed, const RouterSettings& settings, bool has_new_ports) {
  const GraphShape& shape = *installed.shape;
  const NodeIndex self = shape.node_of(settings.id).value_or(0);
  absl::InlinedVector<Cost, 16> costs;
  for (EdgeIndex edge = shape.first_edge(self); edge < shape.end_edge(self); ++edge)
    costs.push_back(installed.costs[edge]);
  if (!std::exchange(is_outdated_, false) && !has_new_ports && installed.shape == shape_ && costs == costs_)
    return;
  shape_ = installed.shape;
  costs_ = std::move(costs);
  bundles_.clear();
  for (EdgeIndex edge = shape.first_edge(self); edge < shape.end_edge(self); ++edge) {
    const Bundle bundle = bundle_of(installed, edge);
    if (bundle.size() == 1 || bundle.front() != edge) continue;
    bundles_.emplace_back();
    for (const EdgeIndex member : bundle) bundles_.back().push_back(shape.edges()[member].port);
  }
  weights_ = present_weights(settings);
  BundleTable table(installed, self, [&](PortNumber port) { return weight_of(port, weights_); });
  table_ = table.empty() ? nullptr : std::make_shared<const BundleTable>(std::move(table));
}

MemberWeights BundleKeeper::present_weights(const RouterSettings& settings) const {
  MemberWeights weights;
  for (const std::vector<PortNumber>& bundle : bundles_)
    weigher_.add_weights(
        bundle, [&](PortNumber port) { return capacity_of(port, settings); }, weights);
  return weights;
}

bool BundleKeeper::weigh(const RouterSettings& settings, Figures stats, Instant now) {
  if (now >= next_reading_) {
    next_reading_ = now + kShortestReadingInterval;
    const auto read = [&](PortNumber port) { return reading_of(stats(port), capacity_of(port, settings)); };
    for (const std::vector<PortNumber>& bundle : bundles_) weigher_.review(bundle, read, now);
    MemberWeights weights = present_weights(settings);
    is_outdated_ |= weights != weights_;
    weights_ = std::move(weights);
  }
  if (told_ == weights_) return false;
  told_ = weights_;
  return true;
}

}  // namespace plantain
