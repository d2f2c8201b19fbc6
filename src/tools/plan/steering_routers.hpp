// Every router's own routes, path search and balancing, run without packets. Traffic is finely divisible.
#pragma once

#include <absl/functional/function_ref.h>

#include "core/paths/edge_path.hpp"
#include "core/paths/path_settings.hpp"
#include "core/wire/load_report.hpp"
#include "tools/topology/router_views.hpp"

namespace plantain {

using LoadReports = std::vector<std::pair<RouterId, LoadReport>>;

class SteeringRouters {
 public:
  struct Route {
    EdgePath edges;
    double own_share = 0;
    double transit_share = 0;
    std::size_t id_bytes = 0;
    // Whether the router's own flows, and those in transit, take it with no ID.
    std::array<bool, 2> stays_unstamped{true, true};
  };
  using Routes = std::vector<Route>;
  // It is called on any thread, but on one at a time for each router.
  using NoteChange =
      absl::FunctionRef<void(NodeIndex router, NodeIndex egress, const Routes& before, const Routes& after)>;
  // `amount` comes by `trail`, and then takes `stamped`. If that is null, it has arrived or has no route.
  using Visit = absl::FunctionRef<void(EdgeSpan trail, const Route* stamped, double amount)>;

  // Unless `has_any_ends`, only traffic between two upgraded routers can be steered.
  SteeringRouters(GraphPtr graph, OwnViews views, PathSettings paths, unsigned threads,
                  bool has_any_ends = true);
  ~SteeringRouters();

  // The same routers and links, with other costs.
  void change(GraphPtr graph);
  // Until the first call, all traffic takes default routes.
  void advance(const LoadReports& news, Instant now, NoteChange note_change);
  void carry(NodeIndex from, NodeIndex egress, double amount, Visit visit) const;

 private:
  struct Source;

  std::size_t routers() const { return graph_->shape->node_count(); }
  const Edge& edge(EdgeIndex index) const { return graph_->shape->edges()[index]; }
  GraphPtr view_of(NodeIndex router) const;
  EdgePath completed(EdgePath path, NodeIndex from, NodeIndex egress) const;
  Routes routes_of(NodeIndex from, NodeIndex egress) const;
  void run(NodeIndex router, Instant now, NoteChange note_change);
  double stamp(const Routes& routes, EdgeSpan trail, double amount, Visit visit) const;

  GraphPtr graph_;
  OwnViews views_;
  unsigned threads_;
  bool has_any_ends_;
  bool is_changed_ = true;
  std::vector<std::vector<EdgeIndex>> next_hops_;  // By egress, then by router.
  std::vector<std::unique_ptr<Source>> sources_;   // Null for a legacy router.
};

// Of what SteeringRouters::carry() visits.
inline std::size_t unstamped_hops(EdgeSpan trail, const SteeringRouters::Route* stamped) {
  return trail.size() +
         (stamped != nullptr && stamped->stays_unstamped[!trail.empty()] ? stamped->edges.size() : 0);
}

}  // namespace plantain
