// The paths held for one egress. A path that a change breaks is not forgotten but lies dormant, and
// carries flows again when the change is undone; most churn then needs no search at all.
#pragma once

#include <memory>
#include <vector>

#include "core/paths/edge_users.hpp"
#include "core/paths/flow_shares.hpp"
#include "core/paths/held_path.hpp"

namespace plantain {

class PathSet {
 public:
  PathSet() { buckets_.fill(kNoPath); }

  // After any edit, judge the new stretches and call choose() before anything else.
  // Takes a whole plan. Of the old paths that it lacks, only the pair stays, as spares.
  void replace(std::span<const EdgePath> paths, PathContext& context);
  // Takes paths that serve only to make a pair.
  void add_spares(std::span<const EdgePath> paths, PathContext& context);
  // Drops the spares that have carried nothing since the last call, unless a pair is still wanted.
  void drop_idle_spares(StretchBook& stretches);
  bool has_spares() const { return has_spares_; }
  // Follows a change of some router's mode.
  void split_again(PathContext& context);
  // Its paths over `old_name` keep their flows.
  void rename_bundle(EdgeIndex old_name, EdgeIndex name, PathContext& context);
  void follow_risk_groups() { needs_choice_ = true; }
  void follow_settings() { needs_choice_ = edited_ = has_new_settings_ = true; }
  // Drops the paths over links that the new shape lacks; the others can then be renumbered.
  // Returns whether there were any.
  bool drop_lost(const Renumbering& renumber, StretchBook& stretches);
  void renumber(const Renumbering& renumber);
  void clear(StretchBook& stretches);

  // Each depth reads what the one before has fetched.
  enum class Depth : std::uint8_t { kItself, kPaths, kEdges };
  void prefetch(Depth depth) const;

  // Decides which paths carry which flows. Returns whether that, or a cost, changed.
  bool choose(const PathContext& context);
  std::shared_ptr<const PathGroup> group(PairStatus status) const;

  // Whether two disjoint paths carry flows, or will once the latest view has settled.
  bool expects_pair() const { return expects_pair_; }
  bool uses_pair() const { return uses_pair_; }
  // No path that is out of use could give it a better pair.
  bool is_content() const { return is_content_; }
  // How many risk groups that pair shares, once the latest view has settled.
  std::size_t shared_risks() const { return shared_risks_; }
  // A new path is worth having if it costs less than this. kUnusable if the plan is missing or damaged.
  Cost cost_to_beat() const { return cost_to_beat_; }
  bool uses(EdgeIndex edge) const;
  EdgeUsers::Rows rows_in(const EdgeUsers& users) const;

 private:
  static constexpr std::size_t kMaxHeld = kMaxPaths + 4;
  using Indexes = absl::InlinedVector<std::uint8_t, kMaxHeld>;

  struct Held : HeldPath {
    Cost cost = kUnusable;   // In the latest view; kUnusable unless it is carriable there.
    bool is_usable = false;  // Carriable in both views.
    bool is_spare = true;
    bool in_pair = false;
    bool is_idle = false;
    std::uint8_t slot = kNoPath;  // Its place in the group, if it carries flows.
    // A bit for each later path: whether the two have been compared, and whether they share a link.
    std::uint16_t compared = 0;
    std::uint16_t overlapping = 0;
  };

  struct Pair {
    Indexes paths;  // Empty if no two are disjoint.
    std::size_t shared_risks = 0;
  };

  Held& hold(const EdgePath& path, PathContext& context);
  template <typename Predicate>
  void drop_if(StretchBook& stretches, const Predicate& unwanted);
  Pair best_pair(const Indexes& candidates, const GraphShape& shape);
  bool overlap(std::uint8_t earlier, std::uint8_t later, const GraphShape& shape);
  Indexes pick_carriers(const Indexes& usable, const PathContext& context);
  bool seat(const Indexes& carriers, bool costs_changed, const PathSettings& settings);
  void appraise(const PathSettings& settings);

  std::vector<Held> held_;
  PathGroup::Buckets buckets_{};
  Cost cost_to_beat_ = kUnusable;
  std::uint16_t shared_risks_ = 0;
  bool expects_pair_ = false;
  bool uses_pair_ = false;
  bool is_content_ = false;
  bool has_spares_ = false;
  bool needs_choice_ = true;  // The paths held have changed since choose().
  bool has_new_settings_ = false;
  bool edited_ = false;  // A path that carried flows was dropped or got another ID.
};

}  // namespace plantain
