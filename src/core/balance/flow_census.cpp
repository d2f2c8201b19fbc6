#include "core/balance/flow_census.hpp"

#include <cmath>
#include <span>

#include "core/balance/load_history.hpp"

namespace plantain {
namespace {

constexpr std::size_t kMostFlows = 64;
constexpr double kSamplesToTell = 8;
// Of 80 where each packet travels alone, and fewer where datagrams are shared.
constexpr double kHeaderBytes = 64;

FlowKey key_of(const FlowSample& sample) { return {sample.egress, sample.flow_hash}; }

}  // namespace

// A second's mean is steady. But what chance cannot explain is a new size, and counts as much as all the
// past.
void FlowCensus::Tally::add(const Tally& latest) {
  double kept = std::exp(-latest.seconds);
  if (bytes > 0) {
    const double samples_per_byte = latest.samples > 0 ? latest.samples / latest.bytes : samples / bytes;
    const double expected = bytes / seconds * latest.seconds * samples_per_byte;
    if (std::abs(std::sqrt(latest.samples) - std::sqrt(expected)) > kDeviationsOfDoubt * 2 / 3)
      kept = std::min(kept, latest.seconds / seconds);
  }
  bytes = bytes * kept + latest.bytes;
  seconds = seconds * kept + latest.seconds;
  samples = samples * kept + latest.samples;
  if (latest.samples > 0) trail = latest.trail;
}

void FlowCensus::count(FlowSampler::Batch batch, Duration time) {
  std::ranges::sort(batch.samples, {}, key_of);
  for (auto entry = tallies_.begin(); entry != tallies_.end();) {
    Tally latest{.seconds = std::chrono::duration<double>(time).count()};
    const std::span samples(std::ranges::lower_bound(batch.samples, entry->first, {}, key_of),
                            std::ranges::upper_bound(batch.samples, entry->first, {}, key_of));
    for (const FlowSample& sample : samples) {
      latest.bytes += (sample.size + kHeaderBytes) * batch.packets_each;
      ++latest.samples;
      latest.trail = sample.trail;
    }
    entry->second.add(latest);
    entry = entry->second.samples < 1 ? tallies_.erase(entry) : std::next(entry);
  }
  // The batch that shows a flow is not counted: it may be lucky, or have only the flow's start.
  for (std::size_t next = 1; next < batch.samples.size(); ++next) {
    const FlowKey key = key_of(batch.samples[next]);
    if (key == key_of(batch.samples[next - 1])) tallies_.try_emplace(key);
  }
}

std::vector<SizedFlow> FlowCensus::largest() const {
  std::vector<SizedFlow> flows;
  for (const auto& [key, tally] : tallies_) {
    if (tally.samples >= kSamplesToTell) flows.push_back({key, tally.bytes / tally.seconds, tally.trail});
  }
  std::ranges::stable_sort(flows, std::greater(), &SizedFlow::size);
  flows.resize(std::min(flows.size(), kMostFlows));
  return flows;
}

}  // namespace plantain
