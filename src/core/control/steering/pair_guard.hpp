// Keeps an egress's disjoint pair in use while it has no other, and all that is wrong with it is a link in
// doubt (rule M7). Each of the two paths keeps up to a quarter of the flows, and the rest go as the plan
// says.
#pragma once

#include <absl/container/btree_map.h>

#include <optional>

#include "core/forward/failed_links.hpp"
#include "core/forward/path_table.hpp"
#include "core/paths/stretch_book.hpp"

namespace plantain {

class PairGuard {
 public:
  explicit PairGuard(RouterId self) : self_(self) {}

  // `planned` is true to `views`. `doubted` is null if no link is in doubt.
  void advance(const Views& views, std::shared_ptr<const PathTable> planned,
               std::shared_ptr<const FailedLinks> doubted);
  // The plan itself, while no pair is kept.
  const std::shared_ptr<const PathTable>& table() const { return table_; }
  bool holds_flows() const { return !kept_.empty(); }

 private:
  struct KeptPair {
    std::array<PathInfo, 2> paths;
    std::array<EdgePath, 2> edges;
    FlowSteering::Buckets buckets{};  // Indexes into the two, or kNoPath for the flows that are free to move.
  };

  static std::optional<KeptPair> pair_in(const PathTable& table, RouterId egress, const GraphShape& shape);
  bool has_lost_pair(RouterId egress) const;
  bool is_only_doubted(const KeptPair& pair) const;
  std::shared_ptr<const PathGroup> lay_over_plan(RouterId egress, const KeptPair& pair) const;

  RouterId self_;
  Views views_;
  std::shared_ptr<const PathTable> planned_;
  std::shared_ptr<const FailedLinks> doubted_;
  absl::btree_map<RouterId, KeptPair> kept_;
  std::shared_ptr<const PathTable> table_;
};

}  // namespace plantain
