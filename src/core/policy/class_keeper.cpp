#include "core/policy/class_keeper.hpp"

#include "core/policy/class_search.hpp"

namespace plantain {
namespace {

// A change may open a better spare, or a way through legacy routers, and only a search shows that.
constexpr Duration kReviewAfterQuiet = 1s;
constexpr Duration kReviewAtLatest = 30s;
// These bound a job's time in the background, and the time that its adoption takes the control thread.
constexpr std::uint64_t kWorkPerJob = 200'000;
constexpr std::size_t kEgressesPerJob = 256;

struct Job final : PlanJob {
  void run() override {
    ClassSearch search(*graph, source, *weights);
    for (const NodeIndex egress : egresses) {
      if (found.size() == kEgressesPerJob || search.work() >= kWorkPerJob) return;
      std::vector<EdgePath>& paths = found.emplace_back(ClassPlan::Found{egress}).paths;
      const EdgePath best = search.best(egress);
      if (best.empty()) continue;
      paths.push_back(best);
      if (!needs_spares) continue;
      if (EdgePath spare = search.spare(best); !spare.empty()) paths.push_back(std::move(spare));
    }
  }

  GraphPtr graph;
  NodeIndex source = 0;
  std::shared_ptr<const ClassWeights> weights;
  bool needs_spares = false;
  std::vector<NodeIndex> egresses;
  std::vector<ClassPlan::Found> found;
};

}  // namespace

// A class keeps its paths through a reload, unless it asks for others.
void ClassKeeper::change_classes(const std::vector<ClassSettings>& classes) {
  auto old = std::exchange(plans_, {});
  for (const ClassSettings& wanted : classes) {
    const auto same = std::ranges::find_if(old, [&](const std::unique_ptr<ClassPlan>& plan) {
      return plan && plan->settings().paths == wanted.paths && plan->settings().avoid == wanted.avoid;
    });
    plans_.push_back(same != old.end() ? std::move(*same) : std::make_unique<ClassPlan>(self_, wanted));
  }
  classes_ = classes;
  routed_ = nullptr;
  ordinary_ = nullptr;
  views_ = {};
  if (classes.empty()) quiet_at_ = review_deadline_ = kNever;
}

void ClassKeeper::advance(const std::vector<ClassSettings>& classes, const Views& views,
                          const LinkDelays& delays, std::shared_ptr<const PathTable> ordinary, Instant now) {
  if (!job_is_out_ && classes != classes_) change_classes(classes);
  if (plans_.empty()) {
    table_ = std::move(ordinary);
    return;
  }
  for (const auto& plan : plans_) {
    if (!plan->follow(views_.of(views, self_), delays)) continue;
    quiet_at_ = now + kReviewAfterQuiet;
    review_deadline_ = std::min(review_deadline_, now + kReviewAtLatest);
  }
  if (now >= std::min(quiet_at_, review_deadline_)) {
    quiet_at_ = review_deadline_ = kNever;
    for (const auto& plan : plans_) plan->want_all_searched();
  }
  publish(ordinary);
}

void ClassKeeper::publish(const std::shared_ptr<const PathTable>& ordinary) {
  bool has_new_routes = std::exchange(has_new_room_, false) || !routed_;
  for (std::size_t index = 0; index < plans_.size() && !has_new_routes; ++index)
    has_new_routes = plans_[index]->publish(ordinary) != routed_->classes()[index].routes;
  if (has_new_routes) {
    std::vector<RoutedClass> routed;
    routed.reserve(plans_.size());
    for (std::size_t index = 0; index < plans_.size(); ++index)
      routed.push_back(
          {classes_[index], plans_[index]->publish(ordinary), full_links_.room_for(classes_[index])});
    routed_ = std::make_shared<const ClassTable>(std::move(routed));
  }
  if (std::exchange(ordinary_, ordinary) != ordinary || has_new_routes)
    table_ = std::make_shared<const PathTable>(*ordinary, routed_);
}

std::unique_ptr<PlanJob> ClassKeeper::take_job() {
  for (std::size_t tried = 0; tried < plans_.size(); ++tried) {
    turn_ = (turn_ + 1) % plans_.size();
    ClassPlan& plan = *plans_[turn_];
    if (!plan.wants_search()) continue;
    auto job = std::make_unique<Job>();
    job->graph = plan.graph();
    job->source = job->graph->shape->node_of(self_).value();
    job->weights = plan.weights();
    job->needs_spares = plan.needs_spares();
    job->egresses = plan.begin_search();
    job_is_out_ = true;
    return job;
  }
  return nullptr;
}

void ClassKeeper::finish_job(std::unique_ptr<PlanJob> finished) {
  job_is_out_ = false;
  const Job& job = static_cast<Job&>(*finished);
  plans_[turn_]->end_search(job.found, *job.graph);
}

bool ClassKeeper::is_idle() const {
  return !job_is_out_ && quiet_at_ == kNever && std::ranges::none_of(plans_, &ClassPlan::wants_search);
}

}  // namespace plantain
