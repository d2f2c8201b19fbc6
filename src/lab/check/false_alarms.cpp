#include "lab/check/false_alarms.hpp"

#include <fmt/format.h>

#include "core/linkstate/events.hpp"
#include "lab/check/wording.hpp"

namespace plantain {
namespace {

// Trouble on a link may take the dead interval, and this much more, to show at both its ends.
constexpr Duration kTimeToTell = 200ms;

Duration earliest_cause(const Evidence& evidence, Duration alarm) {
  return alarm - evidence.run.scenario.timers.dead - kTimeToTell;
}

bool is_false_alarm(const Evidence& evidence, LinkIndex link, Duration time) {
  const Duration since = earliest_cause(evidence, time);
  return time >= 0s && time <= evidence.run.scenario.duration &&
         !evidence.timeline.first_trouble(link, since, time + kClockDoubt) &&
         !evidence.timeline.may_have_changed(link, since, time);
}

void count_changes_of_status(const Evidence& evidence, Report& report) {
  evidence.for_each_log(LogKind::kControl, [&](std::size_t host, const LogView& log) {
    const RouterIndex router = router_index(log.router);
    log.for_each<ControlRecord>([&](const ControlRecord& record) {
      if (record.kind != ControlKind::kLinkChanged) return;
      const auto from = static_cast<LinkStatus>(record.from);
      const auto to = static_cast<LinkStatus>(record.to);
      const bool withdraws = from >= LinkStatus::kUp && to < LinkStatus::kUp;
      const bool costs_out = from == LinkStatus::kUp && to > LinkStatus::kUp;
      const Duration time = evidence.common_time(host, record.time);
      const std::optional<LinkIndex> link = evidence.topology.link_at(router, record.port);
      if (!link || !(withdraws || costs_out) || !is_false_alarm(evidence, *link, time)) return;

      ++(withdraws ? report.false_link_downs : report.false_cost_outs);
      if (report.false_alarms.size() >= evidence.options.max_offences) return;
      report.false_alarms.push_back(
          fmt::format("at {} {} took the healthy link {} from {} to {} ({})", seconds_text(time),
                      router_text(evidence.topology, router), link_text(evidence.topology, *link),
                      to_string(from), to_string(to), to_string(static_cast<LinkCause>(record.cause))));
    });
  });
}

// A link that is taken for shrunk keeps its status.
void count_raised_costs(const Evidence& evidence, const Advertised& advertised, LinkEnd end, Report& report) {
  const RouterIndex router = router_at(evidence.topology, end);
  const PortNumber port = port_at(evidence.topology, end);
  bool was_dearer = false;
  for (const Advertised::Version& version : advertised.versions(router, part_of(port))) {
    const AdvertLink* listed = version.find(port);
    if (listed == nullptr) continue;
    const auto truths = evidence.timeline.link_during(end.link, earliest_cause(evidence, version.made),
                                                      version.made + kClockDoubt);
    const bool is_dearer = std::ranges::all_of(
        truths, [&](const auto& truth) { return listed->cost > truth.second.cost[end.side]; });
    if (std::exchange(was_dearer, is_dearer) || !is_dearer ||
        !is_false_alarm(evidence, end.link, version.made) ||
        advertised.may_have_shrunk(end.link, version.made))
      continue;

    ++report.false_cost_outs;
    if (report.false_alarms.size() >= evidence.options.max_offences) continue;
    report.false_alarms.push_back(fmt::format(
        "at {} {} raised the cost of the healthy link {} to {}", seconds_text(version.made),
        router_text(evidence.topology, router), link_text(evidence.topology, end.link), listed->cost));
  }
}

// An accusation costs out the links that their own ends have not.
void count_accusations(const Evidence& evidence, const Advertised& advertised, Report& report) {
  std::map<LinkIndex, Duration> counted;
  for (const auto& [router, lost] : advertised.times_lost()) {
    const Duration time = lost.first;
    for (const LinkIndex link : evidence.topology.links_of(router)) {
      const auto [last, is_first] = counted.try_emplace(link, time);
      const bool is_new =
          is_first || std::chrono::abs(time - std::exchange(last->second, time)) > kTimeToTell;
      if (!is_new || !is_false_alarm(evidence, link, time) ||
          advertised.status_changed(link, time - kTimeToTell, time + kTimeToTell))
        continue;

      ++report.false_cost_outs;
      if (report.false_alarms.size() >= evidence.options.max_offences) continue;
      report.false_alarms.push_back(fmt::format("at {} {} was said to be lost, with the healthy link {}",
                                                seconds_text(time), router_text(evidence.topology, router),
                                                link_text(evidence.topology, link)));
    }
  }
}

}  // namespace

void count_false_alarms(const Evidence& evidence, const Advertised& advertised, Report& report) {
  count_changes_of_status(evidence, report);
  count_accusations(evidence, advertised, report);
  for (LinkIndex link = 0; link < evidence.topology.links().size(); ++link) {
    for (const unsigned side : {0U, 1U}) count_raised_costs(evidence, advertised, {link, side}, report);
  }
}

}  // namespace plantain
