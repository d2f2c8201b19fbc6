#include "core/control/link_advisor.hpp"

#include <algorithm>
#include <cmath>
#include <utility>

namespace plantain {
namespace {

// The share of its traffic that a link of this grade is taken to lose in spite of repair: what fails four
// times. A way round that loses less than TCP makes it lose is no reason to use one.
double harm_of(unsigned loss_grade) {
  return std::max(std::pow(0.01 * std::exp2(loss_grade), 4), Carriage::kMostResponsiveLoss / 2);
}

ProbeOrder probe_of(const ShrinkWatch& shrink, const OverrunWatch& overrun, const DeliveryLog& log) {
  if (shrink.remedy() != Remedy::kNone) return shrink.probe();
  if (overrun.surge_to_probe() == 0) return {};
  const double stated = log.latest().stated_rate;
  return probe_for(overrun.surge_to_probe(), overrun.load_before(), stated > 0 ? stated : kUnpaced,
                   overrun.statement()->room);
}

}  // namespace

bool LinkAdvisor::advance(LinkState& link_state, LinkStateShell& shell, const Graph& graph, Instant now) {
  const bool reads = now >= next_reading_;
  if (std::exchange(next_review_, kNever) == kNever && !reads) return false;
  if (reads) next_reading_ = now + kShortestReadingInterval;
  absl::erase_if(ports_, [&](const auto& entry) { return !link_state.ports().contains(entry.first); });
  OverrunReport report;
  for (const auto& [number, adjacency] : link_state.ports()) {
    Port& port = ports_[number];
    if (port.neighbor != adjacency->neighbor()) port = {adjacency->neighbor()};
    port.while_shrunk.cost = port.while_lossy.cost = adjacency->settings().cost;
    const Address link{link_state.settings().id, number};
    if (!reads) {
      if (port.shrink.remedy() != Remedy::kNone) review(port, link, graph, now);
    } else if (adjacency->status() == LinkStatus::kUp || adjacency->status() == LinkStatus::kLossy) {
      LinkReading reading = reading_of(shell.link_figures(number), adjacency->settings().capacity_mbps);
      const EdgeIndex edge = graph.shape->edge_at(link);
      reading.is_lossy =
          edge != kNoEdge && graph.costs[edge] >= kLossyPenalty && graph.costs[edge] < kSuspectPenalty;
      watch(port, link, reading, graph, now);
    } else {
      port.log.note_silence();
    }
    adjacency->advise({port.shrink.remedy(), probe_of(port.shrink, port.overrun, port.log),
                       is_needed(port, link, *adjacency, graph, now)});

    if (const std::optional<Overrun>& overrun = port.overrun.statement();
        overrun && adjacency->status() >= LinkStatus::kUp)
      report.links.emplace_back(*overrun).port = number;
    for (const Absence* absence : {&port.while_shrunk, &port.while_lossy}) {
      if (absence->culprit) report.awaited.push_back(*absence->culprit);
    }
  }
  return std::exchange(report_, report) != report;
}

void LinkAdvisor::watch(Port& port, Address link, const LinkReading& reading, const Graph& graph,
                        Instant now) {
  if (std::exchange(port.probes_passed, reading.probes_passed) < reading.probes_passed) {
    port.overrun.note_probe_passed();
    port.shrink.note_probe_passed();
  }
  port.log.note(reading, now);
  port.overrun.note(port.log, ways_.is_awaited(link), now);
  review(port, link, graph, now);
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
  if (!port.shrink.falls_short(now) || (absence.since != kNever && absence.culprit)) absence.culprit.reset();
}

bool LinkAdvisor::is_needed(Port& port, Address link, const Adjacency& adjacency, const Graph& graph,
                            Instant now) const {
  const PortReport standing = adjacency.report();
  if (standing.status != LinkStatus::kLossy || standing.cause == LinkCause::kShrunk) {
    port.while_lossy = {};
    return false;
  }
  port.while_lossy.since = std::min(port.while_lossy.since, now);
  return ways_.is_needed(link, harm_of(standing.loss_grade), graph, port.while_lossy);
}

bool LinkAdvisor::is_last_resort(PortNumber port) const {
  const auto found = ports_.find(port);
  return found != ports_.end() && found->second.shrink.remedy() == Remedy::kLastResort;
}

}  // namespace plantain
