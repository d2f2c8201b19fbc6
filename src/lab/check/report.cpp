#include "lab/check/report.hpp"

#include <algorithm>

namespace plantain {
namespace {

// By nearest rank, so with fewer than 100 events the 99th percentile is the largest.
Duration percentile(const std::vector<Duration>& sorted, std::size_t percent) {
  return sorted[(sorted.size() * percent + 99) / 100 - 1];
}

Percentiles percentiles_of(std::vector<Duration> all) {
  std::sort(all.begin(), all.end());
  return {all.size(), percentile(all, 50), percentile(all, 99), all.back()};
}

template <typename OutageOf>
OutagesByKind by_kind(const std::vector<EventOutcome>& events, OutageOf outage_of) {
  std::map<std::string, std::vector<Duration>> outages;
  std::map<std::string, double> lost;
  for (const EventOutcome& event : events) {
    const auto outage = outage_of(event);
    if (!outage) continue;
    const std::string kind(to_string(event.kind));
    outages[kind].push_back(*outage);
    lost[kind] += static_cast<double>(event.lost);
  }
  OutagesByKind result;
  for (const auto& [kind, all] : outages) {
    result[kind] = percentiles_of(all);
    result[kind].lost_mean = lost[kind] / static_cast<double>(all.size());
  }
  return result;
}

}  // namespace

std::string_view to_string(Promise promise) {
  constexpr std::array kNames = {"no_revisit", "exact_path", "recovery", "spreading", "restart"};
  return kNames.at(raw(promise));
}

std::string_view to_string(Verdict verdict) {
  constexpr std::array kNames = {"held", "broken", "not_judged"};
  return kNames.at(raw(verdict));
}

// No trouble of the lab's can invent a visit, a delivery or a router's death.
Verdict Report::verdict() const {
  const auto broke = [&](Promise promise) { return (*this)[promise].violations > 0; };
  if (has_defects || !deaths.empty()) return Verdict::kBroken;
  if (broke(Promise::kNoRevisit) || broke(Promise::kExactPath) || failed_links_used > 0)
    return Verdict::kBroken;
  if (broke(Promise::kRecovery) && !doubts.losses && !doubts.records) return Verdict::kBroken;
  if ((broke(Promise::kSpreading) || broke(Promise::kRestart)) && !doubts.records) return Verdict::kBroken;
  return problems.empty() ? Verdict::kHeld : Verdict::kNotJudged;
}

OutagesByKind Report::outages(std::optional<Mode> sources) const {
  return by_kind(events, [&](const EventOutcome& event) {
    return sources ? event.outage_by_mode[raw(*sources)] : event.outage();
  });
}

OutagesByKind Report::outages(std::optional<Duration> EventOutcome::*measure) const {
  return by_kind(events, [&](const EventOutcome& event) { return event.*measure; });
}

OutagesByKind Report::disruptions() const {
  OutagesByKind kinds = outages(&EventOutcome::disruption);
  std::vector<Duration> noise;
  noise.reserve(shams.size());
  for (const auto& [sham, disruption] : shams) noise.push_back(disruption);
  if (!noise.empty()) kinds[kShamKind] = percentiles_of(std::move(noise));
  return kinds;
}

std::size_t Report::never_delivering() const {
  return std::ranges::count_if(
      windows, [](const WindowOutcome& window) { return window.from > 0s && !window.until_delivering; });
}

std::optional<Duration> Report::until_delivering() const {
  std::optional<Duration> longest;
  for (const WindowOutcome& window : windows) {
    if (window.from > 0s) longest = std::max(longest, window.until_delivering);
  }
  return never_delivering() > 0 ? std::nullopt : longest;
}

std::optional<Duration> Report::until_spreading() const {
  std::optional<Duration> longest;
  for (const WindowOutcome& window : windows) {
    if (window.from > 0s) longest = std::max(longest, window.slowest_to_spread);
  }
  return never_spread() > 0 ? std::nullopt : longest;
}

std::size_t Report::never_spread() const {
  std::size_t most = 0;
  for (const WindowOutcome& window : windows) {
    if (window.from > 0s) most = std::max(most, window.never_spread);
  }
  return most;
}

}  // namespace plantain
