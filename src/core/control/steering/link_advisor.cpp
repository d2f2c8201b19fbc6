#include "core/control/steering/link_advisor.hpp"

#include <algorithm>
#include <utility>

namespace plantain {

// Every router pays for every report. Where they share hosts, that work makes more links lose, and report.
Duration report_gap(std::size_t links_reported, std::size_t routers) {
  constexpr std::size_t kFreeRouters = 500;
  constexpr Duration kForEachLinkAndRouter = 10us;
  return kForEachLinkAndRouter * links_reported * (std::max(routers, kFreeRouters) - kFreeRouters);
}

bool LinkAdvisor::advance(LinkState& link_state, LinkStateShell& shell, const Graph& graph,
                          const PrefixTable& prefixes, Instant now) {
  const bool reads = now >= next_reading_;
  if (std::exchange(next_review_, kNever) == kNever && !reads) return false;
  if (reads) next_reading_ = now + kShortestReadingInterval;
  absl::erase_if(ports_, [&](const auto& entry) { return !link_state.ports().contains(entry.first); });
  const auto is_troubled = [this](const auto& entry) {
    const Port& port = ports_[entry.first];
    return entry.second->status() == LinkStatus::kLossy || port.trial.may_get_bequest() ||
           (port.meter.gauge.readings_with_loss() > 0 && port.meter.seems_shrunk());
  };
  if (std::ranges::any_of(link_state.ports(), is_troubled))
    shared_prefixes_.sweep_on(link_state.database(), prefixes, owner_sets_, now);
  OverrunReport report;
  for (const auto& [number, adjacency] : link_state.ports()) {
    Port& port = ports_[number];
    const Address far_end{adjacency->neighbor(), adjacency->settings().neighbor_port};
    if (port.far_end != far_end) port = {far_end};
    const Address link{link_state.settings().id, number};
    if (reads) read(port, *adjacency, link, port.trial.advice().remedy == Remedy::kLastResort, shell, now);
    port.trial.note(
        {{link, far_end, adjacency->settings().cost, graph, owner_sets_, shared_prefixes_.is_current(now)},
         port.meter,
         board_,
         adjacency->is_held_down(now),
         adjacency->is_held_for_failure(now)},
        now);
    LinkAdvice advice = port.trial.advice();
    const DegradationDetector& shrink = port.meter.shrink;
    advice.probe = advice.remedy == Remedy::kNone ? port.teller.probe() : shrink.probe();
    advice.has_shrunk = shrink.is_left();
    advice.had_grade = port.trial.was_graded(now);
    adjacency->advise(advice);
    if (port.teller.told() && adjacency->status() >= LinkStatus::kUp)
      report.links.emplace_back(*port.teller.told()).port = number;
    const bool is_left_by_memory = shrink.is_left() && adjacency->settings().capacity_mbps == 0;
    const FormerRates former{number, static_cast<float>(is_left_by_memory ? shrink.expected_rate() : 0),
                             static_cast<float>(port.reminder.rate_to_tell())};
    if (former.sent + former.received > 0) report.former.push_back(former);
  }
  // Only the first few fit.
  std::ranges::stable_sort(report.links, {}, &Overrun::is_over);
  if (report == report_ || now < reported_ + report_gap(board_.links().size(), graph.modes.size()))
    return false;
  report_ = std::move(report);
  reported_ = now;
  return true;
}

void LinkAdvisor::read(Port& port, const Adjacency& adjacency, Address link, bool is_lossy,
                       LinkStateShell& shell, Instant now) {
  if (adjacency.status() != LinkStatus::kUp && adjacency.status() != LinkStatus::kLossy)
    return port.meter.note_silence();
  const PortSettings& settings = adjacency.settings();
  const LinkStats stats = shell.link_stats(settings.number);
  LinkReading reading = reading_of(stats, settings.capacity_mbps);
  port.shed.add_to(reading, stats.gauges(LinkGauge::kShedBytes), shell.workers_lateness() > 0ns);
  reading.is_lossy = is_lossy;
  if (std::exchange(port.probes_passed, reading.probes_passed) < reading.probes_passed) {
    port.teller.note_probe_passed();
    port.meter.shrink.note_probe_passed();
  }
  const FormerRates theirs = board_.former_rates(port.far_end);
  port.meter.shrink.recall(theirs.received);
  port.meter.note(reading, adjacency.loss_grade(), now);
  port.reminder.note(port.meter.log, board_.fact_of(port.far_end), theirs.sent);
  port.teller.note(port.meter, port.trial.may_leave(now), board_.most_wanted(link), now);
}

// Traffic that is on trial may be losing, and must not wait for the next reading.
void LinkAdvisor::hear(RouterId origin, const OverrunReport& report, Instant now) {
  board_.hear(origin, report, now);
  const auto is_out = [](const auto& entry) { return entry.second.trial.advice().remedy != Remedy::kNone; };
  if (!report.links.empty() && std::ranges::any_of(ports_, is_out)) next_review_ = now;
}

void LinkAdvisor::note_new_costs(const Graph& graph, std::span<const EdgeIndex> repriced, Instant now) {
  std::vector<Address> left;
  for (const EdgeIndex edge : repriced) {
    if (!is_costed_out(graph.costs[edge])) continue;
    left.push_back(graph.shape->near_end(edge));
    const Address link = std::min(left.back(), graph.shape->near_end(graph.shape->edges()[edge].reverse));
    for (auto& [number, port] : ports_) port.teller.note_departure(link, now);
  }
  for (auto& [number, port] : ports_) {
    const auto is_of_another = [&, far_end = port.far_end](EdgeIndex edge) {
      return graph.shape->near_end(edge) != far_end &&
             graph.shape->near_end(graph.shape->edges()[edge].reverse) != far_end;
    };
    port.trial.note_new_costs(left, std::ranges::any_of(repriced, is_of_another), now);
  }
}

bool LinkAdvisor::is_out_for_loss(PortNumber port) const {
  const auto found = ports_.find(port);
  return found != ports_.end() && found->second.trial.advice().remedy != Remedy::kNone &&
         found->second.trial.was_harmful() && !found->second.meter.shrink.is_left();
}

bool LinkAdvisor::is_last_resort(PortNumber port) const {
  const auto found = ports_.find(port);
  return found != ports_.end() && found->second.meter.shrink.is_left() &&
         found->second.trial.advice().remedy == Remedy::kLastResort;
}

}  // namespace plantain
