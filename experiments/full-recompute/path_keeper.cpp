// Plans every egress afresh after each change. Changes within 100 ms share one pass, and broken paths
// are struck out as in the product, so only the policy differs.
#include "core/paths/path_keeper.hpp"

#include "core/paths/path_store.hpp"

namespace plantain {
namespace {

struct Job final : PlanJob {
  void run() override {
    const NodeIndex source = graph->shape->node_of(self).value();
    PathPlanner planner(*graph, source, settings);
    for (std::size_t node = 0; node < graph->modes.size(); ++node) {
      if (node == source || graph->modes[node] == Mode::kLegacy) continue;
      plans.push_back({graph->shape->id_of(node), planner.plan(node, kMostEffort)});
    }
  }

  RouterId self{};
  PathSettings settings;
  GraphPtr graph;
  std::vector<EgressPlan> plans;
};

}  // namespace

struct PathKeeper::State {
  RouterId self;
  PathSettings settings;
  PathStore store{self, settings};
  Instant due = kNever;
  bool job_is_out = false;
};

PathKeeper::PathKeeper(RouterId self, PathSettings settings) : state_(new State{self, settings}) {}

PathKeeper::~PathKeeper() = default;

void PathKeeper::retarget(GraphPtr latest, GraphPtr settled, Instant now) {
  if (latest != state_->store.latest()) state_->due = std::min(state_->due, now + 100ms);
  state_->store.retarget({std::move(latest), std::move(settled)});
}

Instant PathKeeper::next_job() const { return state_->job_is_out ? kNever : state_->due; }

std::unique_ptr<PlanJob> PathKeeper::take_job(Instant now) {
  if (now < next_job()) return nullptr;
  auto job = std::make_unique<Job>();
  job->self = state_->self;
  job->settings = state_->settings;
  job->graph = state_->store.latest();
  state_->due = kNever;
  state_->job_is_out = true;
  return job;
}

void PathKeeper::finish_job(std::unique_ptr<PlanJob> finished) {
  Job& job = static_cast<Job&>(*finished);
  state_->job_is_out = false;
  std::vector<EgressPlan> verdicts;
  for (const EgressPlan& result : job.plans) {
    if (result.plan.status != PairStatus::kFound) verdicts.push_back({result.egress, {result.plan.status}});
  }
  state_->store.adopt(std::move(job.plans), PlanScope::kWhole, *job.graph);
  state_->store.adopt(std::move(verdicts), PlanScope::kPair, *job.graph);
}

std::shared_ptr<const PathTable> PathKeeper::table() const { return state_->store.table(); }

}  // namespace plantain
