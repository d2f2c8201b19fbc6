#include "lab/check/link_loads.hpp"

#include <algorithm>
#include <cmath>

#include "lab/check/timeline.hpp"

namespace plantain {
namespace {

// A router that paces a link fills it without overflowing its queue.
constexpr double kFullShare = 0.95;
// Keeps the page of a long run small.
constexpr std::int64_t kMostSteps = 120;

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

std::map<std::pair<LinkEnd, std::int64_t>, double> LinkLoads::shares_by_second(Duration from) const {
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
  return by_second;
}

std::optional<double> LinkLoads::fullest_share(Duration from) const {
  std::optional<double> fullest;
  for (const auto& [second, share] : shares_by_second(from)) fullest = std::max(fullest.value_or(0), share);
  return fullest;
}

LinkFullness LinkLoads::fullness() const {
  const std::int64_t seconds = std::chrono::ceil<std::chrono::seconds>(scenario_.duration).count();
  const std::int64_t step = 1 + (seconds - 1) / kMostSteps;
  LinkFullness fullness{step * 1s};
  for (const auto& [when, share] : shares_by_second(0s)) {
    std::vector<std::uint8_t>& steps = fullness.percent[when.first];
    steps.resize(1 + (seconds - 1) / step);
    std::uint8_t& worst = steps[when.second / step];
    worst = std::max(worst, static_cast<std::uint8_t>(std::lround(100 * std::min(share, 1.0))));
  }
  return fullness;
}

}  // namespace plantain
