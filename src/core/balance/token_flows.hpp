// Keeps a flow on each path of a pair that has too small a share to be sure of one (rule B4). It takes no
// more of the pair's traffic than one bucket would.
#pragma once

#include <absl/container/btree_map.h>

#include <span>

#include "common/base/time.hpp"
#include "core/balance/steered_set.hpp"
#include "core/forward/flow_sampler.hpp"

namespace plantain {

class TokenFlows {
 public:
  explicit TokenFlows(RouterId self) : self_(self) {}

  // `table` was published last. Returns whether a token has changed.
  bool count(std::span<const FlowSample> samples, SteeredSets& sets, const PathTable& table, Instant now);
  void forget() { counts_.clear(); }

 private:
  struct Count {
    Instant began;
    absl::btree_map<std::uint64_t, std::size_t> bytes;  // By own_draw().
    std::vector<Bytes> paths_in_use;
  };

  static bool choose(Count& count, SteeredSet& set);

  RouterId self_;
  absl::btree_map<RouterId, Count> counts_;  // By egress.
};

}  // namespace plantain
