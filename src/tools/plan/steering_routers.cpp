#include "tools/plan/steering_routers.hpp"

#include <algorithm>
#include <cmath>

#include "common/base/parallel.hpp"
#include "core/balance/balancer.hpp"
#include "core/balance/bundle_prices.hpp"
#include "core/forward/stamping.hpp"

namespace plantain {

struct SteeringRouters::Source {
  Source(RouterId id, PathSettings settings) : keeper(id, settings), balancer(id, settings) {}

  PathKeeper keeper;
  Balancer balancer;
  GraphPtr view;
  std::shared_ptr<const PathTable> table = std::make_shared<PathTable>();
  std::vector<Routes> routes;  // By egress.
};

SteeringRouters::SteeringRouters(GraphPtr graph, OwnViews views, PathSettings paths, unsigned threads,
                                 bool has_any_ends)
    : views_(std::move(views)), threads_(threads), has_any_ends_(has_any_ends) {
  change(std::move(graph));
  sources_.resize(routers());
  in_parallel(threads_, routers(), [&](unsigned, std::size_t router) {
    if (graph_->modes[router] == Mode::kLegacy) return;
    auto& source = sources_[router] = std::make_unique<Source>(graph_->shape->id_of(router), paths);
    const GraphPtr view = view_of(router);
    source->keeper.retarget(view, view, Instant{} - 1h);
    source->routes.resize(routers());
  });
}

SteeringRouters::~SteeringRouters() = default;

GraphPtr SteeringRouters::view_of(NodeIndex router) const {
  return views_.differs_for(router) ? std::make_shared<Graph>(views_.of(router, *graph_)) : graph_;
}

void SteeringRouters::change(GraphPtr graph) {
  graph_ = std::move(graph);
  is_changed_ = true;
  next_hops_.assign(routers(), std::vector<EdgeIndex>(routers(), kNoEdge));
  in_parallel(threads_, routers(), [&](unsigned, std::size_t from) {
    const RouteTree tree(*view_of(from), from);
    for (std::size_t to = 0; to < routers(); ++to) {
      if (tree[to].hops != 0 && tree[to].hops <= kMaxHops)
        next_hops_[to][from] = graph_->shape->edge_at(from, tree[to].first_port);
    }
  });
}

EdgePath SteeringRouters::completed(EdgePath path, NodeIndex from, NodeIndex egress) const {
  for (NodeIndex at = path.empty() ? from : edge(path.back()).to; next_hops_[egress][at] != kNoEdge;
       at = edge(path.back()).to)
    path.push_back(next_hops_[egress][at]);
  return path;
}

// Where there is no explicit path for a kind of traffic, the default route has it all.
SteeringRouters::Routes SteeringRouters::routes_of(NodeIndex from, NodeIndex egress) const {
  Routes routes;
  const PathGroup* group = sources_[from]->table->group(graph_->shape->id_of(egress));
  if (!has_any_ends_ && graph_->modes[egress] == Mode::kLegacy) group = nullptr;
  for (const PathInfo& path : group != nullptr ? group->paths_without_hops() : std::vector<PathInfo>{})
    routes.push_back(
        {completed(edges_of(path.id, *graph_->shape, from), from, egress),
         path.share,
         path.transit_share,
         path.id.size(),
         {group->stays_unstamped(routes.size(), false), group->stays_unstamped(routes.size(), true)}});
  const bool has_paths = !routes.empty();
  if (has_paths && group->moves_transit()) return routes;
  const EdgePath route = completed({}, from, egress);
  auto known = std::ranges::find(routes, route, &Route::edges);
  if (known == routes.end()) known = routes.insert(known, {route, has_paths ? 0.0 : 1.0});
  known->transit_share = 1;
  known->stays_unstamped[1] = true;
  return routes;
}

void SteeringRouters::advance(const LoadReports& news, Instant now, NoteChange note_change) {
  LoadReports heard;
  for (const auto& [origin, report] : news)
    heard.emplace_back(origin, with_bundles_as_one(report, origin, *graph_));
  in_parallel(threads_, routers(), [&](unsigned, std::size_t router) {
    if (!sources_[router]) return;
    for (const auto& [origin, report] : heard) sources_[router]->balancer.hear(origin, report);
    run(router, now, note_change);
  });
  is_changed_ = false;
}

void SteeringRouters::run(NodeIndex router, Instant now, NoteChange note_change) {
  Source& source = *sources_[router];
  if (is_changed_) {
    source.view = view_of(router);
    source.keeper.retarget(source.view, source.view, now);
  }
  const Views views{source.view, source.view};
  while (now >= source.keeper.next_job()) {
    std::unique_ptr<PlanJob> job = source.keeper.take_job(now);
    if (!job) continue;
    job->run();
    source.keeper.finish_job(std::move(job));
  }
  source.balancer.advance(views, source.keeper.table(), now);
  if (std::unique_ptr<PlanJob> job = source.balancer.take_job(now)) {
    job->run();
    source.balancer.finish_job(std::move(job));
    source.balancer.advance(views, source.keeper.table(), now);
  }

  const std::shared_ptr<const PathTable> before = std::exchange(source.table, source.balancer.table());
  for (std::size_t egress = 0; egress < routers() && (is_changed_ || before != source.table); ++egress) {
    const RouterId id = graph_->shape->id_of(egress);
    if (!is_changed_ && source.table->group(id) == before->group(id)) continue;
    const Routes old = std::exchange(source.routes[egress], routes_of(router, egress));
    note_change(router, egress, old, source.routes[egress]);
  }
}

// Returns how much finds a path. What draws one that its trail bars draws again.
double SteeringRouters::stamp(const Routes& routes, EdgeSpan trail, double amount, Visit visit) const {
  const auto share = trail.empty() ? &Route::own_share : &Route::transit_share;
  const auto leads_back = [&](EdgeIndex next) {
    return std::ranges::any_of(trail, [&](EdgeIndex taken) { return edge(taken).from == edge(next).to; });
  };
  absl::InlinedVector<const Route*, kMaxPaths + 1> clear;
  double clear_share = 0;
  for (const Route& route : routes) {
    if (route.*share == 0 || std::ranges::any_of(route.edges, leads_back)) continue;
    clear.push_back(&route);
    clear_share += route.*share;
  }
  const double stamped = amount * (1 - std::pow(1 - clear_share, kMostDraws));
  for (const Route* route : clear) visit(trail, route, stamped * (route->*share) / clear_share);
  return stamped;
}

// Traffic stays unstamped until a router has a path for it that is clear of its trail.
void SteeringRouters::carry(NodeIndex from, NodeIndex egress, double amount, Visit visit) const {
  const double rounding = amount * 1e-12;
  EdgePath trail;
  for (NodeIndex at = from; amount > rounding && next_hops_[egress][at] != kNoEdge;
       at = edge(trail.back()).to) {
    const Source* source = sources_[at].get();
    const PathGroup* group = source != nullptr ? source->table->group(graph_->shape->id_of(egress)) : nullptr;
    if (group != nullptr && (at == from || (has_any_ends_ && group->moves_transit())))
      amount -= stamp(source->routes[egress], trail, amount, visit);
    trail.push_back(next_hops_[egress][at]);
  }
  if (amount > rounding) visit(trail, nullptr, amount);
}

}  // namespace plantain
