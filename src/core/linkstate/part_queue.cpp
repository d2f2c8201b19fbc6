#include "core/linkstate/part_queue.hpp"

#include <algorithm>

namespace plantain {
namespace {

constexpr Sequence kLastPlace{UINT64_MAX};

}  // namespace

void PartQueue::push(AdvertKey key, Sequence sequence) {
  if (!key.holds_prefixes()) {
    urgent_.emplace(key.part, key.origin);
    return;
  }
  const auto [place, is_new] = places_.emplace(key, sequence);
  if (!is_new) prefixes_.erase({key.origin, place->second, key.part});
  place->second = place->second == kLastPlace ? sequence : std::max(place->second, sequence);
  prefixes_.emplace(key.origin, place->second, key.part);
}

void PartQueue::push_last(AdvertKey key) {
  if (!has_prefix_part(key)) push(key, kLastPlace);
}

void PartQueue::hurry(AdvertKey key) {
  if (has_prefix_part(key)) hurried_.insert(key);
}

void PartQueue::erase(AdvertKey key) {
  if (!key.holds_prefixes()) {
    urgent_.erase({key.part, key.origin});
  } else if (const auto place = places_.extract(key)) {
    prefixes_.erase({key.origin, place.mapped(), key.part});
    hurried_.erase(key);
  }
}

bool PartQueue::erase_urgent_but(std::span<const AdvertKey> kept) {
  return absl::erase_if(urgent_, [&](const auto& entry) {
           return std::ranges::find(kept, AdvertKey{entry.second, entry.first}) == kept.end();
         }) > 0;
}

void PartQueue::clear() {
  urgent_.clear();
  prefixes_.clear();
  places_.clear();
  hurried_.clear();
}

AdvertKey PartQueue::front() const {
  if (!urgent_.empty()) return {urgent_.begin()->second, urgent_.begin()->first};
  if (!hurried_.empty()) return *hurried_.begin();
  const auto next = prefixes_.upper_bound({last_served_, kLastPlace, UINT16_MAX});
  const auto& [origin, sequence, part] = next != prefixes_.end() ? *next : *prefixes_.begin();
  return {origin, part};
}

void PartQueue::pop() {
  const AdvertKey key = front();
  if (key.holds_prefixes()) last_served_ = key.origin;
  erase(key);
}

}  // namespace plantain
