// Keeps a flow on each path of a pair that has too small a share to be sure of one (rule B4). It takes no
// more of the pair's traffic than one bucket would. Where even a bucket is too much, it has that sifted.
#pragma once

#include <absl/container/btree_map.h>
#include <absl/functional/function_ref.h>

#include "common/base/time.hpp"
#include "core/balance/steered_set.hpp"
#include "core/forward/flow_sampler.hpp"

namespace plantain {

class TokenFlows {
 public:
  // That of its slowest link, in bytes a second. Endless if none is known.
  using RateOf = absl::FunctionRef<double(EdgeSpan path)>;

  explicit TokenFlows(RouterId self) : self_(self) {}

  // `table` was published last. Returns whether any flow is to move.
  bool count(const FlowSampler::Batch& batch, SteeredSets& sets, const PathTable& table, RateOf rate_of,
             Instant now);
  void forget() { counts_.clear(); }

 private:
  struct Count {
    Instant began;
    double all_bytes = 0;                               // That the samples stand for.
    absl::btree_map<std::uint64_t, std::size_t> bytes;  // By own_draw().
    std::vector<Bytes> paths_in_use;
  };

  static bool choose(Count& count, SteeredSet& set);

  RouterId self_;
  absl::btree_map<RouterId, Count> counts_;  // By egress.
};

}  // namespace plantain
