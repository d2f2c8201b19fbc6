#include "lab/check/starved_hosts.hpp"

#include <fmt/format.h>

#include "lab/check/timeline.hpp"

namespace plantain {
namespace {

constexpr std::size_t kRoutersForEachStarved = 4;

}  // namespace

std::vector<Spell> joined_spells(std::vector<Spell> spells, Duration gap) {
  std::ranges::sort(spells);
  std::vector<Spell> joined;
  for (const Spell& spell : spells) {
    if (joined.empty() || spell.from > joined.back().to + gap) joined.push_back(spell);
    joined.back().to = std::max(joined.back().to, spell.to);
  }
  return joined;
}

void set_starved_hosts_apart(Run& run) {
  std::size_t starved = 0;
  for (const HostRun& host : run.hosts) {
    if (host.stats && !host.stats->starved.empty()) starved += host.routers.size();
  }
  for (HostRun& host : run.hosts) {
    if (!host.stats) continue;
    HostStats& stats = *host.stats;
    if (stats.starved.empty() || starved * kRoutersForEachStarved > run.scenario.modes.size()) {
      stats.problems.insert(stats.problems.end(), stats.shortfalls.begin(), stats.shortfalls.end());
      continue;
    }
    // Each start and end is a change, and so excuses everyone's next two seconds. So they must be few.
    for (const Spell& spell : joined_spells(stats.starved, kSpreadingTime)) {
      Event event{.at = std::max(spell.from, Duration{}),
                  .kind = EventKind::kStarve,
                  .routers = host.routers,
                  .stolen = 1};
      run.outside_events.push_back(event);
      event.at = std::max(spell.to, event.at);
      event.stolen = 0;
      run.outside_events.push_back(event);
      run.findings.push_back(fmt::format("host {} was short of CPU from {:.2f} to {:.2f} s", host.host,
                                         to_seconds(spell.from), to_seconds(spell.to)));
    }
    for (const std::string& shortfall : stats.shortfalls)
      run.findings.push_back(fmt::format("host {}: {}", host.host, shortfall));
  }
}

}  // namespace plantain
