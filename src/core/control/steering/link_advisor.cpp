#include "core/control/steering/link_advisor.hpp"

#include <algorithm>
#include <cmath>
#include <utility>

namespace plantain {
namespace {

// Or held down, or about to be graded.
bool is_lossy(const Adjacency& adjacency) {
  if (adjacency.status() < LinkStatus::kUp) return false;
  return adjacency.loss_grade() > 0 ||
         (adjacency.status() == LinkStatus::kLossy && adjacency.report().cause != LinkCause::kShrunk);
}

// Every change is flooded, so the room that is wanted follows the traffic only roughly.
void keep_close_figures(std::vector<AwaitedLink>& awaited, const std::vector<AwaitedLink>& told) {
  for (std::size_t index = 0; index < std::min(awaited.size(), told.size()); ++index) {
    AwaitedLink& next = awaited[index];
    if (next.link == told[index].link && std::abs(next.wanted - told[index].wanted) < next.wanted / 10)
      next = told[index];
  }
}

}  // namespace

bool LinkAdvisor::advance(LinkState& link_state, LinkStateShell& shell, const Graph& graph,
                          const PrefixTable& prefixes, Instant now) {
  const bool reads = now >= next_reading_;
  // A link that is needed must not be costed out even for a moment.
  const bool has_new_grade = std::ranges::any_of(link_state.ports(), [](const auto& entry) {
    return entry.second->loss_grade() > 0 && entry.second->status() == LinkStatus::kUp;
  });
  if (std::exchange(next_review_, kNever) == kNever && !reads && !has_new_grade) return false;
  if (reads) next_reading_ = now + kShortestReadingInterval;
  absl::erase_if(ports_, [&](const auto& entry) { return !link_state.ports().contains(entry.first); });
  OverrunReport report;
  sampled_ports_.clear();
  bool has_swept = false;
  for (const auto& [number, adjacency] : link_state.ports()) {
    Port& port = ports_[number];
    const Address far_end{adjacency->neighbor(), adjacency->settings().neighbor_port};
    if (port.far_end != far_end) port = {far_end};
    port.while_shrunk.cost = adjacency->settings().cost;
    const Address link{link_state.settings().id, number};
    if (!has_swept && (is_lossy(*adjacency) || port.shrink.falls_short(now))) {
      shared_prefixes_.sweep_on(link_state.database(), prefixes, ways_.owner_sets(), now);
      has_swept = true;
    }
    if (!reads) {
      if (port.shrink.remedy() != Remedy::kNone) review(port, link, graph, now);
    } else if (adjacency->status() == LinkStatus::kUp || adjacency->status() == LinkStatus::kLossy) {
      const LinkFigures figures = shell.link_figures(number);
      LinkReading reading = reading_of(figures, adjacency->settings().capacity_mbps);
      port.shed.add_to(reading, figures.gauges(LinkGauge::kShedBytes), shell.workers_lateness() > 0ns);
      reading.is_lossy = is_costed_out(link, graph);
      watch(port, link, reading, graph, now);
    } else {
      port.log.note_silence();
    }
    judge_need(port, link, *adjacency, graph, now);
    const Remedy remedy = port.shrink.remedy();
    adjacency->advise({remedy, remedy != Remedy::kNone ? port.shrink.probe() : port.overrun.probe(),
                       port.need.is_needed()});
    if (port.sampler) sampled_ports_.push_back({number, port.sampler});
    describe(port, number, adjacency->status() >= LinkStatus::kUp, report);
  }
  // Only the first few fit.
  std::ranges::stable_sort(report.links, {}, &Overrun::is_over);
  keep_close_figures(report.awaited, report_.awaited);
  return std::exchange(report_, report) != report;
}

void LinkAdvisor::watch(Port& port, Address link, const LinkReading& reading, const Graph& graph,
                        Instant now) {
  if (std::exchange(port.probes_passed, reading.probes_passed) < reading.probes_passed) {
    port.overrun.note_probe_passed();
    port.shrink.note_probe_passed();
  }
  port.log.note(reading, now);
  port.overrun.note(port.log, ways_.room_wanted_on(link), now);
  const FormerRates theirs = ways_.former_rates(port.far_end);
  port.reminder.note(port.log, ways_.overrun_of(port.far_end).fact, theirs.sent);
  port.shrink.recall(theirs.received);
  if (port.log.covers(DeliveryLog::kGlance))
    port.while_shrunk.traffic_back = port.log.received_rate(DeliveryLog::kGlance);
  sample(port, link, graph, now);
  review(port, link, graph, now);
}

void LinkAdvisor::sample(Port& port, Address link, const Graph& graph, Instant now) {
  SampledRoutes& routes = port.while_shrunk.sampled;
  if (!port.while_shrunk.culprit && (!port.need.is_needed() || port.need.is_untried())) {
    port.sampler.reset();
    routes = {};
    return;
  }
  if (!port.sampler) port.sampler = std::make_shared<FlowSampler>();
  routes.note(port.sampler->take(SampledRoutes::kSamples / 2).samples, link, graph, ways_.owner_sets(), now);
}

void LinkAdvisor::note_overrun(Instant now) {
  const auto is_on_trial = [&](const auto& entry) {
    const Instant since = entry.second.while_shrunk.since;
    return since != kNever && now < since + kTrialTime;
  };
  if (std::ranges::any_of(ports_, is_on_trial)) next_review_ = now;
}

void LinkAdvisor::review(Port& port, Address link, const Graph& graph, Instant now) {
  Absence& absence = port.while_shrunk;
  const auto ways = [&](const Carriage& carriage, Remedy remedy) {
    return ways_.round(link, carriage, remedy, graph, absence, now);
  };
  port.shrink.note(port.log, ways, now);
  absence.since = port.shrink.remedy() == Remedy::kNone ? kNever : std::min(absence.since, now);
  if (!port.shrink.falls_short(now) || absence.since != kNever)
    absence.culprit = absence.shown_too_small = std::nullopt;
}

void LinkAdvisor::judge_need(Port& port, Address link, const Adjacency& adjacency, const Graph& graph,
                             Instant now) const {
  if (adjacency.status() == LinkStatus::kSuspect) return;  // A false alarm changes no need.
  if (!is_lossy(adjacency)) {
    port.need.note_clean();
    return;
  }
  LossyLink lossy{.address = link,
                  .neighbor = port.far_end.router,
                  .cost = adjacency.settings().cost,
                  .loss_grade = adjacency.loss_grade(),
                  .is_in_use = !is_costed_out(link, graph),
                  .sampled = &port.while_shrunk.sampled};
  if (port.log.covers(DeliveryLog::kGlance)) {
    const auto lost_by = [this](Address end) {
      const Overrun overrun = ways_.overrun_of(end).fact;
      return overrun.is_over ? 0.0 : overrun.lost;
    };
    lossy.round_trip = port.log.latest().round_trip;
    lossy.onward = {port.log.carriage(DeliveryLog::kGlance).delivered, lost_by(link)};
    lossy.back = {port.log.received_rate(DeliveryLog::kGlance), lost_by(port.far_end)};
  }
  port.need.note(lossy, ways_, graph, now);
}

void LinkAdvisor::describe(const Port& port, PortNumber number, bool is_up, OverrunReport& report) {
  const double expected = port.shrink.expected_rate();
  if (const std::optional<Overrun>& overrun = port.overrun.statement(); overrun && is_up) {
    report.links.emplace_back(*overrun).port = number;
    report.links.back().has_shrunk = overrun->delivered < kShrunkShare * expected;
  }
  for (const Absence* absence : {&port.while_shrunk, &port.need.absence()}) {
    if (!absence->culprit || (absence->is_for_loss && port.need.is_untried())) continue;
    const auto wanted = static_cast<float>(std::max(absence->wanted, kLeastTraffic));
    report.awaited.push_back({*absence->culprit, wanted});
    for (const Address further : absence->further_culprits) report.awaited.push_back({further, wanted});
  }
  const bool is_left_by_memory = port.shrink.remedy() != Remedy::kNone && port.log.latest().stated_rate == 0;
  const FormerRates former{number, static_cast<float>(is_left_by_memory ? expected : 0),
                           static_cast<float>(port.reminder.rate_to_tell())};
  if (former.sent + former.received > 0) report.former.push_back(former);
}

bool LinkAdvisor::is_last_resort(PortNumber port) const {
  const auto found = ports_.find(port);
  return found != ports_.end() && found->second.shrink.remedy() == Remedy::kLastResort;
}

}  // namespace plantain
