#include "core/forward/recent_deliveries.hpp"

#include <algorithm>
#include <bit>

#include "core/forward/ip_packet.hpp"
#include "core/forward/packet_print.hpp"

namespace plantain {
namespace {

constexpr std::size_t buckets_in(unsigned table) { return std::size_t{64} << 2 * table; }
constexpr std::size_t buckets_before(unsigned table) { return (buckets_in(table) - buckets_in(0)) / 3; }
constexpr std::size_t spills_after(unsigned tables) { return buckets_in(tables); }
constexpr std::uint64_t key_of(std::uint64_t print) { return print >> 24; }

// Does not take the cache line from other workers for nothing.
void raise_to(std::atomic<std::uint16_t>& latest, std::uint16_t tick) {
  if (latest.load() != tick) latest.store(tick);
}

}  // namespace

RecentDeliveries::RecentDeliveries(std::uint64_t seed, unsigned tables)
    : seed_(seed),
      tables_(std::clamp(tables, 1U, kMostTables)),
      memory_((buckets_before(tables_) * kBucketSize + spills_after(tables_)) * sizeof(Entry)) {}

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

bool RecentDeliveries::put(std::uint64_t print, std::uint8_t ttl) {
  const Entry entry{key_of(print), ttl, tick_};
  for (unsigned table = table_in_use_; table < tables_; ++table) {
    if (put_in(table, print, entry)) return true;
    if (table + 1 < tables_) table_in_use_ = table + 1;
  }
  return tables_ > 1 && put_in(tables_ - 2, print, entry);  // The last table's overflow.
}

std::uint64_t& RecentDeliveries::spill_of(ByteView packet) const {
  const std::size_t group = destination_print(packet, seed_) & (spills_after(tables_) - 1);
  return reinterpret_cast<std::uint64_t*>(memory_.data())[buckets_before(tables_) * kBucketSize + group];
}

void RecentDeliveries::spill(ByteView packet, std::uint8_t ttl) {
  raise_to(newest_spill_, tick_);
  const std::atomic_ref slot(spill_of(packet));
  for (std::uint64_t seen = slot.load();;) {
    const auto old = std::bit_cast<Entry>(seen);
    const Entry wanted{0, is_recent(old.tick) ? std::max<std::uint8_t>(old.ttl, ttl) : ttl, tick_};
    if (slot.compare_exchange_weak(seen, std::bit_cast<std::uint64_t>(wanted))) return;
  }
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
  const bool has_room = put(packet_print(packet, seed_), ttl);
  if (!may_enter_here) return;
  raise_to(newest_admissible_, tick_);
  const std::optional<std::uint64_t> datagram = datagram_print(packet, seed_);
  if (!has_room || (datagram && !put(*datagram, ttl))) spill(packet, ttl);
}

bool RecentDeliveries::has_left_here(ByteView packet) const {
  const std::uint8_t ttl = packet[ttl_offset(packet)];
  if (is_recent(newest_spill_)) {
    const auto spilt = std::bit_cast<Entry>(std::atomic_ref(spill_of(packet)).load());
    if (is_recent(spilt.tick) && ttl <= spilt.ttl) return true;
  }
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
  if (!is_recent(newest_spill_)) newest_spill_ = 0;  // Or it would seem recent when the ticks come round.
}

}  // namespace plantain
