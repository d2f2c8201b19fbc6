#include "lab/check/recovery_judge.hpp"

#include <fmt/format.h>

#include <algorithm>

#include "lab/check/wording.hpp"
#include "lab/trace/router_trace.hpp"

namespace plantain {
namespace {

constexpr std::size_t kDatagramsToNoticeLoss = 1000;
constexpr Duration kTimeStep = 10ms;
// A window with less than this to judge may by chance hold no packet.
constexpr Duration kEnoughToJudge = 500ms;

Duration lossy_since(const Timeline& timeline, LinkIndex link, Duration time) {
  Duration since = time;
  const std::vector<std::size_t>& changes = timeline.changes_of(link);
  for (auto change = changes.rbegin(); change != changes.rend(); ++change) {
    const Event& event = timeline.changes()[*change].event;
    if (event.at > time) continue;
    since = event.latest();
    // Any other change to the link or its routers may also have begun the count again.
    if (event.kind != EventKind::kCost) break;
  }
  return since;
}

// Packets that a router sent in one batch may share a datagram, so they count as one, beside the beats.
Duration time_to_notice_loss(const Evidence& evidence, LinkIndex link, Duration since) {
  std::vector<Duration> datagrams;
  for (std::size_t beat = 0; beat < kDatagramsToNoticeLoss; ++beat) {
    datagrams.push_back(since + (beat / 2 + 1) * evidence.run.scenario.timers.beat);
  }
  const TopologyLink& ends = evidence.topology.links()[link];
  evidence.for_each_log(LogKind::kVisits, [&](std::size_t host, const LogView& log) {
    const RouterIndex router = router_index(log.router);
    if (router != ends.a && router != ends.b) return;
    for_each_visit(log, [&](const Visit& visit, ByteView) {
      if (visit.out != ends.port_at(router) || !evidence.index.find(visit.packet)) return;
      const Duration time =
          widen(visit.time, evidence.run.hosts[host].zero, evidence.model.due(visit.packet)) -
          evidence.clock_errors[host];
      if (time >= since && time != datagrams.back()) datagrams.push_back(time);
    });
  });
  const auto last = datagrams.begin() + kDatagramsToNoticeLoss - 1;
  std::nth_element(datagrams.begin(), last, datagrams.end());
  return *last;
}

std::string window_text(const QuietWindow& window) {
  return fmt::format("from {} to {}", seconds_text(window.from + kRecoveryTime), seconds_text(window.to));
}

bool has_a_working_link(const Snapshot& network) {
  return std::any_of(network.links.begin(), network.links.end(),
                     [](const LinkTruth& link) { return link.is_healthy(); });
}

}  // namespace

LossyLinks find_lossy_links(const Evidence& evidence) {
  LossyLinks lossy_links;
  for (const QuietWindow& window : evidence.timeline.windows()) {
    auto& lossy = lossy_links.emplace_back();
    for (LinkIndex link = 0; link < evidence.topology.links().size(); ++link) {
      const LinkTruth& truth = evidence.timeline.link_at(link, window.from);
      if (!truth.lossy || truth.failed) continue;
      lossy[link] = time_to_notice_loss(evidence, link, lossy_since(evidence.timeline, link, window.from));
    }
  }
  return lossy_links;
}

void RecoveryJudge::Tally::count(const Packet& packet, bool is_bad) {
  ++packets;
  if (is_bad) add({0, 1, packet.sent, packet.plan.id});
}

void RecoveryJudge::Tally::add(const Tally& other) {
  packets += other.packets;
  bad += other.bad;
  if (other.last_bad <= last_bad) return;
  last_bad = other.last_bad;
  last_bad_packet = other.last_bad_packet;
}

RecoveryJudge::RecoveryJudge(const Evidence& evidence, const LossyLinks& lossy_links)
    : evidence_(evidence), lossy_links_(lossy_links) {
  for (const QuietWindow& window : evidence.timeline.windows()) {
    windows_.push_back({std::vector<Tally>(evidence.topology.routers().size()),
                        std::vector<Tally>((window.to - window.from) / kTimeStep + 1)});
  }
}

void RecoveryJudge::see(const Packet& packet) {
  look_for_failed_links(packet);
  const std::optional<std::size_t> window = evidence_.timeline.window_at(packet.sent);
  if (!window || !packet.counts() || !evidence_.timeline.reach_at(packet.sent).any->joins(packet.pair()))
    return;
  if (packet.is_lost() && is_excused(packet, *window)) return;

  const Duration into_window = packet.sent - evidence_.timeline.windows()[*window].from;
  WindowTallies& tallies = windows_[*window];
  tallies.by_time[into_window / kTimeStep].count(packet, packet.is_lost());
  if (into_window >= kRecoveryTime)
    tallies.by_destination[packet.plan.destination].count(packet, packet.is_lost());
}

bool RecoveryJudge::is_excused(const Packet& packet, std::size_t window) const {
  const QuietWindow& quiet = evidence_.timeline.windows()[window];
  const Loss loss = explain_loss(evidence_, packet);
  if (quiet.ends_with_event && loss.at + kClockDoubt >= quiet.to) return true;

  // A link that loses packets also loses the advertisements that routes across it need.
  const auto& lossy_links = lossy_links_[window];
  if (!lossy_links.empty() && !evidence_.timeline.reach_at(packet.sent).healthy->joins(packet.pair()))
    return true;
  return std::any_of(lossy_links.begin(), lossy_links.end(), [&](const auto& lossy) {
    return (loss.link == lossy.first || !packet.plan.traced) && packet.sent < lossy.second;
  });
}

void RecoveryJudge::look_for_failed_links(const Packet& packet) {
  const Timeline& timeline = evidence_.timeline;
  for (const Hop& hop : packet.journey.hops) {
    if (!hop.forwards() || !timeline.link_at(hop.link, hop.time).failed) continue;
    const std::optional<std::size_t> window = timeline.window_at(hop.time);
    if (!window) continue;
    const QuietWindow& quiet = timeline.windows()[*window];
    if (hop.time < quiet.from + kRecoveryTime || hop.time + kClockDoubt >= quiet.to) continue;
    windows_[*window].on_failed_links[hop.link].count(packet, true);
  }
}

void RecoveryJudge::absorb(const RecoveryJudge& other) {
  for (std::size_t window = 0; window < windows_.size(); ++window) {
    WindowTallies& ours = windows_[window];
    const WindowTallies& theirs = other.windows_[window];
    for (const auto list : {&WindowTallies::by_destination, &WindowTallies::by_time}) {
      for (std::size_t i = 0; i < (ours.*list).size(); ++i) (ours.*list)[i].add((theirs.*list)[i]);
    }
    for (const auto& [link, tally] : theirs.on_failed_links) ours.on_failed_links[link].add(tally);
  }
}

void RecoveryJudge::judge_destinations(std::size_t window, Report& report) const {
  const QuietWindow& quiet = evidence_.timeline.windows()[window];
  for (RouterIndex router = 0; router < windows_[window].by_destination.size(); ++router) {
    const Tally& tally = windows_[window].by_destination[router];
    report.windows[window].packets_judged += tally.packets;
    report[Promise::kRecovery].checked += tally.packets > 0;
    if (!tally.falls_short()) continue;
    add_violation(report[Promise::kRecovery], evidence_.options, [&] {
      return fmt::format("{} missed {} of {} packets {}; the last:\n{}",
                         router_text(evidence_.topology, router), tally.bad, tally.packets,
                         window_text(quiet), journey_text(evidence_, tally.last_bad_packet));
    });
  }
}

void RecoveryJudge::judge_failed_links(std::size_t window, Report& report) const {
  const QuietWindow& quiet = evidence_.timeline.windows()[window];
  const Snapshot network = evidence_.timeline.snapshot_at(quiet.from);
  if (report.windows[window].packets_judged > 0) {
    report[Promise::kRecovery].checked += std::count_if(network.links.begin(), network.links.end(),
                                                        [](const LinkTruth& link) { return link.failed; });
  } else if (quiet.to - quiet.from >= kRecoveryTime + kEnoughToJudge && has_a_working_link(network)) {
    report.problems.push_back("no packet could be judged " + window_text(quiet));
  }
  for (const auto& use : windows_[window].on_failed_links) {
    add_violation(report[Promise::kRecovery], evidence_.options, [&] {
      return fmt::format("{} packets were sent on the failed link {} {}; the last:\n{}", use.second.bad,
                         link_text(evidence_.topology, use.first), window_text(quiet),
                         journey_text(evidence_, use.second.last_bad_packet));
    });
  }
}

void RecoveryJudge::add_to(Report& report) const {
  for (std::size_t window = 0; window < windows_.size(); ++window) {
    judge_destinations(window, report);
    judge_failed_links(window, report);
    WindowOutcome& outcome = report.windows[window];
    for (const Tally& step : windows_[window].by_time) {
      if (step.falls_short()) outcome.until_delivering = step.last_bad - outcome.from;
    }
  }
}

}  // namespace plantain
