// The sizes of the flows that recur in a router's samples (rule B5). Time and memory go by the number of
// samples, and not of flows.
#pragma once

#include <absl/container/btree_map.h>

#include "common/base/time.hpp"
#include "core/forward/flow_sampler.hpp"

namespace plantain {

struct FlowKey {
  RouterId egress{};
  std::uint64_t hash = 0;

  auto operator<=>(const FlowKey&) const = default;
};

struct SizedFlow {
  FlowKey key;
  double size = 0;  // In bytes a second, as a link counts them.
  RecentTrail trail;
};

class FlowCensus {
 public:
  // `batch` was taken over `time`.
  void count(FlowSampler::Batch batch, Duration time);
  // The largest first, and none that has too few samples to tell.
  std::vector<SizedFlow> largest() const;

 private:
  // Sums in which the past fades.
  struct Tally {
    double bytes = 0;
    double seconds = 0;
    double samples = 0;
    RecentTrail trail;

    void add(const Tally& latest);
  };

  absl::btree_map<FlowKey, Tally> tallies_;
};

}  // namespace plantain
