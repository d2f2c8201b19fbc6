#include "core/control/steering/own_paths.hpp"

namespace plantain {

OwnPaths::OwnPaths(RouterId self, PathSettings settings)
    : settings_(settings),
      wanted_settings_(settings),
      keeper_(self, settings),
      balancer_(self, settings),
      guard_(self),
      classes_(self) {}

void OwnPaths::advance(const Views& views, std::shared_ptr<const FailedLinks> doubted, Instant now) {
  if (job_out_ == JobOf::kNobody && wanted_settings_ != settings_) {
    settings_ = wanted_settings_;
    keeper_.change_settings(settings_, now);
    balancer_.change_settings(settings_);
  }
  if (views != keeper_target_) {
    keeper_.retarget(views[kLatest], views[kSettled], now);
    keeper_target_ = views;
  }
  balancer_.advance(views, keeper_.table(), now);
  guard_.advance(views, balancer_.table(), std::move(doubted));
  if (guard_.holds_flows()) keeper_.hurry(now);
}

// A full link drops packets now, while a missing pair has seconds. The balancer spaces its jobs out. The
// other two take turns.
std::unique_ptr<PlanJob> OwnPaths::take_job(bool may_plan, Instant now) {
  if (job_out_ != JobOf::kNobody) return nullptr;
  std::unique_ptr<PlanJob> job = take_job_of(JobOf::kBalancer, now);
  if (job || !may_plan) return job;
  job = take_job_of(last_planned_ == JobOf::kKeeper ? JobOf::kClasses : JobOf::kKeeper, now);
  if (!job) job = take_job_of(last_planned_, now);
  if (job) last_planned_ = job_out_;
  return job;
}

std::unique_ptr<PlanJob> OwnPaths::take_job_of(JobOf owner, Instant now) {
  std::unique_ptr<PlanJob> job;
  if (owner == JobOf::kKeeper) job = keeper_.take_job(now);
  if (owner == JobOf::kBalancer) job = balancer_.take_job(now);
  if (owner == JobOf::kClasses) job = classes_.take_job();
  if (job) job_out_ = owner;
  return job;
}

void OwnPaths::finish_job(std::unique_ptr<PlanJob> job) {
  const JobOf owner = std::exchange(job_out_, JobOf::kNobody);
  if (owner == JobOf::kKeeper) return keeper_.finish_job(std::move(job));
  if (owner == JobOf::kClasses) return classes_.finish_job(std::move(job));
  balancer_.finish_job(std::move(job));
}

Instant OwnPaths::next_wake() const {
  return std::min(balancer_.next_wake(), job_out_ == JobOf::kNobody ? balancer_.next_job() : kNever);
}

}  // namespace plantain
