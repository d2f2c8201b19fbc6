#include "core/forward/recent_deliveries.hpp"

#include <algorithm>
#include <bit>

#include "core/forward/ip_packet.hpp"
#include "core/forward/packet_print.hpp"

namespace plantain {
namespace {

// Each bucket is swept this often, or an old entry would seem new when the ticks come round.
constexpr std::size_t kSweepTicks = 1 << 14;
constexpr std::size_t kSampledBuckets = 32;

constexpr std::size_t buckets_in(unsigned table) { return std::size_t{64} << 2 * table; }
constexpr std::uint64_t key_of(std::uint64_t print) { return print >> 24; }

}  // namespace

// The clock is read after `latest`, so a worker that was held up never sets it back. Nor does it take the
// cache line from the others for nothing. False if `latest` is 0.
bool RecentDeliveries::renew(Tick& latest) const {
  for (std::uint16_t seen = latest; seen != 0;) {
    const std::uint16_t now = tick_;
    if (seen == now || latest.compare_exchange_weak(seen, now)) return true;
  }
  return false;
}

void RecentDeliveries::note_now_in(Tick& latest) const {
  for (std::uint16_t never = 0; !renew(latest); never = 0) latest.compare_exchange_strong(never, tick_);
}

void RecentDeliveries::keep_in_use(unsigned table) {
  Table& chosen = tables_[table];
  if (renew(chosen.newest)) return;
  const std::scoped_lock lock(chosen.mutex);
  if (!chosen.memory) {
    chosen.memory = std::make_unique<ScratchBuffer>(buckets_in(table) * kBucketSize * sizeof(Entry));
    tables_made_ = table + 1;  // They are made in order.
  }
  note_now_in(chosen.newest);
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
  keep_in_use(table);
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
  const Entry entry{key_of(print), ttl, tick_};
  for (unsigned table = table_in_use_; !put_in(table, print, entry);) {
    if ((table > 0 && put_in(table - 1, print, entry)) || table + 1 == kTables) break;
    if (table_in_use_.compare_exchange_strong(table, table + 1)) ++table;
  }
  note_now_in(newest_);  // Last, so that age() is called until every table is out of use.
}

int RecentDeliveries::highest_ttl(std::uint64_t print) const {
  int highest = -1;
  for (unsigned table = 0, made = tables_made_; table < made; ++table) {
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

// By a sample: whether what it holds would fill under a quarter of the table before it.
bool RecentDeliveries::is_sparse(unsigned table) const {
  if (tables_[table].newest == 0) return true;
  std::size_t entries = 0;
  for (std::size_t index = 0; index < kSampledBuckets; ++index) {
    for (std::uint64_t& word : bucket(table, index))
      entries += is_recent(std::bit_cast<Entry>(std::atomic_ref(word).load()).tick);
  }
  return entries * 16 < kSampledBuckets * kBucketSize;
}

void RecentDeliveries::erase_old(unsigned table, std::size_t first_bucket, std::size_t step) {
  for (std::size_t index = first_bucket; index < buckets_in(table); index += step) {
    for (std::uint64_t& word : bucket(table, index)) {
      const std::atomic_ref slot(word);
      std::uint64_t seen = slot.load();
      if (seen != 0 && !is_recent(std::bit_cast<Entry>(seen).tick)) slot.compare_exchange_strong(seen, 0);
    }
  }
}

void RecentDeliveries::tidy(unsigned table) {
  Table& chosen = tables_[table];
  std::uint16_t newest = chosen.newest;
  if (newest == 0) return;
  erase_old(table, tick_ % kSweepTicks, kSweepTicks);
  if (is_recent(newest)) return;
  const std::scoped_lock lock(chosen.mutex);
  if (chosen.newest.compare_exchange_strong(newest, 0) && !chosen.memory->give_back()) erase_old(table, 0, 1);
}

void RecentDeliveries::age(Instant now) {
  Instant due = next_tick_;
  if (now < due || !next_tick_.compare_exchange_strong(due, now + kTick)) return;
  tick_ = tick_ % UINT16_MAX + 1;
  for (unsigned table = 0; table < tables_made_; ++table) tidy(table);
  if (empty()) table_in_use_ = 0;
  if (unsigned table = table_in_use_; table > 0 && is_sparse(table))
    table_in_use_.compare_exchange_strong(table, table - 1);
}

}  // namespace plantain
