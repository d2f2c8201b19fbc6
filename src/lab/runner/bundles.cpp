#include "lab/runner/bundles.hpp"

#include <algorithm>
#include <cmath>
#include <limits>

#include "lab/traffic/default_load.hpp"

namespace plantain {
namespace {

// Of a scenario's `load`. Reports and second datagrams, which that leaves out, make up for much of it.
constexpr double kMostSavedByBundles = 0.2;
// Linux's usual timer slack.
constexpr Duration kOversleep = 50us;
constexpr int kRehearsedBundles = 1000;

// Wakes when the generator of one source's `streams` would, and returns how often that is in a second.
double rehearse_bundles(std::span<const Stream> streams, const TrafficSettings& traffic, Duration wait) {
  double seconds = 0;
  for (int bundle = 0; bundle < kRehearsedBundles; ++bundle) {
    double next = std::numeric_limits<double>::infinity();
    for (const Stream& stream : streams) {
      const double due = (std::floor(seconds * stream.pps - stream.phase) + 1 + stream.phase) / stream.pps;
      next = std::min(next, due + (is_watched(stream, traffic) ? 0 : to_seconds(wait)));
    }
    seconds = std::max(next, seconds + to_seconds(kShortestGeneratorSleep)) + to_seconds(kOversleep);
  }
  return kRehearsedBundles / seconds;
}

}  // namespace

bool is_watched(const Stream& stream, const TrafficSettings& traffic) {
  return stream.destination && (stream.kind == StreamKind::kProbe || traffic.probes.empty());
}

std::vector<double> bundles_per_second(const Scenario& scenario, Duration bundle_wait) {
  if (!scenario.capacity || share_spent_on_datagrams(scenario.traffic) <= kMostSavedByBundles) return {};
  const TrafficModel model(scenario);
  std::vector<std::vector<Stream>> by_source(scenario.topology.routers().size());
  for (const Stream& stream : model.streams()) {
    if (stream.pps > 0) by_source[stream.source].push_back(stream);
  }
  std::vector<double> bundles;
  bundles.reserve(by_source.size());
  for (const std::vector<Stream>& streams : by_source)
    bundles.push_back(rehearse_bundles(streams, scenario.traffic, bundle_wait));
  return bundles;
}

}  // namespace plantain
