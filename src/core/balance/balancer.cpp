#include "core/balance/balancer.hpp"

#include <algorithm>
#include <cmath>

#include "core/balance/price_scale.hpp"

namespace plantain {
namespace {

// These bound the time that a storm of reports can take.
constexpr Duration kRepricingInterval = 40ms;
constexpr Duration kSearchInterval = 200ms;
// A change that breaks none of the paths may still offer better ones.
constexpr Duration kSearchAfterChange = 2s;

bool prices_more_links(const EdgePrices& before, const EdgePrices& after) {
  return !std::ranges::equal(before, after, [](float was, float is) { return was > 0 || is == 0; });
}

}  // namespace

struct Balancer::Job final : PlanJob {
  void run() override {
    DetourSearch search(*graph, source, *prices, settings);
    cost_per_price = search.cost_per_price();
    for (const auto& [egress, wants_detours] : tasks) {
      const RouterId id = graph->shape->id_of(egress);
      std::optional<Detours> detours =
          wants_detours ? search.find(egress, planned->group(id)) : search.default_route_to(egress);
      if (detours) found.emplace_back(id, *std::move(detours));
    }
  }

  struct Task {
    NodeIndex egress;
    bool wants_detours;
  };

  GraphPtr graph;
  NodeIndex source = 0;
  std::shared_ptr<const EdgePrices> prices;
  std::shared_ptr<const PathTable> planned;
  PathSettings settings;
  std::vector<Task> tasks;

  double cost_per_price = 0;
  std::vector<std::pair<RouterId, Detours>> found;
};

Balancer::Balancer(RouterId self, PathSettings settings) : self_(self) { context_.settings = settings; }

void Balancer::change_settings(PathSettings settings) {
  context_.settings = settings;
  start_afresh({});
}

void Balancer::hear(RouterId origin, LoadReport report) {
  if (report.empty()) {
    has_new_prices_ |= reports_.erase(origin) != 0;
  } else {
    reports_.insert_or_assign(origin, std::move(report));
    has_new_prices_ = true;
  }
}

void Balancer::advance(const Views& views, std::shared_ptr<const PathTable> planned, Instant now) {
  const std::shared_ptr<const PathTable> before = std::exchange(planned_, std::move(planned));
  if (reports_.empty() || !views[kLatest]->shape->node_of(self_)) {
    if (context_.prices) start_afresh({});
    has_new_prices_ = false;
    table_ = planned_;
    return;
  }
  const GraphPtr& known = context_.views[kLatest];
  if (!known || (known != views[kLatest] &&
                 (known->shape != views[kLatest]->shape || known->modes != views[kLatest]->modes))) {
    start_afresh(views);
    table_ = planned_;
  }
  if (!context_.prices || now >= next_wake()) reprice(now);
  if (views != context_.views) follow_views(views, now);
  if (planned_ != before) follow_plan(*before);
  if (std::exchange(needs_sharing_, false) || planned_ != before) publish(planned_ != before);
}

// A new link or an upgrade is rare, and one search brings the detours back.
void Balancer::start_afresh(const Views& views) {
  steered_.clear();
  some_want_search_ = false;
  context_ = {{.settings = context_.settings, .views = views}};
  search_all_at_ = kNever;
  if (!views[kLatest]) return;
  context_.modes_differ = views[kLatest]->modes != views[kSettled]->modes;
  context_.source = *views[kLatest]->shape->node_of(self_);
}

void Balancer::reprice(Instant now) {
  const GraphShape& shape = *context_.views[kLatest]->shape;
  auto prices = std::make_shared<EdgePrices>(shape.edges().size());
  for (const auto& [origin, report] : reports_) {
    for (const LinkPrice& link : report) {
      const EdgeIndex edge = shape.edge_at({origin, link.port});
      if (edge != kNoEdge) (*prices)[edge] = static_cast<float>(std::min(link.price(), kHighestPrice));
    }
  }
  if (!context_.prices || prices_more_links(*context_.prices, *prices)) search_all_at_ = now;
  context_.prices = std::move(prices);
  has_new_prices_ = false;
  needs_sharing_ = true;
  next_repricing_ = now + kRepricingInterval;
}

void Balancer::follow_views(const Views& views, Instant now) {
  const Views before = std::exchange(context_.views, views);
  ViewChanges changed;
  for (const View view : kViews) changed[view] = changes_that_matter(*before[view], *views[view]);
  context_.modes_differ = views[kLatest]->modes != views[kSettled]->modes;
  context_.stretches.follow(before, views, changed);
  for (auto& [egress, paths] : steered_) needs_sharing_ |= paths.recheck(context_);
  search_all_at_ = std::min(search_all_at_, now + kSearchAfterChange);
}

void Balancer::follow_plan(const PathTable& before) {
  std::vector<SteeredSet*> edited;
  for (auto& [egress, paths] : steered_) {
    if (planned_->group(egress) == before.group(egress)) continue;
    paths.follow_plan(planned_->group(egress), context_);
    edited.push_back(&paths);
  }
  context_.stretches.judge_new(context_.views, context_.views[kLatest].get());
  for (SteeredSet* paths : edited) paths->recheck(context_);
}

void Balancer::publish(bool has_new_plan) {
  bool changed = std::exchange(has_dropped_paths_, false) || has_new_plan;
  some_want_search_ = false;
  std::vector<PathTable::Change> changes;
  for (auto entry = steered_.begin(); entry != steered_.end();) {
    auto& [egress, paths] = *entry;
    changed |= paths.share(context_);
    some_want_search_ |= paths.wants_search() && paths.meets_price();
    if (paths.group()) changes.emplace_back(egress, paths.group());
    if (!paths.meets_price()) paths.clear(context_.stretches);
    entry = paths.meets_price() ? std::next(entry) : steered_.erase(entry);
  }
  if (changed)
    table_ = std::make_shared<const PathTable>(*planned_, changes, context_.views[kLatest]->shape, self_);
}

Instant Balancer::next_job() const {
  if (job_is_out_) return kNever;
  return std::max(next_search_, some_want_search_ ? Instant{} : search_all_at_);
}

std::unique_ptr<PlanJob> Balancer::take_job(Instant now) {
  if (now < next_job()) return nullptr;
  auto job = std::make_unique<Job>();
  job->graph = context_.views[kLatest];
  job->source = context_.source;
  job->prices = context_.prices;
  job->planned = planned_;
  job->settings = context_.settings;
  const bool takes_all = now >= search_all_at_;
  const GraphShape& shape = *job->graph->shape;
  for (std::size_t node = 0; node < shape.node_count(); ++node) {
    const auto steered = steered_.find(shape.id_of(node));
    const bool wants_detours = steered != steered_.end() ? steered->second.wants_search() : takes_all;
    if (takes_all || wants_detours) job->tasks.push_back({static_cast<NodeIndex>(node), wants_detours});
  }
  if (takes_all) search_all_at_ = kNever;
  next_search_ = now + kSearchInterval;
  job_is_out_ = true;
  return job;
}

void Balancer::finish_job(std::unique_ptr<PlanJob> finished) {
  job_is_out_ = false;
  const Job& job = static_cast<Job&>(*finished);
  const GraphPtr& latest = context_.views[kLatest];
  if (latest && latest->shape == job.graph->shape && latest->modes == job.graph->modes) adopt(job);
}

void Balancer::adopt(const Job& job) {
  context_.cost_per_price = job.cost_per_price;
  // The others meet no price any more, or cannot be reached.
  auto next_found = job.found.begin();
  for (const Job::Task& task : job.tasks) {
    const RouterId egress = job.graph->shape->id_of(task.egress);
    if (next_found != job.found.end() && next_found->first == egress) {
      ++next_found;
    } else if (auto entry = steered_.extract(egress)) {
      entry.mapped().clear(context_.stretches);
      has_dropped_paths_ = true;
    }
  }
  for (const auto& [egress, detours] : job.found) {
    const std::uint64_t seed = (std::uint64_t{raw(self_)} << 16U | raw(egress)) * 0x9E3779B97F4A7C15 >> 32U;
    const auto [entry, is_new] = steered_.try_emplace(egress, seed);
    if (is_new) entry->second.follow_plan(planned_->group(egress), context_);
  }
  context_.stretches.judge_new(context_.views, context_.views[kLatest].get());
  for (const auto& [egress, detours] : job.found) steered_.at(egress).consider(detours, context_);
  context_.stretches.judge_new(context_.views, job.graph.get());
  for (const auto& [egress, detours] : job.found) steered_.at(egress).recheck(context_);
  needs_sharing_ = true;
}

}  // namespace plantain
