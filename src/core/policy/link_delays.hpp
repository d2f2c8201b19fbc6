// The delays that routers have flooded, and whether any router wants them (rule C5).
#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>

#include "core/routing/graph.hpp"
#include "core/wire/delay_report.hpp"

namespace plantain {

using EdgeDelays = std::vector<DelayUnits>;  // By edge.

class LinkDelays {
 public:
  // Any router's report, this one's too.
  void hear(RouterId origin, DelayReport report);

  bool are_wanted() const { return !askers_.empty(); }
  // It changes whenever a delay does.
  std::uint64_t version() const { return version_; }
  // Of a link's two ends the lesser counts, since a busy host only ever adds.
  EdgeDelays by_edge(const GraphShape& shape) const;

 private:
  absl::btree_map<RouterId, std::vector<LinkDelay>> told_;
  absl::btree_set<RouterId> askers_;
  std::uint64_t version_ = 0;
};

}  // namespace plantain
