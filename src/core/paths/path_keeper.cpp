// Decides what to search for and when. Missing pairs are searched in rounds, soon after a change.
// Whole plans are reviewed only once a change has lasted or the topology is quiet, and then only those that
// it could improve.
#include "core/paths/path_keeper.hpp"

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>

#include <algorithm>
#include <deque>

#include "core/paths/drift.hpp"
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
constexpr Duration kLongestDebt = 30s;
// Under churn that never pauses, a change is reviewed once it has lasted this long, with all that have lasted
// half of it. Such reviews are spaced by their work too.
constexpr Duration kLastingChange = 15s;
constexpr Duration kPausePerReviewWork = 50us;
// A dearer link seldom makes a pair possible, so a proof that there is none outlasts it by this much.
constexpr Duration kProofLifetime = kReviewAfterQuiet;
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

bool is_refuted(PairStatus status) {
  return status == PairStatus::kImpossible || status == PairStatus::kNoDisjointPaths;
}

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
    const PairStatus status = store.table()->status(egress);
    const bool is_open = status == PairStatus::kUndecided;
    if (spent == effort_spent.end()) return is_refuted(status) && refuted.contains(egress) ? 0 : kFirstEffort;
    return is_open && spent->second < kMostEffort ? spent->second * kEffortGrowth : 0;
  }

  void schedule_round(Duration delay = kPairDelay) {
    const absl::btree_set<RouterId>& lacking = store.lacking_pair();
    if (std::none_of(lacking.begin(), lacking.end(), [this](RouterId id) { return next_effort(id) != 0; })) {
      round_at = kNever;
    } else if (round_at == kNever) {
      round_at = clock + delay;
    }
  }

  void note_pair_work(std::uint64_t work) {
    paid_until = std::min(std::max(paid_until, clock) + kPausePerWork * static_cast<std::int64_t>(work),
                          clock + kLongestDebt);
  }

  // The first second's worth is free, so small networks never wait.
  Duration affordable_delay() const {
    return std::clamp(paid_until - clock - kReviewAfterQuiet, kPairDelay, kLongestPairDelay);
  }

  Instant end_of_proofs() const {
    if (proven.since() == kNever) return kNever;
    return proven.since() + (proven.has_upheaval() ? 0s : kProofLifetime);
  }

  // Returns whether there were any.
  bool expire_proofs() {
    if (clock < end_of_proofs()) return false;
    proven.absorb(store.latest(), clock - kProofLifetime);
    const bool had_proofs = !std::exchange(refuted, {}).empty();
    if (proven.since() == kNever) refuted = refuted_on_latest;
    return had_proofs;
  }

  void note_proofs(const Job& job) {
    const Graph& latest = *store.latest();
    if (job.graph->shape != latest.shape || job.graph->costs != latest.costs ||
        !have_same_modes(*job.graph, latest))
      return;
    for (const EgressPlan& result : job.plans) {
      if (!is_refuted(result.plan.status)) continue;
      refuted_on_latest.insert(result.egress);
      if (proven.since() == kNever) refuted.insert(result.egress);
    }
  }

  // Returns whether anything has changed.
  bool follow(const Graph& before, const Graph& latest) {
    if (before.shape != latest.shape || !have_same_modes(before, latest)) {
      proven.note_upheaval(clock);
      reviewed.note_upheaval(clock);
      return true;
    }
    const std::vector<EdgeIndex> changed = edges_with_other_cost(before, latest);
    const auto opens_way = [&](EdgeIndex edge) { return latest.costs[edge] < proven.base()->costs[edge]; };
    if (std::ranges::any_of(changed, opens_way)) proven.note_upheaval(clock);
    proven.follow(before, latest, changed, clock);
    reviewed.follow(before, latest, changed, clock);
    return !changed.empty();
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
    const bool is_quiet = clock >= quiet_at;
    if (is_quiet) {
      paid_until = clock;
      quiet_at = kNever;
    }
    reviews_paid_until = clock;
    const GraphPtr before = std::exchange(has_new_settings, false) ? nullptr : reviewed.base();
    reviewed.absorb(store.latest(), is_quiet ? clock : clock - kLastingChange / 2);
    for (const RouterId egress : store.improvable(before.get(), *reviewed.base()))
      review_tasks.push_back({egress});
  }

  std::unique_ptr<Job> make_job(PlanScope scope) {
    auto job = std::make_unique<Job>();
    job->self = self;
    job->settings = settings;
    job->scope = scope;
    job->lasting = std::move(lasting);
    job->graph = scope == PlanScope::kPair ? store.latest() : reviewed.base();
    if (scope == PlanScope::kPair) job->settings.max_paths = 2;
    std::deque<Task>& waiting = tasks(scope);
    const auto end = waiting.begin() + std::min(waiting.size(), kPathsPerJob / job->settings.max_paths);
    job->tasks.assign(waiting.begin(), end);
    waiting.erase(waiting.begin(), end);
    job_is_out = true;
    return job;
  }

  std::deque<Task>& tasks(PlanScope scope) { return scope == PlanScope::kPair ? pair_tasks : review_tasks; }
  Instant review_at() const {
    if (reviewed.since() == kNever) return quiet_at;
    return std::min(quiet_at, std::max(reviewed.since() + kLastingChange, reviews_paid_until));
  }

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
  absl::btree_map<RouterId, std::uint64_t> effort_spent;  // On the latest graph.
  Drift proven;
  absl::btree_set<RouterId> refuted;  // They have no pair in that base.
  absl::btree_set<RouterId> refuted_on_latest;

  Instant quiet_at = kNever;
  Instant reviews_paid_until;
  std::deque<Task> review_tasks;
  Drift reviewed;
  bool has_new_settings = false;
};

PathKeeper::PathKeeper(RouterId self, PathSettings settings)
    : state_(std::make_unique<State>(self, settings)) {}

PathKeeper::~PathKeeper() = default;

void PathKeeper::change_settings(PathSettings settings, Instant now) {
  State& state = *state_;
  state.settings = within_limits(settings);
  state.store.change_settings(state.settings);
  state.review_tasks.clear();
  state.has_new_settings = true;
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
  if (state.follow(*before, *latest)) {
    state.effort_spent.clear();
    state.refuted_on_latest.clear();
    state.quiet_at = now + kReviewAfterQuiet;
  }
  state.store.retarget({std::move(latest), std::move(settled)});
  state.expire_proofs();
  state.schedule_round(has_new_shape ? kPairDelay : state.affordable_delay());
}

void PathKeeper::hurry(Instant now) {
  if (state_->round_at != kNever) state_->round_at = std::min(state_->round_at, now);
}

Instant PathKeeper::next_job() const {
  const State& state = *state_;
  if (state.job_is_out) return kNever;
  if (!state.pair_tasks.empty() || !state.review_tasks.empty()) return state.clock;
  return std::max(state.held_until, std::min({state.round_at, state.review_at(),
                                              state.refuted.empty() ? kNever : state.end_of_proofs()}));
}

std::unique_ptr<PlanJob> PathKeeper::take_job(Instant now) {
  State& state = *state_;
  if (now < next_job()) return nullptr;
  state.clock = now;
  if (state.expire_proofs()) state.schedule_round(state.affordable_delay() - kProofLifetime);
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
  if (job.scope == PlanScope::kPair) {
    state.note_proofs(job);
  } else {
    state.reviews_paid_until += kPausePerReviewWork * static_cast<std::int64_t>(job.work);
  }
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
