// Lays an upgraded router's classes over its ordinary paths, and decides when each class searches. It belongs
// to the control thread; only PlanJob::run() may be called elsewhere. With no class it does nothing.
#pragma once

#include "core/balance/last_resort_views.hpp"
#include "core/paths/path_keeper.hpp"
#include "core/policy/class_plan.hpp"
#include "core/policy/full_links.hpp"

namespace plantain {

class ClassKeeper {
 public:
  explicit ClassKeeper(RouterId self) : self_(self) {}

  // In place of that router's last.
  void hear(RouterId origin, const LoadReport& report) { has_new_room_ |= full_links_.hear(origin, report); }
  // `ordinary` is true to `views`. New `classes` take effect once no job is out.
  void advance(const std::vector<ClassSettings>& classes, const Views& views, const LinkDelays& delays,
               std::shared_ptr<const PathTable> ordinary, Instant now);
  // Null if there is nothing to search for. No job is out.
  std::unique_ptr<PlanJob> take_job();
  void finish_job(std::unique_ptr<PlanJob> job);

  bool is_idle() const;
  const std::shared_ptr<const PathTable>& table() const { return table_; }

 private:
  void change_classes(const std::vector<ClassSettings>& classes);
  void publish(const std::shared_ptr<const PathTable>& ordinary);

  RouterId self_;
  std::vector<ClassSettings> classes_;
  std::vector<std::unique_ptr<ClassPlan>> plans_;  // One for each.
  LastResortViews views_;
  FullLinks full_links_;
  bool has_new_room_ = false;
  std::size_t turn_ = 0;  // Whose job was the last.
  bool job_is_out_ = false;
  Instant quiet_at_ = kNever;
  Instant review_deadline_ = kNever;
  std::shared_ptr<const PathTable> ordinary_;
  std::shared_ptr<const ClassTable> routed_;
  std::shared_ptr<const PathTable> table_;
};

}  // namespace plantain
