#include "core/balance/token_flows.hpp"

#include <algorithm>

#include "core/forward/stamping.hpp"

namespace plantain {
namespace {

// The smallest of so many has no more than a bucket's share.
constexpr std::size_t kFlowsToChooseFrom = FlowSteering::kBuckets;
constexpr Duration kShortestCount = 1s;
constexpr Duration kLongestCount = 30s;

}  // namespace

bool TokenFlows::count(const FlowSampler::Batch& batch, SteeredSets& sets, const PathTable& table,
                       RateOf rate_of, Instant now) {
  for (const FlowSample& sample : batch.samples) {
    const auto set = sets.find(sample.egress);
    if (sample.trail.view().hops() != 0 || set == sets.end() || set->second.thin_ways().empty()) continue;
    Count& count = counts_.try_emplace(sample.egress, Count{now}).first->second;
    count.all_bytes += sample.size * batch.packets_each;
    const std::uint64_t draw = own_draw(sample.flow_hash, self_);
    if (count.bytes.size() < kFlowsToChooseFrom || count.bytes.contains(draw))
      count.bytes[draw] += sample.size;
    const ByteView path = table.path_id(sample.egress, draw);
    if (std::ranges::none_of(count.paths_in_use, [&](ByteView id) { return std::ranges::equal(id, path); }))
      count.paths_in_use.emplace_back(path.begin(), path.end());
  }
  bool changed = false;
  for (auto entry = counts_.begin(); entry != counts_.end();) {
    auto& [egress, count] = *entry;
    const auto set = sets.find(egress);
    const bool has_enough = count.bytes.size() == kFlowsToChooseFrom;
    const bool is_over = now >= count.began + (has_enough ? kShortestCount : kLongestCount);
    if (is_over && set != sets.end()) {
      changed |= choose(count, set->second);
      // Headers then still overfill the link a little, so its price stays in charge.
      const double bucket = count.all_bytes / ((now - count.began) / 1.0s) / FlowSteering::kBuckets;
      for (const std::uint8_t way : set->second.thin_ways())
        changed |= set->second.sift(way, std::min(rate_of(set->second.edges(way)) / bucket, 1.0));
    }
    entry = is_over ? counts_.erase(entry) : std::next(entry);
  }
  return changed;
}

bool TokenFlows::choose(Count& count, SteeredSet& set) {
  const bool has_enough = count.bytes.size() == kFlowsToChooseFrom;
  absl::erase_if(count.bytes, [&](const auto& flow) { return set.is_pinned(flow.first); });
  bool changed = false;
  for (const std::uint8_t way : set.thin_ways()) {
    if (!has_enough || count.bytes.empty()) {
      changed |= set.give_token(way, std::nullopt);
    } else if (std::ranges::none_of(count.paths_in_use,
                                    [&](ByteView id) { return set.way_with(id) == way; })) {
      const auto smallest =
          std::ranges::min_element(count.bytes, {}, [](const auto& flow) { return flow.second; });
      changed |= set.give_token(way, smallest->first);
      count.bytes.erase(smallest);
    }
  }
  return changed;
}

}  // namespace plantain
