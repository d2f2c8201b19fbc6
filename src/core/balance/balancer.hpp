// Lays links' prices over an upgraded router's planned paths, and pins its large flows. With no price and
// no pin it holds nothing, and its table is the plan itself. It belongs to the control thread; only
// PlanJob::run() may be called elsewhere.
#pragma once

#include "core/balance/flow_placer.hpp"
#include "core/balance/last_resort_views.hpp"
#include "core/paths/path_keeper.hpp"
#include "core/wire/load_report.hpp"

namespace plantain {

class Balancer {
 public:
  Balancer(RouterId self, PathSettings settings);

  void change_settings(PathSettings settings);
  // In place of that router's last.
  void hear(RouterId origin, LoadReport report);
  void hear(RouterId origin, const MoveNotice& notice, Instant now) { placer_.hear(origin, notice, now); }
  // `planned` is true to `given`, as PathKeeper makes it. Strikes out broken detours at once.
  void advance(const Views& given, std::shared_ptr<const PathTable> planned, Instant now);
  Instant next_wake() const {
    return std::min(has_new_prices_ ? next_repricing_ : kNever, placer_.next_wake());
  }

  // As PathKeeper's. Call advance() after finish_job().
  Instant next_job() const;
  std::unique_ptr<PlanJob> take_job(Instant now);
  void finish_job(std::unique_ptr<PlanJob> job);

  // The same pointer until the paths or their shares change.
  const std::shared_ptr<const PathTable>& table() const { return table_; }
  // To be flooded when it changes.
  const MoveNotice& notice() const { return placer_.notice(); }
  // For the workers to fill.
  const std::shared_ptr<FlowSampler>& sampler() const { return placer_.sampler(); }

 private:
  struct Job;

  void start_afresh(const Views& views);
  void carry_over(const Views& views, Instant now);
  SteeredSet& steer(RouterId egress);
  void follow_views(const Views& views, Instant now);
  void follow_plan(const PathTable& before);
  void reprice(Instant now);
  void adopt(const Job& job);
  void publish(bool has_new_plan);

  RouterId self_;
  absl::btree_map<RouterId, LoadReport> reports_;  // None is empty.
  bool has_new_prices_ = false;
  Instant next_repricing_{};

  LastResortViews detour_views_;
  SteeringContext context_;
  SteeredSets steered_;
  FlowPlacer placer_;
  std::size_t routers_reached_ = 0;  // By the search that gave the context its cost per price.
  bool needs_sharing_ = false;
  bool has_new_settings_ = false;
  std::shared_ptr<const PathTable> planned_ = std::make_shared<const PathTable>();
  std::shared_ptr<const PathTable> table_;

  Instant search_all_at_ = kNever;  // For egresses that have come to meet a price, and new default routes.
  bool some_want_search_ = false;
  bool has_good_news_ = false;  // A cost or a price has fallen.
  Instant next_search_{};
  bool job_is_out_ = false;
};

}  // namespace plantain
