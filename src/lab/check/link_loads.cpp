#include "lab/check/link_loads.hpp"

#include <algorithm>

#include "lab/check/timeline.hpp"

namespace plantain {
namespace {

// A router that paces a link fills it without overflowing its queue.
constexpr double kFullShare = 0.95;

double busy_share(const LinkUse& use) { return use.busy_us * 1.0us / (use.to - use.from); }

}  // namespace

Duration capacity_counts_from(const Scenario& scenario) {
  return (scenario.capacity && scenario.capacity->shrinks() ? kShrunkBy : 0s) + kRecoveryTime;
}

void LinkLoads::Spans::add_latest(Duration from, Duration to) {
  if (merged.empty() || merged.back().second < from) merged.emplace_back(from, to);
  merged.back().second = std::max(merged.back().second, to);
}

bool LinkLoads::Spans::overlaps(Duration from, Duration to) const {
  const auto span = std::partition_point(merged.begin(), merged.end(),
                                         [&](const auto& each) { return each.second < from; });
  return span != merged.end() && span->first <= to;
}

LinkLoads::LinkLoads(const Run& run, std::span<const Duration> clock_errors) : scenario_(run.scenario) {
  for (std::size_t host = 0; host < run.hosts.size(); ++host) {
    for (const LogView& log : run.hosts[host].logs) {
      if (log.kind != LogKind::kLinkUse) continue;
      log.for_each<LinkUse>([&](LinkUse use) {
        use.from -= clock_errors[host];
        use.to -= clock_errors[host];
        if (use.from < use.to) uses_.push_back(use);
      });
    }
  }
  std::sort(uses_.begin(), uses_.end(), [](const LinkUse& a, const LinkUse& b) { return a.from < b.from; });
  for (const LinkUse& use : uses_) {
    if (use.dropped == 0 && busy_share(use) < kFullShare) continue;
    full_[{use.link, use.side}].add_latest(use.from, use.to);
    any_full_.add_latest(use.from, use.to);
  }
}

bool LinkLoads::was_full(const Hop& hop, Duration from, Duration to) const {
  if (full_.empty() || !hop.forwards()) return false;
  const auto spans = full_.find(end_at(scenario_.topology, hop.link, hop.router));
  return spans != full_.end() && spans->second.overlaps(from, to);
}

std::optional<double> LinkLoads::fullest_share(Duration from) const {
  std::map<std::pair<LinkEnd, std::int64_t>, double> by_second;
  for (const LinkUse& use : uses_) {
    const Duration end = std::min(use.to, scenario_.duration);
    for (Duration at = std::max(use.from, from); at < end;) {
      const std::int64_t second = at / 1s;
      const Duration until = std::min<Duration>(end, (second + 1) * 1s);
      by_second[{{use.link, use.side}, second}] += busy_share(use) * to_seconds(until - at);
      at = until;
    }
  }
  std::optional<double> fullest;
  for (const auto& [second, share] : by_second) fullest = std::max(fullest.value_or(0), share);
  return fullest;
}

}  // namespace plantain
