// Decides when each change takes effect in this router (rules O1 to O4 and O6).
//
// It keeps four views of one shape. `latest` has every known change, and `installed` those that this router's
// default routes follow. `steady` is that without the failures which may yet prove false alarms. `settled`
// has the changes that every router has had time to take into its steady view.
#pragma once

#include <optional>
#include <vector>

#include "core/linkstate/settings.hpp"
#include "core/routing/route_tree.hpp"

namespace plantain {

class OrderedFib {
 public:
  struct Moves {
    // The nodes to which each view's default route may have changed. With a new shape, all may have.
    std::vector<NodeIndex> installed;
    std::vector<NodeIndex> steady;
    bool has_new_shape = false;
    bool opens_ways = false;  // Good news has settled, so sources may now use it.
  };

  OrderedFib(RouterId self, const GraphPtr& first);

  // Returns the edges whose cost is new.
  std::vector<EdgeIndex> learn(GraphPtr latest, Instant now);
  // Installs and settles what is due. No packet depends on when a stub installs a far change.
  Moves advance(const Timers& timers, bool is_stub, Instant now);
  // When the next change that alters this router's routes is due. Others can wait for any later call.
  Instant next_install() const { return next_install_; }
  // No working link leads to it, in the installed view.
  bool is_cut_off(RouterId router) const;
  bool is_idle() const { return pending_.empty(); }

  const GraphPtr& latest() const { return latest_; }
  GraphPtr settled() const { return pending_.empty() ? latest_ : settled_; }
  const Graph& installed() const { return installed_.graph; }
  const RouteTree& tree() const { return installed_.tree; }
  // Null while the steady view is the installed one.
  const RouteTree* steady_tree() const { return steady_ ? &steady_->tree : nullptr; }
  // Whether it leaves out a failure. A link that is only lossy or has shrunk is no false alarm.
  bool steady_view_hides_failure() const;

 private:
  struct Pending {
    EdgeIndex edge;
    bool urgent;
    Instant learned;
    Instant returned;  // When a router at either end last came back.
    NodeIndex from;
    NodeIndex to;
    // Both hold until the route to either end moves.
    Instant next_step = Instant::min();
    Instant next_install = kNever;  // Of those that alter a route.

    bool follows_return(const Timers& timers) const { return learned < returned + timers.settling(); }
  };

  struct RoutedView {
    RoutedView(Graph view, RouterId self);
    // Both are about the costs in `latest`.
    bool take(const Graph& latest, std::span<const EdgeIndex> edges, std::vector<NodeIndex>& moved);
    bool is_moved_by(const Graph& latest, EdgeIndex edge) const;

    Graph graph;
    RouteTree tree;
  };

  struct Due {
    std::vector<EdgeIndex> installed;
    std::vector<EdgeIndex> steady;
    bool opens_ways = false;
  };

  void adopt_shape(const Graph& next);
  Instant note_return(const Edge& edge, Cost before, Instant now);
  Instant turn_after_others() const;
  bool leads_to_cut_off(const Pending& change) const;
  Instant turn_of(const Pending& change) const;
  // Returns whether it has settled.
  bool schedule(Pending& change, Instant after_others, Instant now, Due& due) const;
  Due take_due(Instant now);
  void reconsider_all();
  void reconsider_near(std::span<const NodeIndex> moved);

  RouterId self_;
  GraphPtr latest_;
  GraphPtr settled_;
  RoutedView installed_;
  std::optional<RoutedView> steady_;
  std::vector<Pending> pending_;  // In order of edge, one for each that has not settled.
  std::vector<Instant> returns_;  // By router id, while any return is recent.
  Instant last_return_;
  Timers timers_;
  bool is_stub_ = false;
  bool reshaped_ = true;
  Instant next_install_ = kNever;
  Instant next_settling_ = kNever;
  Instant may_settle_at_{};  // Under churn, changes settle in batches.
  bool has_news_ = false;
};

}  // namespace plantain
