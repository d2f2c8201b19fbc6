#include "lab/check/checker.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>

#include "common/input/input_error.hpp"
#include "lab/check/false_alarms.hpp"
#include "lab/check/packet_pass.hpp"
#include "lab/check/restart_judge.hpp"
#include "lab/check/wording.hpp"

namespace plantain {
namespace {

// How far a declared crash may be from the death that it caused.
constexpr Duration kTimeToDie = 1s;

void refuse_foreign_routers(const Run& run) {
  const auto require_known = [&](RouterIndex router) {
    if (router >= run.scenario.topology.routers().size())
      throw std::runtime_error("the traces are of another topology");
  };
  for (const HostRun& host : run.hosts) {
    std::for_each(host.routers.begin(), host.routers.end(), require_known);
    for (const LogView& log : host.logs) {
      if (log.kind == LogKind::kVisits || log.kind == LogKind::kControl)
        require_known(router_index(log.router));
    }
  }
}

Report outline(const Evidence& evidence) {
  const Scenario& scenario = evidence.run.scenario;
  Report report;
  report.routers = scenario.modes.size();
  report.fast_reroute = scenario.fast_reroute;
  if (scenario.fast_reroute)
    report.notes.emplace_back(
        "fast_reroute is on, which waives the default shortest path for blocked packets");
  report.upgraded = std::count(scenario.modes.begin(), scenario.modes.end(), Mode::kMultipath);
  report.duration = scenario.duration;
  report.changes = evidence.timeline.changes().size();
  for (const Change& change : evidence.timeline.events().all()) {
    report.events.push_back(
        {change.event.at, change.event.kind, subject_text(evidence.topology, change.event)});
  }
  for (const QuietWindow& window : evidence.timeline.windows())
    report.windows.push_back({window.from, window.to});
  return report;
}

bool was_crashed_from_outside(const Run& run, RouterIndex router) {
  return std::any_of(run.outside_events.begin(), run.outside_events.end(), [&](const Event& event) {
    return event.kind == EventKind::kCrash && event.router == router;
  });
}

bool is_declared(const Evidence& evidence, std::size_t host, const Death& death) {
  const Duration error = evidence.clocks.errors[host];
  return std::ranges::any_of(evidence.run.outside_events, [&](const Event& event) {
    return event.kind == EventKind::kCrash && event.router == death.router &&
           event.at + error - kTimeToDie <= death.latest &&
           death.earliest <= event.latest() + error + kTimeToDie;
  });
}

void add_host_stats(const Evidence& evidence, Report& report) {
  const Run& run = evidence.run;
  for (std::size_t index = 0; index < run.hosts.size(); ++index) {
    const HostRun& host = run.hosts[index];
    report.hosts = std::max(report.hosts, host.host + 1);
    if (!host.stats) continue;
    const HostStats& stats = *host.stats;
    report.router_pss_mb_max = std::max(report.router_pss_mb_max, stats.router_pss_mb_max);
    report.by_host.push_back({host.host, host.routers, stats.more});
    report.packets.damaged += stats.damaged_packets;
    for (const auto& [key, value] : stats.more) {
      double& total = report.more[key];
      total = key.ends_with("_max") ? std::max(total, value) : total + value;
    }
    for (const Death& death : stats.deaths) {
      if (!is_declared(evidence, index, death)) report.deaths.push_back(death.how);
    }
    report.doubts.losses |= !stats.problems.empty();
    report.doubts.records |= stats.started_unconverged;
    for (const std::string& problem : stats.problems) {
      report.problems.push_back(run.hosts.size() == 1 ? problem
                                                      : fmt::format("host {}: {}", host.host, problem));
    }
  }
  if (const auto hosts = report.more.find("hosts_saturated");
      hosts != report.more.end() && hosts->second > 0) {
    report.notes.push_back(
        fmt::format("{} of the hosts ran out of CPU for a second or more, so outages and false alarms are "
                    "partly their doing",
                    hosts->second));
  }
}

CpuPerChange cpu_per_change(const Run& run, std::size_t changes) {
  if (changes == 0) return {.why_unknown = "nothing changed"};
  const auto each_ms = [&](Duration total) { return to_seconds(total) * 1e3 / static_cast<double>(changes); };
  double ms = 0;
  double doubt_ms = 0;
  for (const HostRun& host : run.hosts) {
    if (!host.stats) continue;
    const std::optional<ControlCpu>& used = host.stats->control_cpu;
    if (!used) return {.why_unknown = "no quiet time was measured to compare with"};
    ms += each_ms(used->above_quiet);
    doubt_ms = std::hypot(doubt_ms, each_ms(used->doubt));
  }
  if (ms <= doubt_ms) return {.why_unknown = "too small to tell from the varying cost of beats"};
  return {ms, doubt_ms};
}

// Records may be missing only where a fault is known to have destroyed them.
void look_for_missing_records(const Evidence& evidence, Report& report) {
  const Run& run = evidence.run;
  bool complete = evidence.journeys.is_well_formed();
  for (const HostRun& host : run.hosts) {
    for (const LogView& log : host.logs) complete &= log.complete;
  }
  if (!complete) report.problems.emplace_back("a trace is damaged or incomplete; was the disk full?");
  for (const HostRun& host : run.hosts) {
    if (host.missing_logs.empty()) continue;
    complete = false;
    report.problems.push_back(fmt::format("{} of host {}'s traces are gone, such as {}",
                                          host.missing_logs.size(), host.host,
                                          printable(host.missing_logs.front())));
  }

  std::vector<RouterIndex> unexplained;
  std::size_t lost = 0;
  for (RouterIndex router = 0; router < report.routers; ++router) {
    if (evidence.observes(router, 0s) && evidence.observes(router, run.scenario.duration)) continue;
    if (!was_crashed_from_outside(run, router)) unexplained.push_back(router);
    ++lost;
  }
  report.doubts.records |= !complete || !unexplained.empty();
  if (!unexplained.empty()) {
    report.problems.push_back(
        fmt::format("no finished lab recorded {} of the routers, such as {}; if their host was lost, say "
                    "when in a file for --faults",
                    unexplained.size(), router_text(evidence.topology, unexplained.front())));
  } else if (lost > 0) {
    report.notes.push_back(fmt::format("{} routers were on hosts that were lost", lost));
  }
}

void note_clock_errors(const Evidence& evidence, Report& report) {
  if (evidence.clocks.errors.size() < 2) return;
  const auto [least, most] =
      std::minmax_element(evidence.clocks.errors.begin(), evidence.clocks.errors.end());
  report.more["clock_skew_ms"] = (*most - *least) / 1.0ms;
  if (evidence.clocks.groups == 1) return;
  report.notes.emplace_back(
      "no traced packets went both ways between some hosts, so their clocks were taken to agree");
}

void note_doubtful_times(const Run& run, Report& report) {
  Duration widest{};
  for (const Event& event : run.outside_events) widest = std::max(widest, event.doubt);
  if (widest == 0s) return;
  report.notes.push_back(
      fmt::format("outside faults are known only to within {}, and their outages may read that much too long",
                  seconds_text(widest)));
}

void note_starved_pairs(Report& report) {
  const PacketCounts& packets = report.packets;
  if (packets.starved_ends + packets.starved_ways == 0) return;
  report.notes.push_back(fmt::format(
      "recovery and spreading leave out {} packets from or to starved routers, of which {} were lost, and {} "
      "with no way but through them, of which {} were lost",
      packets.starved_ends, packets.starved_ends_lost, packets.starved_ways, packets.starved_ways_lost));
}

}  // namespace

Report check(const Run& run, const CheckOptions& options) {
  refuse_foreign_routers(run);
  const Evidence evidence(run, options);
  Report report = outline(evidence);
  add_host_stats(evidence, report);
  report.control_cpu = cpu_per_change(run, report.changes);
  look_for_missing_records(evidence, report);
  note_clock_errors(evidence, report);
  note_doubtful_times(run, report);
  report.notes.insert(report.notes.end(), run.findings.begin(), run.findings.end());
  const Advertised advertised(evidence);
  judge_packets(evidence, advertised, report);
  note_starved_pairs(report);
  report[Promise::kRestart] = judge_restarts(evidence);
  count_false_alarms(evidence, advertised, report);
  report.capacity.fullest_link = evidence.link_loads.fullest_share(capacity_counts_from(run.scenario));
  report.fullness = evidence.link_loads.fullness();
  if (report.packets.sent == 0) report.problems.emplace_back("no packet was sent");
  return report;
}

}  // namespace plantain
