// Finds one cheap path that legacy routers will carry. It is an A* search backwards from the egress,
// guided by the source's own tree, so it looks at little more than the routers beside its answer.
// Going backwards, a stretch is met at its last router and grows along the default routes to it.
#pragma once

#include <optional>
#include <vector>

#include "core/paths/edge_path.hpp"
#include "core/paths/source_sweep.hpp"
#include "core/routing/route_tree.hpp"

namespace plantain {

class PathSearch {
 public:
  static constexpr std::uint64_t kNoLimit = std::numeric_limits<std::uint64_t>::max();

  struct Query {
    NodeIndex egress = 0;
    const RouteTree& guide;     // From the source, on a graph that has at least the edges not banned.
    Cost max_cost = kUnusable;  // Not counting penalties.
    // Counts the way still to go as half as dear again. Far quicker, but may not find the cheapest.
    bool hasty = false;
    std::uint64_t max_work = kNoLimit;
    // Like `guide`, with penalties added to the costs. Worth having where many searches share large ones.
    const RouteTree* penalized_guide = nullptr;
  };

  PathSearch(const Graph& graph, NodeIndex source);

  // The answer repeats no router, not even a stock one, but the search may miss one.
  std::optional<EdgePath> find(const Query& query) { return run(query, Style::kQuick); }
  // Misses nothing, but the answer may repeat a router. It takes edges of `shunned` only where it must, and
  // a failure names none of them. Needs no penalties to be set. `tree` is the source's.
  SweepVerdict find_any(NodeIndex egress, const RouteTree& tree, EdgeSpan bans,
                        std::vector<EdgeIndex> shunned);

  // These hold until clear_penalties().
  void penalize(EdgeIndex edge, Cost penalty);
  void clear_penalties();
  // Finds one that shares no link with `other`, or pays `penalty` for each. Leaves the penalties as they
  // were.
  std::optional<EdgePath> find_beside(EdgeSpan other, const Query& query, Cost penalty = kUnusable);

  // Routers looked at so far: a measure of time that is the same on every machine.
  std::uint64_t work() const { return work_ + routes_.work(); }
  // A search that needs more is likely to be lost in a mesh behind an obstacle.
  std::uint64_t brief_work() const;

 private:
  using LabelIndex = std::uint32_t;

  enum class Style { kQuick, kExhaustive };

  // A path from `node` to the egress.
  struct Label {
    Cost cost = 0;
    Cost penalized_cost = 0;
    Cost stretch_cost = 0;  // From `node` to `stretch_end`; 0 if no stretch goes on from here.
    LabelIndex rest = 0;
    EdgeIndex edge = kNoEdge;
    NodeIndex node = 0;
    NodeIndex stretch_end = 0;
  };

  struct Visits {
    std::uint32_t search = 0;
    std::uint8_t free = 0;  // By paths that may leave the router as they like.
    std::uint8_t in_stretch = 0;
    NodeIndex first_next = 0;  // Where the first free one went.
  };

  struct Queued {
    Cost estimate;
    LabelIndex label;

    // The newest among equals comes first, which heads straight for the source.
    bool operator<(const Queued& other) const {
      return estimate != other.estimate ? estimate > other.estimate : label < other.label;
    }
  };

  std::optional<EdgePath> run(const Query& query, Style style);
  std::optional<SweepVerdict> try_briefly(NodeIndex egress, const RouteTree& tree);
  RouteTree without(RouteTree tree, EdgeSpan edges);
  std::vector<bool> shut_out(NodeIndex egress, const RouteTree& guide);
  std::vector<EdgeIndex> blocking_bans(const RouteTree& guide);
  Label extended(LabelIndex rest, EdgeIndex edge) const;
  void expand(LabelIndex index, const Query& query, Style style);
  bool admit(const Label& label, Style style);
  bool repeats_router(const Label& label) const;
  bool follows_default_route(const Label& label);
  Visits& visits(NodeIndex node);
  EdgePath path_of(LabelIndex index) const;

  const Graph& graph_;
  const std::vector<Edge>& edges_;
  NodeIndex source_;
  std::vector<Cost> penalties_;
  std::vector<EdgeIndex> penalized_;
  std::vector<Label> labels_;
  std::vector<Label> banned_labels_;
  std::vector<Queued> queue_;
  std::vector<Visits> visits_;
  std::uint32_t search_ = 0;
  LegacyRoutes routes_;
  std::uint64_t ball_limit_ = kNoLimit;  // A search that may miss a path need not pay for a large ball.
  std::vector<Blockade> blockades_;      // Of the sweeps.
  std::uint64_t work_ = 0;
};

}  // namespace plantain
