// An upgraded router's explicit paths: the keeper plans them, the balancer lays links' prices over the plan,
// and the two share the one background job. The guard carries pairs through false alarms.
#pragma once

#include "core/balance/balancer.hpp"
#include "core/control/pair_guard.hpp"

namespace plantain {

class OwnPaths {
 public:
  OwnPaths(RouterId self, PathSettings settings);

  // Takes effect once no job is out.
  void reconfigure(PathSettings settings) { wanted_settings_ = settings; }
  void hear(RouterId origin, LoadReport report) { balancer_.hear(origin, std::move(report)); }
  void hear(RouterId origin, const MoveNotice& notice, Instant now) { balancer_.hear(origin, notice, now); }
  // `doubted` is null if no link is in doubt.
  void advance(const Views& views, std::shared_ptr<const FailedLinks> doubted, Instant now);
  // Null if there is nothing to search for, or a job is out.
  std::unique_ptr<PlanJob> take_job(bool may_plan, Instant now);
  void finish_job(std::unique_ptr<PlanJob> job);

  // Planning needs no wake-up: it follows news, and so do quick beats.
  Instant next_wake() const;
  // Whether the plan is complete. Prices may still be moving shares.
  bool is_idle() const { return keeper_.next_job() == kNever && job_out_ != JobOf::kKeeper; }
  const std::shared_ptr<const PathTable>& table() const { return guard_.table(); }
  const MoveNotice& move_notice() const { return balancer_.notice(); }
  const std::shared_ptr<FlowSampler>& flow_sampler() const { return balancer_.sampler(); }

 private:
  enum class JobOf : std::uint8_t { kNobody, kKeeper, kBalancer };

  PathSettings settings_;
  PathSettings wanted_settings_;
  PathKeeper keeper_;
  Views keeper_target_;
  Balancer balancer_;
  PairGuard guard_;
  JobOf job_out_ = JobOf::kNobody;
};

}  // namespace plantain
