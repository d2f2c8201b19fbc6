// An upgraded router's explicit paths: the keeper plans them, the balancer lays links' prices over the plan,
// the guard carries pairs through false alarms, and the classes are laid over all that. They share the one
// background job.
#pragma once

#include "core/balance/balancer.hpp"
#include "core/control/steering/pair_guard.hpp"
#include "core/policy/class_keeper.hpp"

namespace plantain {

class OwnPaths {
 public:
  OwnPaths(RouterId self, PathSettings settings);

  // Takes effect once no job is out.
  void reconfigure(PathSettings settings) { wanted_settings_ = settings; }
  void hear(RouterId origin, LoadReport report) {
    classes_.hear(origin, report);
    balancer_.hear(origin, std::move(report));
  }
  void hear(RouterId origin, const MoveNotice& notice, Instant now) { balancer_.hear(origin, notice, now); }
  // `doubted` is null if no link is in doubt.
  void advance(const Views& views, std::shared_ptr<const FailedLinks> doubted, Instant now);
  // After each advance().
  void route_classes(const std::vector<ClassSettings>& classes, const LinkDelays& delays, Instant now) {
    classes_.advance(classes, keeper_target_, delays, guard_.table(), now);
  }
  // Null if there is nothing to search for, or a job is out.
  std::unique_ptr<PlanJob> take_job(bool may_plan, Instant now);
  void finish_job(std::unique_ptr<PlanJob> job);

  // Planning needs no wake-up: it follows news, and so do quick beats.
  Instant next_wake() const;
  // Whether the plan is complete. Prices may still be moving shares.
  bool is_idle() const {
    return keeper_.next_job() == kNever && job_out_ != JobOf::kKeeper && classes_.is_idle();
  }
  const std::shared_ptr<const PathTable>& table() const { return classes_.table(); }
  const MoveNotice& move_notice() const { return balancer_.notice(); }
  const std::shared_ptr<FlowSampler>& flow_sampler() const { return balancer_.sampler(); }

 private:
  enum class JobOf : std::uint8_t { kNobody, kKeeper, kBalancer, kClasses };

  std::unique_ptr<PlanJob> take_job_of(JobOf owner, Instant now);

  PathSettings settings_;
  PathSettings wanted_settings_;
  PathKeeper keeper_;
  Views keeper_target_;
  Balancer balancer_;
  PairGuard guard_;
  ClassKeeper classes_;
  JobOf job_out_ = JobOf::kNobody;
  JobOf last_planned_ = JobOf::kKeeper;
};

}  // namespace plantain
