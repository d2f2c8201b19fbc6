// Ways to draw from a list or a range.
#pragma once

#include <cmath>
#include <initializer_list>

#include "common/base/ids.hpp"
#include "lab/emulation/random.hpp"

namespace plantain::sim {

// The simulator's own random streams, numbered clear of a scenario's.
enum class Stage : std::uint8_t { kSchedule = 128, kHosts, kRun, kTransfers, kBundles };
inline Random random_for(std::uint64_t seed, Stage stage) { return Random(seed, raw(stage)); }

template <typename Items>
auto pick(Random& random, const Items& items) {
  return *(items.begin() + static_cast<std::ptrdiff_t>(random.below(items.size())));
}

template <typename T>
T one_of(Random& random, std::initializer_list<T> items) {
  return pick(random, items);
}

// By each item's `weight`.
template <typename Items>
const auto& pick_weighted(Random& random, const Items& items) {
  std::uint64_t total = 0;
  for (const auto& item : items) total += item.weight;
  auto chosen = items.begin();
  for (std::uint64_t point = random.below(total); point >= chosen->weight; ++chosen) point -= chosen->weight;
  return *chosen;
}

// Each order of magnitude is as likely as the next. Whole microseconds, which scenario files keep.
inline Duration any_scale_between(Random& random, Duration low, Duration high) {
  const double ratio = static_cast<double>(high.count()) / static_cast<double>(low.count());
  return std::chrono::duration_cast<std::chrono::microseconds>(low * std::pow(ratio, random.fraction()));
}

}  // namespace plantain::sim
