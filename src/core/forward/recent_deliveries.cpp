#include "core/forward/recent_deliveries.hpp"

#include <algorithm>
#include <bit>

#include "core/forward/ip_packet.hpp"
#include "core/forward/packet_print.hpp"

namespace plantain {
namespace {

constexpr std::size_t buckets_in(unsigned table) { return std::size_t{64} << 2 * table; }
constexpr std::uint64_t key_of(std::uint64_t print) { return print >> 24; }

}  // namespace

// The clock is read after `latest`, so a worker that was held up never sets it back. Nor does it take the
// cache line from the others for nothing.
void RecentDeliveries::note_now_in(Tick& latest) const {
  for (std::uint16_t seen = latest;;) {
    const std::uint16_t now = tick_;
    if (seen == now || latest.compare_exchange_weak(seen, now)) return;
  }
}

std::span<std::uint64_t, RecentDeliveries::kBucketSize> RecentDeliveries::bucket(unsigned table,
                                                                                 std::uint64_t print) const {
  auto* const words = reinterpret_cast<std::uint64_t*>(tables_[table].memory->data());
  const std::size_t index = print & (buckets_in(table) - 1);
  return std::span<std::uint64_t, kBucketSize>(words + index * kBucketSize, kBucketSize);
}

// Returns what is there instead, if that must stay.
std::optional<RecentDeliveries::Entry> RecentDeliveries::write_over(std::uint64_t& word, Entry entry) const {
  const std::atomic_ref slot(word);
  const auto wanted = std::bit_cast<std::uint64_t>(entry);
  for (std::uint64_t seen = slot.load();;) {
    const auto old = std::bit_cast<Entry>(seen);
    if (is_recent(old.tick) && (old.key != entry.key || old.ttl > entry.ttl)) return old;
    if (wanted == seen || slot.compare_exchange_weak(seen, wanted)) return std::nullopt;
  }
}

// A lower TTL gets an entry of its own, so that it does not keep a higher one alive. But no print gets a
// third, or one alone could fill its bucket in every table.
bool RecentDeliveries::put_in(unsigned table, std::uint64_t print, Entry entry) {
  Table& chosen = tables_[table];
  if (chosen.newest == 0) {
    std::call_once(chosen.is_made, [&] {
      chosen.memory = std::make_unique<ScratchBuffer>(buckets_in(table) * kBucketSize * sizeof(Entry));
    });
  }
  note_now_in(chosen.newest);
  std::optional<std::uint8_t> higher_ttl;
  for (std::uint64_t& word : bucket(table, print)) {
    const std::optional<Entry> kept = write_over(word, entry);
    if (!kept) return true;
    if (kept->key != entry.key) continue;
    if (higher_ttl) {
      entry.ttl = std::min<std::uint8_t>(*higher_ttl, kept->ttl);
      return put_in(table, print, entry);
    }
    higher_ttl = std::uint8_t(kept->ttl);
  }
  return false;
}

void RecentDeliveries::put(std::uint64_t print, std::uint8_t ttl) {
  note_now_in(newest_);
  const Entry entry{key_of(print), ttl, tick_};
  for (unsigned table = table_in_use_; !put_in(table, print, entry);) {
    if ((table > 0 && put_in(table - 1, print, entry)) || table + 1 == kTables) return;
    if (table_in_use_.compare_exchange_strong(table, table + 1)) ++table;
  }
}

int RecentDeliveries::highest_ttl(std::uint64_t print) const {
  int highest = -1;
  // Tables are made in order.
  for (unsigned table = 0; table < kTables && tables_[table].newest != 0; ++table) {
    if (!is_recent(tables_[table].newest)) continue;
    for (std::uint64_t& word : bucket(table, print)) {
      const auto entry = std::bit_cast<Entry>(std::atomic_ref(word).load());
      if (entry.key == key_of(print) && is_recent(entry.tick)) highest = std::max<int>(highest, entry.ttl);
    }
  }
  return highest;
}

void RecentDeliveries::add(ByteView packet, bool may_enter_here) {
  const std::uint8_t ttl = packet[ttl_offset(packet)];
  put(packet_print(packet, seed_), ttl);
  if (!may_enter_here) return;
  note_now_in(newest_admissible_);
  if (const std::optional<std::uint64_t> datagram = datagram_print(packet, seed_)) put(*datagram, ttl);
}

// The TTL with which it was delivered. A host may have cut it anew, with a new identification, so a first
// fragment that is known makes its siblings known too.
int RecentDeliveries::recognise(ByteView packet) {
  const int ttl = highest_ttl(packet_print(packet, seed_));
  if (is_later_fragment(packet)) return std::max(ttl, highest_ttl(siblings_print(packet, seed_)));
  if (ttl >= 0 && transport_of(packet).is_fragment) put(siblings_print(packet, seed_), ttl);
  return ttl;
}

bool RecentDeliveries::has_left_here(ByteView packet) {
  const auto datagram = is_later_fragment(packet) ? datagram_print(packet, seed_) : std::nullopt;
  return (datagram ? highest_ttl(*datagram) : recognise(packet)) >= packet[ttl_offset(packet)];
}

unsigned RecentDeliveries::fall_in_ttl(ByteView packet) {
  return std::max(recognise(packet) - packet[ttl_offset(packet)], 0);
}

void RecentDeliveries::age(Instant now) {
  Instant due = next_tick_;
  if (now < due || !next_tick_.compare_exchange_strong(due, now + kTick)) return;
  tick_ = tick_ % UINT16_MAX + 1;
  if (empty()) table_in_use_ = 0;
}

}  // namespace plantain
