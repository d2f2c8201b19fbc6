#include "lab/check/clocks.hpp"

#include <algorithm>
#include <map>
#include <queue>

namespace plantain {
namespace {

// Streams are read in bursts all through the run, since hosts come and go.
constexpr std::uint64_t kBurstsPerStream = 50;
constexpr std::uint64_t kJourneysPerBurst = 20;

// By sending and receiving host: the least that a crossing seemed to take, beyond the link's own delay.
using Crossings = std::vector<std::map<std::size_t, Duration>>;

void note_crossings(const Topology& topology, const Journey& journey, Crossings& fastest) {
  for (std::size_t hop = 1; hop < journey.joined; ++hop) {
    const Hop& from = journey.hops[hop - 1];
    const Hop& to = journey.hops[hop];
    if (from.host == to.host) continue;
    const Duration took = to.time - from.time - topology.links()[from.link].delay;
    Duration& least = fastest[from.host].try_emplace(to.host, took).first->second;
    least = std::min(least, took);
  }
}

// As in NTP, the fastest crossing each way differs by twice the clocks' difference, give or take their
// sum. So the errors are passed on along the tree of host pairs with the smallest sums.
void spread_from(std::size_t root, const Crossings& fastest, std::vector<std::optional<Duration>>& errors) {
  using Entry = std::tuple<Duration, std::size_t, Duration>;  // Doubt, host, its error.
  std::priority_queue<Entry, std::vector<Entry>, std::greater<>> pending;
  pending.emplace(0s, root, 0s);
  std::vector<std::size_t> reached;
  std::vector<Duration> found;
  while (!pending.empty()) {
    const auto [doubt, host, error] = pending.top();
    pending.pop();
    if (errors[host]) continue;
    errors[host] = error;
    reached.push_back(host);
    found.push_back(error);
    for (const auto& [other, there] : fastest[host]) {
      const auto back = fastest[other].find(host);
      if (back == fastest[other].end()) continue;
      pending.emplace(doubt + abs(there + back->second), other, error + (there - back->second) / 2);
    }
  }
  std::vector<Duration> sorted = found;
  std::sort(sorted.begin(), sorted.end());
  for (std::size_t i = 0; i < reached.size(); ++i) errors[reached[i]] = found[i] - sorted[sorted.size() / 2];
}

}  // namespace

Clocks compare_clocks(const Run& run, const TrafficModel& model, const PacketIndex& index,
                      const JourneyStore& journeys) {
  std::vector<Duration> errors(run.hosts.size());
  if (run.hosts.size() < 2) return {errors};

  Crossings fastest(run.hosts.size());
  Journey journey;
  for (std::size_t stream = 0; stream < model.streams().size(); ++stream) {
    const std::uint64_t burst = index.count(stream) / kBurstsPerStream + 1;
    std::uint64_t left = 0;
    for (std::uint64_t number = 0; number < index.count(stream); ++number) {
      if (number % burst == 0) left = kJourneysPerBurst;
      const std::uint64_t packet = packet_id(stream, number);
      if (left == 0 || !journeys.has(packet)) continue;
      journeys.read(packet, model.due(packet), errors, journey);
      note_crossings(run.scenario.topology, journey, fastest);
      --left;
    }
  }

  std::vector<std::optional<Duration>> found(errors.size());
  std::size_t groups = 0;
  for (std::size_t host = 0; host < found.size(); ++host) {
    if (found[host]) continue;
    spread_from(host, fastest, found);
    ++groups;
  }
  std::transform(found.begin(), found.end(), errors.begin(), [](auto error) { return error.value_or(0s); });
  return {errors, groups};
}

}  // namespace plantain
