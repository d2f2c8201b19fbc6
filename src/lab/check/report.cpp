#include "lab/check/report.hpp"

#include <algorithm>

namespace plantain {
namespace {

// By nearest rank, so with fewer than 100 events the 99th percentile is the largest.
Duration percentile(const std::vector<Duration>& sorted, std::size_t percent) {
  return sorted[(sorted.size() * percent + 99) / 100 - 1];
}

template <typename OutageOf>
OutagesByKind by_kind(const std::vector<EventOutcome>& events, OutageOf outage_of) {
  std::map<std::string, std::vector<Duration>> outages;
  for (const EventOutcome& event : events) {
    if (const auto outage = outage_of(event)) outages[std::string(to_string(event.kind))].push_back(*outage);
  }
  OutagesByKind result;
  for (auto& [kind, all] : outages) {
    std::sort(all.begin(), all.end());
    result[kind] = {all.size(), percentile(all, 50), percentile(all, 99), all.back()};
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

// Missing records can make the other promises seem broken, but cannot invent a visit.
Verdict Report::verdict() const {
  const auto broke = [&](Promise promise) { return (*this)[promise].violations > 0; };
  if (broke(Promise::kNoRevisit) || broke(Promise::kExactPath)) return Verdict::kBroken;
  if (!problems.empty()) return Verdict::kNotJudged;
  return std::any_of(kPromises.begin(), kPromises.end(), broke) ? Verdict::kBroken : Verdict::kHeld;
}

OutagesByKind Report::outages(std::optional<Mode> sources) const {
  return by_kind(events, [&](const EventOutcome& event) {
    return sources ? event.outage_by_mode[raw(*sources)] : event.outage();
  });
}

OutagesByKind Report::outages(std::optional<Duration> EventOutcome::*measure) const {
  return by_kind(events, [&](const EventOutcome& event) { return event.*measure; });
}

std::optional<Duration> Report::until_delivering() const {
  std::optional<Duration> longest;
  for (const WindowOutcome& window : windows) {
    if (window.from > 0s) longest = std::max(longest.value_or(0s), window.until_delivering);
  }
  return longest;
}

std::optional<Duration> Report::until_spreading() const {
  std::optional<Duration> longest;
  for (const WindowOutcome& window : windows) {
    if (window.from > 0s) longest = std::max(longest, window.until_spreading);
  }
  return longest;
}

}  // namespace plantain
