// Where the traffic of one of this router's links would go without that link, by samples of where its packets
// entered the network and where they leave it (rule B7).
#pragma once

#include <absl/container/btree_map.h>

#include <optional>
#include <vector>

#include "common/base/time.hpp"
#include "core/balance/displaced_routes.hpp"
#include "core/forward/flow_sampler.hpp"

namespace plantain {

class SampledRoutes {
 public:
  // Each can cost a route tree.
  static constexpr std::size_t kSamples = 32;

  // A sample's trail begins at its ingress, and is empty if that is this router.
  void note(std::span<const FlowSample> samples, Address link, const Graph& graph, const OwnerSets& sets,
            Instant now);
  // The share of the traffic that could cross `other`. All of it, until there are enough samples.
  double share_over(Address other) const;

 private:
  void reckon(Address link, const Graph& graph, const OwnerSets& sets);

  bool has_stride_ = false;
  std::vector<FlowSample> samples_;
  std::optional<absl::btree_map<Address, double>> shares_;
  Instant next_reckoning_{};
};

}  // namespace plantain
