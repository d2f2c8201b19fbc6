#include "core/balance/balancer.hpp"

#include <algorithm>
#include <cmath>

#include "core/balance/price_scale.hpp"

namespace plantain {
namespace {

// These bound the time that a storm of reports can take.
constexpr Duration kRepricingInterval = 40ms;
constexpr Duration kSearchInterval = 200ms;

bool prices_more_links(const EdgePrices& before, const EdgePrices& after) {
  return !std::ranges::equal(before, after, [](float was, float is) { return was > 0 || is == 0; });
}

}  // namespace

struct Balancer::Job final : PlanJob {
  void run() override {
    DetourSearch search(*graph, source, *prices, settings);
    cost_per_price = search.cost_per_price();
    routers_reached = search.routers_reached();
    for (auto& [egress, is_steered, wants_detours, found] : tasks) {
      if (wants_detours) found = search.find(egress, planned->group(graph->shape->id_of(egress)));
      if (!found && is_steered) found = search.default_route_to(egress);
    }
    if (!query) return;
    const NodeIndex egress = *graph->shape->node_of(query->egress);
    const auto roomy = DetourSearch(*graph, source, query->lacking, settings).find(egress, nullptr);
    if (roomy && price_of(query->lacking, roomy->best) == 0) way_with_room = roomy->best;
  }

  struct Task {
    NodeIndex egress;
    bool is_steered;
    bool wants_detours;
    std::optional<Detours> found;  // Null if it cannot be reached, or is not steered and meets no price.
  };

  GraphPtr graph;
  NodeIndex source = 0;
  std::shared_ptr<const EdgePrices> prices;
  std::shared_ptr<const PathTable> planned;
  PathSettings settings;
  std::vector<Task> tasks;
  std::optional<RoomQuery> query;

  EdgePath way_with_room;
  double cost_per_price = 0;
  std::size_t routers_reached = 0;
};

Balancer::Balancer(RouterId self, PathSettings settings) : self_(self), placer_(self) {
  context_.settings = settings;
}

void Balancer::change_settings(PathSettings settings) {
  if (settings.max_detour < std::exchange(context_.settings, settings).max_detour) start_afresh({});
  has_new_settings_ = true;
}

void Balancer::hear(RouterId origin, LoadReport report) {
  placer_.hear(origin, report);
  std::erase_if(report, [](const LinkPrice& link) { return link.steps == 0; });
  if (report.empty()) {
    has_new_prices_ |= reports_.erase(origin) != 0;
  } else {
    const auto price = [](const LinkPrice& link) { return std::pair(link.port, link.steps); };
    has_new_prices_ |= !std::ranges::equal(std::exchange(reports_[origin], report), report, {}, price, price);
  }
}

void Balancer::advance(const Views& given, std::shared_ptr<const PathTable> planned, Instant now) {
  const std::shared_ptr<const PathTable> before = std::exchange(planned_, std::move(planned));
  const bool has_new_sizes = placer_.count(now);
  const auto has_pins = [](const auto& entry) { return entry.second.keeps_flow_off_plan(); };
  if ((reports_.empty() && std::ranges::none_of(steered_, has_pins)) ||
      !given[kLatest]->shape->node_of(self_)) {
    placer_.forget();
    if (context_.prices) start_afresh({});
    detour_views_ = {};
    has_new_prices_ = false;
    table_ = planned_;
    return;
  }
  const Views& views = detour_views_.of(given, self_);
  const GraphPtr& known = context_.views[kLatest];
  if (std::exchange(has_new_settings_, false) || !known ||
      (known != views[kLatest] &&
       (known->shape != views[kLatest]->shape || known->modes != views[kLatest]->modes))) {
    carry_over(views, now);
    table_ = planned_;
  }
  if (has_new_prices_ && now >= next_repricing_) reprice(now);
  if (views != context_.views) follow_views(views, now);
  if (planned_ != before) follow_plan(*before);
  // A search that is under way knows nothing of it, and must not pass for its answer.
  if (!job_is_out_ && std::exchange(has_good_news_, false)) {
    for (auto& [egress, paths] : steered_) {
      paths.note_good_news();
      some_want_search_ |= paths.wants_search();
    }
  }
  if (has_new_sizes || needs_sharing_) needs_sharing_ |= placer_.place(steered_, *table_, context_, now);
  if (std::exchange(needs_sharing_, false) || planned_ != before) publish(planned_ != before);
}

void Balancer::start_afresh(const Views& views) {
  steered_.clear();
  routers_reached_ = 0;
  some_want_search_ = false;
  context_ = {{.settings = context_.settings, .views = views}};
  search_all_at_ = kNever;
  if (!views[kLatest]) return;
  context_.modes_differ = views[kLatest]->modes != views[kSettled]->modes;
  context_.source = *views[kLatest]->shape->node_of(self_);
}

// A new link, an upgrade or a reload is rare, so all is built anew from the paths that were held.
void Balancer::carry_over(const Views& views, Instant now) {
  const GraphPtr before = context_.views[kLatest];
  const double cost_per_price = context_.cost_per_price;
  const std::size_t routers_reached = routers_reached_;
  const auto old = std::exchange(steered_, {});
  start_afresh(views);
  reprice(now);
  if (old.empty()) return;
  context_.cost_per_price = cost_per_price;
  const GraphShape& shape = *views[kLatest]->shape;
  routers_reached_ = std::min(routers_reached, shape.node_count());
  const Renumbering renumber(*before->shape, shape);
  for (const auto& [egress, paths] : old) {
    if (shape.node_of(egress)) steer(egress).inherit(paths, renumber, context_);
  }
  context_.stretches.judge_new(views, nullptr);
  for (auto& [egress, paths] : steered_) paths.recheck(context_);
}

SteeredSet& Balancer::steer(RouterId egress) {
  const std::uint64_t seed = (std::uint64_t{raw(self_)} << 16U | raw(egress)) * 0x9E3779B97F4A7C15 >> 32U;
  const auto [entry, is_new] = steered_.try_emplace(egress, seed);
  if (is_new) entry->second.follow_plan(planned_->group(egress), context_);
  return entry->second;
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
  has_good_news_ |= context_.prices && !std::ranges::equal(*context_.prices, *prices, std::less_equal{});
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
  has_good_news_ |= std::ranges::any_of(changed[kLatest], [&](EdgeIndex edge) {
    return views[kLatest]->costs[edge] < before[kLatest]->costs[edge];
  });
  for (auto& [egress, paths] : steered_) needs_sharing_ |= paths.recheck(context_);
  // Any default route may now cross a priced link.
  if (!changed[kLatest].empty()) search_all_at_ = now;
}

void Balancer::follow_plan(const PathTable& before) {
  const GraphShape& shape = *context_.views[kLatest]->shape;
  std::vector<RouterId> edited;
  for (std::size_t node = 0; node < shape.node_count(); ++node) {
    const RouterId egress = shape.id_of(node);
    const PathGroup* plan = planned_->group(egress);
    if (plan == before.group(egress)) continue;
    if (const auto entry = steered_.find(egress); entry != steered_.end()) {
      entry->second.follow_plan(plan, context_);
    } else if (plan != nullptr && meets_price(*plan, *context_.prices, shape, context_.source)) {
      steer(egress);
    } else {
      continue;
    }
    edited.push_back(egress);
  }
  context_.stretches.judge_new(context_.views, context_.views[kLatest].get());
  for (const RouterId egress : edited) steered_.at(egress).recheck(context_);
}

void Balancer::publish(bool has_new_plan) {
  bool changed = has_new_plan;
  some_want_search_ = false;
  std::vector<PathTable::Change> changes;
  for (auto entry = steered_.begin(); entry != steered_.end();) {
    auto& [egress, paths] = *entry;
    changed |= paths.share(context_);
    some_want_search_ |= paths.wants_search();
    if (paths.group()) changes.emplace_back(egress, paths.group());
    const bool is_kept = paths.has_priced_path() || paths.keeps_flow_off_plan();
    if (!is_kept) paths.clear(context_.stretches);
    entry = is_kept ? std::next(entry) : steered_.erase(entry);
  }
  if (changed)
    table_ = std::make_shared<const PathTable>(*planned_, changes, context_.views[kLatest]->shape, self_);
}

Instant Balancer::next_job() const {
  if (job_is_out_) return kNever;
  return std::max(next_search_, some_want_search_ || placer_.has_query() ? Instant{} : search_all_at_);
}

std::unique_ptr<PlanJob> Balancer::take_job(Instant now) {
  if (now < next_job()) return nullptr;
  auto job = std::make_unique<Job>();
  job->graph = context_.views[kLatest];
  job->source = context_.source;
  job->prices = context_.prices;
  job->planned = planned_;
  job->settings = context_.settings;
  job->query = placer_.take_query();
  if (job->query && job->query->shape != job->graph->shape) job->query.reset();
  const bool takes_all = now >= search_all_at_;
  const GraphShape& shape = *job->graph->shape;
  for (std::size_t node = 0; node < shape.node_count(); ++node) {
    const auto steered = steered_.find(shape.id_of(node));
    const bool is_steered = steered != steered_.end();
    const bool wants_detours = is_steered ? steered->second.wants_search() : takes_all;
    if (takes_all || wants_detours)
      job->tasks.push_back({static_cast<NodeIndex>(node), is_steered, wants_detours});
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
  // To a router that is cut off for a moment, all that it reaches is near and every detour endless.
  if (job.routers_reached >= routers_reached_) {
    routers_reached_ = job.routers_reached;
    context_.cost_per_price = job.cost_per_price;
  }
  const GraphShape& shape = *job.graph->shape;
  for (const Job::Task& task : job.tasks) {
    if (task.found && !task.found->best.empty()) steer(shape.id_of(task.egress));
  }
  context_.stretches.judge_new(context_.views, context_.views[kLatest].get());
  for (const Job::Task& task : job.tasks) {
    const auto entry = steered_.find(shape.id_of(task.egress));
    if (entry == steered_.end()) continue;
    if (task.found) entry->second.consider(*task.found, context_);
    if (task.wants_detours) entry->second.note_search();
  }
  const auto roomier = job.way_with_room.empty() ? steered_.end() : steered_.find(job.query->egress);
  if (roomier != steered_.end()) roomier->second.hold(job.way_with_room, context_);
  context_.stretches.judge_new(context_.views, job.graph.get());
  if (roomier != steered_.end()) roomier->second.recheck(context_);
  for (const Job::Task& task : job.tasks) {
    const auto entry = steered_.find(shape.id_of(task.egress));
    if (entry != steered_.end()) entry->second.recheck(context_);
  }
  needs_sharing_ = true;
}

}  // namespace plantain
