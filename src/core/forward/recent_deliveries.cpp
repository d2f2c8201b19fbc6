#include "core/forward/recent_deliveries.hpp"

#include <algorithm>
#include <bit>
#include <memory>

#define XXH_INLINE_ALL
#include <xxhash.h>

#include "core/forward/ip_packet.hpp"

namespace plantain {
namespace {

// Does not take the cache line from other workers for nothing.
void raise_to(std::atomic<std::uint32_t>& latest, std::uint32_t tick) {
  if (latest.load() != tick) latest.store(tick);
}

}  // namespace

RecentDeliveries::RecentDeliveries(std::uint64_t seed, std::size_t buckets)
    : seed_(seed),
      buckets_(std::bit_ceil(buckets)),
      memory_(buckets_ * (kBucketSize + kSpillsPerBucket) * sizeof(Entry) + kLine) {
  void* start = memory_.data();
  std::size_t room = memory_.size();
  words_ = static_cast<std::uint64_t*>(std::align(kLine, room - kLine, start, room));
}

std::uint64_t RecentDeliveries::hash(ByteView bytes) const {
  return XXH3_64bits_withSeed(bytes.data(), bytes.size(), seed_);
}

RecentDeliveries::Place RecentDeliveries::place_of(ByteView packet, Key key) const {
  const std::uint64_t mixed =
      key == Key::kFlow ? hash(bytes_of(flow_hash(packet))) : hash(addresses_of(packet));
  return {{words_ + (mixed & (buckets_ - 1)) * kBucketSize, kBucketSize}, std::uint32_t(mixed >> 32)};
}

RecentDeliveries::Place RecentDeliveries::spill_of(ByteView packet) const {
  const ByteView addresses = addresses_of(packet);
  const std::size_t group = hash(addresses.last(addresses.size() / 2)) & (buckets_ * kSpillsPerBucket - 1);
  return {{words_ + buckets_ * kBucketSize + group, 1}, 0};
}

// A key may come to have two entries, which does no harm.
bool RecentDeliveries::put(Place place, std::uint8_t ttl, std::uint32_t tick) {
  for (std::uint64_t& word : place.entries) {
    const std::atomic_ref slot(word);
    for (std::uint64_t seen = slot.load();;) {
      const auto old = std::bit_cast<Entry>(seen);
      const bool is_taken = is_recent(old.tick);
      if (is_taken && old.key != place.key) break;
      const auto wanted = std::bit_cast<std::uint64_t>(
          Entry{place.key, is_taken ? std::max<std::uint8_t>(old.ttl, ttl) : ttl, tick});
      if (wanted == seen || slot.compare_exchange_weak(seen, wanted)) return true;
    }
  }
  return false;
}

bool RecentDeliveries::has(Place place, std::uint8_t ttl) const {
  return std::ranges::any_of(place.entries, [&](std::uint64_t& word) {
    const auto entry = std::bit_cast<Entry>(std::atomic_ref(word).load());
    return entry.key == place.key && ttl <= entry.ttl && is_recent(entry.tick);
  });
}

void RecentDeliveries::add(ByteView packet, Key key) {
  const std::uint8_t ttl = packet[ttl_offset(packet)];
  const std::uint32_t tick = tick_;
  raise_to(newest_, tick);
  if (key == Key::kFlow) raise_to(newest_flow_, tick);
  if (put(place_of(packet, key), ttl, tick)) return;
  put(spill_of(packet), ttl, tick);
  raise_to(newest_spill_, tick);
}

bool RecentDeliveries::holds(ByteView packet) const {
  const std::uint8_t ttl = packet[ttl_offset(packet)];
  return has(place_of(packet, Key::kAddresses), ttl) ||
         (is_recent(newest_flow_) && has(place_of(packet, Key::kFlow), ttl)) ||
         (is_recent(newest_spill_) && has(spill_of(packet), ttl));
}

void RecentDeliveries::age(Instant now) {
  Instant due = next_tick_;
  if (now >= due && next_tick_.compare_exchange_strong(due, now + kTick)) tick_ = tick_ % kTickMask + 1;
}

}  // namespace plantain
