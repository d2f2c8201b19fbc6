#include "core/forward/recent_deliveries.hpp"

#include <algorithm>
#include <bit>

#include "core/forward/ip_packet.hpp"
#include "core/forward/packet_print.hpp"

namespace plantain {
namespace {

constexpr std::size_t buckets_in(unsigned table) { return std::size_t{64} << 2 * table; }
constexpr std::size_t buckets_before(unsigned table) { return (buckets_in(table) - buckets_in(0)) / 3; }
constexpr std::uint64_t key_of(std::uint64_t print) { return print >> 24; }

// Does not take the cache line from other workers for nothing.
void raise_to(std::atomic<std::uint16_t>& latest, std::uint16_t tick) {
  if (latest.load() != tick) latest.store(tick);
}

}  // namespace

RecentDeliveries::RecentDeliveries(std::uint64_t seed, unsigned tables)
    : seed_(seed),
      tables_(std::clamp(tables, 1U, kMostTables)),
      memory_(buckets_before(tables_) * kBucketSize * sizeof(Entry)) {}

std::span<std::uint64_t, RecentDeliveries::kBucketSize> RecentDeliveries::bucket(unsigned table,
                                                                                 std::uint64_t print) const {
  const std::size_t index = buckets_before(table) + (print & (buckets_in(table) - 1));
  return std::span<std::uint64_t, kBucketSize>(
      reinterpret_cast<std::uint64_t*>(memory_.data()) + index * kBucketSize, kBucketSize);
}

// A lower TTL gets an entry of its own, so that it does not keep a higher one alive.
bool RecentDeliveries::put_in(unsigned table, std::uint64_t print, Entry entry) {
  raise_to(newest_in_[table], entry.tick);
  const auto wanted = std::bit_cast<std::uint64_t>(entry);
  for (std::uint64_t& word : bucket(table, print)) {
    const std::atomic_ref slot(word);
    for (std::uint64_t seen = slot.load();;) {
      const auto old = std::bit_cast<Entry>(seen);
      if (is_recent(old.tick) && (old.key != entry.key || old.ttl > entry.ttl)) break;
      if (wanted == seen || slot.compare_exchange_weak(seen, wanted)) return true;
    }
  }
  return false;
}

// When there is no more room the oldest is forgotten, since refusing more than is known would lose fresh
// packets.
void RecentDeliveries::put(std::uint64_t print, std::uint8_t ttl) {
  const Entry entry{key_of(print), ttl, tick_};
  for (unsigned table = table_in_use_; table < tables_; ++table) {
    if (put_in(table, print, entry)) return;
    if (table + 1 < tables_) table_in_use_ = table + 1;
  }
  const auto age_of = [&](std::uint64_t& word) {
    return std::int16_t(entry.tick - std::bit_cast<Entry>(std::atomic_ref(word).load()).tick);
  };
  const auto full = bucket(tables_ - 1, print);
  std::atomic_ref(*std::ranges::max_element(full, {}, age_of)).store(std::bit_cast<std::uint64_t>(entry));
}

bool RecentDeliveries::has(std::uint64_t print, unsigned least_ttl) const {
  const auto matches = [&](std::uint64_t& word) {
    const auto entry = std::bit_cast<Entry>(std::atomic_ref(word).load());
    return entry.key == key_of(print) && entry.ttl >= least_ttl && is_recent(entry.tick);
  };
  for (unsigned table = 0; table < tables_; ++table) {
    if (is_recent(newest_in_[table]) && std::ranges::any_of(bucket(table, print), matches)) return true;
  }
  return false;
}

void RecentDeliveries::add(ByteView packet, bool may_enter_here) {
  const std::uint8_t ttl = packet[ttl_offset(packet)];
  raise_to(newest_, tick_);
  put(packet_print(packet, seed_), ttl);
  if (!may_enter_here) return;
  raise_to(newest_admissible_, tick_);
  if (const auto print = datagram_print(packet, seed_)) put(*print, ttl);
}

bool RecentDeliveries::has_left_here(ByteView packet) const {
  const std::uint8_t ttl = packet[ttl_offset(packet)];
  const auto datagram = is_later_fragment(packet) ? datagram_print(packet, seed_) : std::nullopt;
  return has(datagram ? *datagram : packet_print(packet, seed_), ttl);
}

// The router by which it entered again has lowered its TTL.
bool RecentDeliveries::has_gone_round(ByteView packet) const {
  return has(packet_print(packet, seed_), packet[ttl_offset(packet)] + 1);
}

void RecentDeliveries::age(Instant now) {
  Instant due = next_tick_;
  if (now < due || !next_tick_.compare_exchange_strong(due, now + kTick)) return;
  tick_ = tick_ % UINT16_MAX + 1;
  if (empty()) table_in_use_ = 0;
}

}  // namespace plantain
