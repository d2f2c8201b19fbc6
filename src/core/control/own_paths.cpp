#include "core/control/own_paths.hpp"

namespace plantain {

OwnPaths::OwnPaths(RouterId self, PathSettings settings)
    : settings_(settings),
      wanted_settings_(settings),
      keeper_(self, settings),
      balancer_(self, settings),
      guard_(self) {}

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
}

// A full link drops packets now, while a missing pair has seconds. The balancer spaces its jobs out.
std::unique_ptr<PlanJob> OwnPaths::take_job(bool may_plan, Instant now) {
  if (job_out_ != JobOf::kNobody) return nullptr;
  std::unique_ptr<PlanJob> job = balancer_.take_job(now);
  if (job) {
    job_out_ = JobOf::kBalancer;
  } else if (may_plan) {
    job = keeper_.take_job(now);
    if (job) job_out_ = JobOf::kKeeper;
  }
  return job;
}

void OwnPaths::finish_job(std::unique_ptr<PlanJob> job) {
  if (std::exchange(job_out_, JobOf::kNobody) == JobOf::kKeeper) return keeper_.finish_job(std::move(job));
  balancer_.finish_job(std::move(job));
}

Instant OwnPaths::next_wake() const {
  return std::min(balancer_.next_wake(), job_out_ == JobOf::kNobody ? balancer_.next_job() : kNever);
}

}  // namespace plantain
