// Every path that a router holds, kept true to the two views, and the table made from them. It never
// searches. A change costs time only for the egresses whose paths it touches. Control thread only.
#pragma once

#include <absl/container/btree_set.h>

#include <memory>
#include <vector>

#include "core/paths/path_planner.hpp"
#include "core/paths/path_set.hpp"

namespace plantain {

enum class PlanScope : std::uint8_t { kPair, kWhole };

struct EgressPlan {
  RouterId egress{};
  PathPlan plan;
};

class PathStore {
 public:
  PathStore(RouterId self, PathSettings settings);

  void change_settings(PathSettings settings);
  // The graphs share one shape.
  void retarget(const Views& views);
  // `planned_on` may be any older graph, of any shape.
  void adopt(std::vector<EgressPlan> plans, PlanScope scope, const Graph& planned_on);

  const GraphPtr& latest() const { return context_.views[kLatest]; }
  const std::shared_ptr<const PathTable>& table() const { return table_; }
  // The egresses that lack a pair which a search might find, or whose pair shares more risk groups than
  // the last search's did.
  const absl::btree_set<RouterId>& lacking_pair() const { return lacking_pair_; }
  // The egresses whose paths a plan on `graph` could improve, if all were planned on `planned_on`, or never.
  // `graph` has the latest shape and modes.
  std::vector<RouterId> improvable(const Graph* planned_on, const Graph& graph) const;

 private:
  struct Egress {
    PathSet paths;
    PairStatus searched = PairStatus::kUndecided;  // The last search's result, if it was no pair.
    std::optional<PairStatus> published;
    std::uint16_t accepted_risks = 0;  // A pair that shares no more groups calls for no search.
    EdgeUsers::Column column = 0;
  };

  Egress* find(RouterId id) const;
  void renumber(const Views& views);
  void follow_bundles(const Graph& before);
  void follow_modes(const Views& before);
  void follow_costs(const Views& before);
  void expire_spares();
  void enrol(NodeIndex node);
  void remove(RouterId id);
  template <typename Edit>
  void edit_paths(RouterId id, const Edit& edit);
  template <typename Visit>
  void for_each_user(EdgeIndex edge, const Visit& visit) const;
  void mark_stale(RouterId id);
  void mark_users_stale(EdgeSpan run, bool stays_unusable);
  void mark_all_stale();
  void mark_stretches_stale(std::span<const StretchBook::Flip> flips);
  bool has_two_clean_links(RouterId id, Ball::Direction direction) const;
  PairStatus update_status(RouterId id, Egress& egress);
  void publish();

  RouterId self_;
  PathContext context_;
  std::vector<std::unique_ptr<Egress>> egresses_;  // By router id; null unless it is upgraded.
  EdgeUsers users_;
  std::size_t retargets_ = 0;
  std::vector<RouterId> stale_;
  std::vector<bool> is_stale_;    // By router id, like the next.
  std::vector<bool> is_content_;  // It uses a pair that shares no risk group.
  absl::btree_set<RouterId> lacking_pair_;
  std::shared_ptr<const PathTable> table_;
};

}  // namespace plantain
