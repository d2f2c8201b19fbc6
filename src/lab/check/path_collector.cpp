#include "lab/check/path_collector.hpp"

#include <algorithm>

namespace plantain {
namespace {

// These keep the page near a megabyte.
constexpr std::size_t kMostPairs = 6000;
constexpr std::size_t kMostPathsPerPair = 12;

}  // namespace

std::pair<Duration, Duration> mapped_time(const Evidence& evidence) {
  if (evidence.timeline.windows().empty()) return {0s, evidence.run.scenario.duration};
  const QuietWindow& last = evidence.timeline.windows().back();
  return {last.from + (last.to - last.from > kSpreadingTime + 1s ? kSpreadingTime : kRecoveryTime), last.to};
}

void PathCollector::see(const Packet& packet, PathBook& paths) {
  if (packet.sent < time_.first || packet.sent >= time_.second || !packet.journey.ends_in_delivery()) return;
  Use& use = uses_[packet.plan.destination];
  ++use.packets;
  ++use.by_path[paths.number_of(packet.journey)];
}

void PathCollector::finish_source(RouterIndex source, const PathBook& paths) {
  std::vector<std::pair<std::uint64_t, RouterIndex>> busiest;
  busiest.reserve(uses_.size());
  for (const auto& [destination, use] : uses_) busiest.emplace_back(use.packets, destination);
  std::sort(busiest.rbegin(), busiest.rend());
  busiest.resize(std::min(busiest.size(), kMostPairs / evidence_.topology.routers().size() + 1));

  for (const auto& [total, destination] : busiest) {
    std::vector<UsedPath> used;
    for (const auto& [path, packets] : uses_[destination].by_path) used.push_back({paths[path], packets});
    std::stable_sort(used.begin(), used.end(),
                     [](const auto& a, const auto& b) { return a.packets > b.packets; });
    used.resize(std::min(used.size(), kMostPathsPerPair));
    kept_.push_back({{source, destination}, std::move(used)});
  }
  uses_.clear();
}

void PathCollector::add_to(Report& report) const {
  report.paths.insert(report.paths.end(), kept_.begin(), kept_.end());
}

}  // namespace plantain
