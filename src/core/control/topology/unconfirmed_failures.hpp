// Keeps the list of links in doubt: those that became suspect so lately that it may be a false alarm (rule
// M7). It also knows whether pairs must wait for them, which only a stable network asks.
#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>

#include <memory>

#include "common/base/time.hpp"
#include "core/forward/failed_links.hpp"
#include "core/routing/graph.hpp"

namespace plantain {

class UnconfirmedFailures {
 public:
  // `repriced` are the edges whose cost has changed since the last call.
  void learn(GraphPtr latest, std::span<const EdgeIndex> repriced, Instant now);
  // Before learn(): those whose accusation stands (rule L16).
  void note_lost(const absl::btree_set<RouterId>& routers, Instant now);
  void advance(Instant now);
  Instant next_wake() const { return next_end_; }
  // Null if there are none. The same pointer until the list changes.
  const std::shared_ptr<const FailedLinks>& table() const { return table_; }
  // False while some link is in doubt, but the topology has just changed for certain: no spreading is owed.
  bool binds_pairs() const { return binds_pairs_; }

 private:
  void publish(Instant now);

  GraphPtr latest_;
  absl::btree_map<EdgeIndex, Instant> ends_;
  absl::btree_map<RouterId, Instant> lost_since_;
  Instant last_change_ = Instant::min();
  bool binds_pairs_ = true;
  Instant next_end_ = kNever;
  std::shared_ptr<const FailedLinks> table_;
};

}  // namespace plantain
