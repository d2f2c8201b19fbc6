#include "lab/check/false_alarms.hpp"

#include <fmt/format.h>

#include "core/linkstate/events.hpp"
#include "lab/check/wording.hpp"

namespace plantain {
namespace {

// Trouble on a link may take the dead interval, and this much more, to show at both its ends.
constexpr Duration kTimeToTell = 200ms;

}  // namespace

void count_false_alarms(const Evidence& evidence, Report& report) {
  const Scenario& scenario = evidence.run.scenario;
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
      if (!link || !(withdraws || costs_out) || time < 0s || time > scenario.duration) return;
      const Duration since = time - scenario.timers.dead - kTimeToTell;
      if (evidence.timeline.first_trouble(*link, since, time + kClockDoubt) ||
          evidence.timeline.may_have_changed(*link, since, time))
        return;

      ++(withdraws ? report.false_link_downs : report.false_cost_outs);
      if (report.false_alarms.size() >= evidence.options.max_offences) return;
      report.false_alarms.push_back(
          fmt::format("at {} {} took the healthy link {} from {} to {} ({})", seconds_text(time),
                      router_text(evidence.topology, router), link_text(evidence.topology, *link),
                      to_string(from), to_string(to), to_string(static_cast<LinkCause>(record.cause))));
    });
  });
}

}  // namespace plantain
