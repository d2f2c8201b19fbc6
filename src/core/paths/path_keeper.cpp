// Decides what to search for and when. Missing pairs are searched in rounds, soon after a change.
// Whole plans are reviewed only once the topology is quiet, and then only those that it could improve.
#include "core/paths/path_keeper.hpp"

#include <algorithm>
#include <deque>
#include <map>

#include "core/paths/path_store.hpp"

namespace plantain {
namespace {

// Lets a failure finish flooding, and a false alarm clear, before any CPU goes to searching.
constexpr Duration kPairDelay = 100ms;
// While changes keep coming, rounds are spaced by their work, to about a 2,000th of a core. Most changes are
// undone before a costly round would pay, and spreading is owed only 5 s after the last.
constexpr Duration kPausePerWork = 200us;
constexpr std::uint64_t kWorkPerPlan = 30;
constexpr Duration kLongestPairDelay = 3s;
constexpr Duration kReviewAfterQuiet = 1s;
// Under churn that never pauses, a review comes this long after the first change that it will cover.
constexpr Duration kReviewAtLatest = 30s;
constexpr Duration kReviewDelayPerRouter = 30ms;
// While routers are still being discovered, each new shape puts the searches off, but not for ever.
constexpr Duration kShapeDelayPerRouter = 100us;
constexpr Duration kMaxShapeDelay = 10s;

constexpr std::uint64_t kEffortGrowth = 8;
// These bound a job's time in the background, and the time that its adoption takes the control thread.
constexpr std::uint64_t kWorkPerJob = 200'000;
constexpr std::size_t kPathsPerJob = 512;

struct Task {
  RouterId egress{};
  std::uint64_t effort = kFirstEffort;
};

// Goes from job to job. The source's tree is repaired and not built again, and a job that runs out of work
// or meets an obstacle leaves what it has learnt of the graph to the next.
class LastingPlanner {
 public:
  PathPlanner& on(const GraphPtr& graph, NodeIndex source, const PathSettings& settings) {
    if (planner_ && graph_ == graph) {
      planner_->change_settings(settings);
      return *planner_;
    }
    planner_.reset();
    if (graph_ && graph_->shape == graph->shape) {
      tree_.update(*graph, edges_with_other_cost(*graph_, *graph));
    } else {
      tree_ = RouteTree(*graph, source);
    }
    graph_ = graph;
    planner_ = std::make_unique<PathPlanner>(*graph_, source, settings, tree_);
    return *planner_;
  }

  void keep_only_the_tree() { planner_.reset(); }

 private:
  GraphPtr graph_;
  RouteTree tree_;
  std::unique_ptr<PathPlanner> planner_;
};

struct Job final : PlanJob {
  void run() override {
    const std::optional<NodeIndex> source = graph->shape->node_of(self);
    if (!source) return tasks.clear();
    PathPlanner& planner = lasting.on(graph, *source, settings);
    // One egress's hard search for risk groups must not keep the next from having a pair at all.
    const Separation separation = scope == PlanScope::kPair ? Separation::kQuick : Separation::kThorough;
    const std::uint64_t work_before = planner.work();
    for (; !tasks.empty() && planner.work() - work_before < kWorkPerJob; tasks.pop_front()) {
      const Task& task = tasks.front();
      const std::optional<NodeIndex> egress = graph->shape->node_of(task.egress);
      if (!egress || graph->modes[*egress] == Mode::kLegacy) continue;
      plans.push_back({task.egress, planner.plan(*egress, task.effort, separation)});
    }
    // The planner counts neither setting itself up nor the egresses that need no search.
    work = planner.work() - work_before + graph->shape->node_count() + kWorkPerPlan * plans.size();
    if (tasks.empty() && !planner.has_met_obstacle()) lasting.keep_only_the_tree();
  }

  RouterId self{};
  PathSettings settings;
  PlanScope scope{};
  GraphPtr graph;
  LastingPlanner lasting;
  std::deque<Task> tasks;  // After run(), those that did not fit.
  std::vector<EgressPlan> plans;
  std::uint64_t work = 0;
};

PathSettings within_limits(PathSettings settings) {
  settings.max_paths = std::clamp<unsigned>(settings.max_paths, 2, kMaxPaths);
  return settings;
}

}  // namespace

struct PathKeeper::State {
  State(RouterId id, PathSettings wanted) : self(id), settings(within_limits(wanted)), store(id, settings) {}

  // The effort for the egress's next search, or 0 if another would tell nothing new.
  std::uint64_t next_effort(RouterId egress) const {
    const auto spent = effort_spent.find(egress);
    if (spent == effort_spent.end()) return kFirstEffort;
    const bool is_open = store.table()->status(egress) == PairStatus::kUndecided;
    return is_open && spent->second < kMostEffort ? spent->second * kEffortGrowth : 0;
  }

  void schedule_round(Duration delay = kPairDelay) {
    const std::set<RouterId>& lacking = store.lacking_pair();
    if (std::none_of(lacking.begin(), lacking.end(), [this](RouterId id) { return next_effort(id) != 0; })) {
      round_at = kNever;
    } else if (round_at == kNever) {
      round_at = clock + delay;
    }
  }

  void note_pair_work(std::uint64_t work) {
    paid_until = std::min(std::max(paid_until, clock) + kPausePerWork * static_cast<std::int64_t>(work),
                          clock + kReviewAtLatest);
  }

  // The first second's worth is free, so small networks never wait.
  Duration affordable_delay() const {
    return std::clamp(paid_until - clock - kReviewAfterQuiet, kPairDelay, kLongestPairDelay);
  }

  void start_round() {
    round_at = kNever;
    for (const RouterId egress : store.lacking_pair()) {
      const std::uint64_t effort = next_effort(egress);
      if (effort == 0) continue;
      pair_tasks.push_back({egress, effort});
      effort_spent[egress] = effort;
    }
    std::stable_sort(pair_tasks.begin(), pair_tasks.end(),
                     [](const Task& a, const Task& b) { return a.effort < b.effort; });
  }

  // All of one review is planned on one graph, so that the next need only look at what has changed since.
  void start_review() {
    if (clock >= quiet_at) paid_until = clock;
    quiet_at = review_deadline = kNever;
    for (const RouterId egress : store.improvable(reviewed.get())) review_tasks.push_back({egress});
    reviewed = store.latest();
  }

  std::unique_ptr<Job> make_job(PlanScope scope) {
    auto job = std::make_unique<Job>();
    job->self = self;
    job->settings = settings;
    job->scope = scope;
    job->lasting = std::move(lasting);
    job->graph = scope == PlanScope::kPair ? store.latest() : reviewed;
    if (scope == PlanScope::kPair) job->settings.max_paths = 2;
    std::deque<Task>& waiting = tasks(scope);
    const auto end = waiting.begin() + std::min(waiting.size(), kPathsPerJob / job->settings.max_paths);
    job->tasks.assign(waiting.begin(), end);
    waiting.erase(waiting.begin(), end);
    job_is_out = true;
    return job;
  }

  std::deque<Task>& tasks(PlanScope scope) { return scope == PlanScope::kPair ? pair_tasks : review_tasks; }
  Instant review_at() const { return std::min(quiet_at, review_deadline); }

  RouterId self;
  PathSettings settings;
  PathStore store;
  Instant clock;  // The last time that the caller gave.
  bool job_is_out = false;
  LastingPlanner lasting;

  Instant held_until;
  Instant hold_deadline = kNever;

  Instant round_at = kNever;
  Instant paid_until;  // For the rounds since the last quiet.
  std::deque<Task> pair_tasks;
  std::map<RouterId, std::uint64_t> effort_spent;  // On the latest graph.

  Instant quiet_at = kNever;
  Instant review_deadline = kNever;
  std::deque<Task> review_tasks;
  GraphPtr reviewed;
};

PathKeeper::PathKeeper(RouterId self, PathSettings settings)
    : state_(std::make_unique<State>(self, settings)) {}

PathKeeper::~PathKeeper() = default;

void PathKeeper::change_settings(PathSettings settings, Instant now) {
  State& state = *state_;
  state.settings = within_limits(settings);
  state.store.change_settings(state.settings);
  state.review_tasks.clear();
  state.reviewed = nullptr;
  state.quiet_at = std::min(state.quiet_at, now);
}

void PathKeeper::retarget(GraphPtr latest, GraphPtr settled, Instant now) {
  State& state = *state_;
  state.clock = now;
  const GraphPtr& before = state.store.latest();
  const auto routers = static_cast<int>(latest->shape->node_count());
  const bool has_new_shape = before->shape != latest->shape;
  if (has_new_shape) {
    if (state.hold_deadline == kNever || now >= state.held_until) state.hold_deadline = now + kMaxShapeDelay;
    state.held_until = std::min(now + kPairDelay + kShapeDelayPerRouter * routers, state.hold_deadline);
  }
  if (has_new_shape ||
      (before != latest && (before->costs != latest->costs || before->modes != latest->modes))) {
    state.effort_spent.clear();
    state.quiet_at = now + kReviewAfterQuiet;
    state.review_deadline =
        std::min(state.review_deadline, now + kReviewAtLatest + kReviewDelayPerRouter * routers);
  }
  state.store.retarget({std::move(latest), std::move(settled)});
  state.schedule_round(has_new_shape ? kPairDelay : state.affordable_delay());
}

void PathKeeper::hurry(Instant now) {
  if (state_->round_at != kNever) state_->round_at = std::min(state_->round_at, now);
}

Instant PathKeeper::next_job() const {
  const State& state = *state_;
  if (state.job_is_out) return kNever;
  if (!state.pair_tasks.empty() || !state.review_tasks.empty()) return state.clock;
  return std::max(state.held_until, std::min(state.round_at, state.review_at()));
}

std::unique_ptr<PlanJob> PathKeeper::take_job(Instant now) {
  State& state = *state_;
  if (now < next_job()) return nullptr;
  state.clock = now;
  if (state.pair_tasks.empty() && now >= std::min(state.round_at, state.quiet_at)) state.start_round();
  if (!state.pair_tasks.empty()) return state.make_job(PlanScope::kPair);
  if (state.review_tasks.empty() && now >= state.review_at()) state.start_review();
  if (!state.review_tasks.empty()) return state.make_job(PlanScope::kWhole);
  state.lasting.keep_only_the_tree();
  return nullptr;
}

void PathKeeper::finish_job(std::unique_ptr<PlanJob> finished) {
  State& state = *state_;
  Job& job = static_cast<Job&>(*finished);
  state.job_is_out = false;
  if (job.scope == PlanScope::kPair && state.quiet_at != kNever) state.note_pair_work(job.work);
  state.lasting = std::move(job.lasting);
  std::deque<Task>& waiting = state.tasks(job.scope);
  waiting.insert(waiting.begin(), job.tasks.begin(), job.tasks.end());
  // A review of an older graph can drop paths that the latest one needs.
  if (job.scope == PlanScope::kWhole) {
    for (const EgressPlan& result : job.plans) {
      if (!state.store.lacking_pair().contains(result.egress)) state.effort_spent.erase(result.egress);
    }
  }
  state.store.adopt(std::move(job.plans), job.scope, *job.graph);
  state.schedule_round();
  if (next_job() == kNever) state.lasting.keep_only_the_tree();
}

std::shared_ptr<const PathTable> PathKeeper::table() const { return state_->store.table(); }

}  // namespace plantain
