// Decides when each change takes effect in this router (rules O1 to O4).
//
// It keeps three views of one shape: `latest` has every known change, `installed` those that this
// router's default routes follow, and `settled` those that every router has had time to install.
#pragma once

#include <vector>

#include "core/linkstate/settings.hpp"
#include "core/routing/route_tree.hpp"

namespace plantain {

class OrderedViews {
 public:
  OrderedViews(RouterId self, const GraphPtr& first);

  // Returns the edges whose cost is new.
  std::vector<EdgeIndex> learn(GraphPtr latest, Instant now);
  // Installs and settles what is due. Returns whether the default routes may have changed.
  bool advance(const Timers& timers, Instant now);
  // When the next change that alters this router's routes is due. Others can wait for any later call.
  Instant next_install() const { return next_install_; }
  // No working link leads to it, in the installed view.
  bool is_cut_off(RouterId router) const;
  bool is_idle() const { return pending_.empty(); }

  const GraphPtr& latest() const { return latest_; }
  GraphPtr settled() const { return pending_.empty() ? latest_ : settled_; }
  const Graph& installed() const { return installed_; }
  const RouteTree& tree() const { return tree_; }

 private:
  struct Pending {
    EdgeIndex edge;
    Instant learned;
    bool urgent;
  };

  void adopt_shape(const Graph& next);
  bool must_not_wait(const Pending& change) const;
  Instant turn_of(const Pending& change, const Timers& timers) const;
  bool alters_routes(EdgeIndex edge) const;
  std::vector<EdgeIndex> take_due(const Timers& timers, Instant now);

  RouterId self_;
  GraphPtr latest_;
  GraphPtr settled_;
  Graph installed_;
  RouteTree tree_;
  std::vector<Pending> pending_;  // In order of edge, one for each that has not settled.
  bool reshaped_ = true;
  Instant next_install_ = kNever;
  Instant next_settling_ = kNever;
  bool has_news_ = false;
};

}  // namespace plantain
