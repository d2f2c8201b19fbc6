#include "core/forward/recent_deliveries.hpp"

#include <algorithm>
#include <bit>

#include "core/forward/fragments.hpp"
#include "core/forward/packet_print.hpp"
#include "core/forward/tcp_frame.hpp"

namespace plantain {
namespace {

constexpr std::size_t kCacheLineBytes = 64;
constexpr std::size_t kBucketSize = 7;
// Each bucket is swept this often, or an old entry would seem new when the ticks come round.
constexpr std::size_t kSweepTicks = 1 << 13;
constexpr std::size_t kSampledBuckets = 1024;
constexpr unsigned kAllTicks = RecentDeliveries::kTicksKept + RecentDeliveries::kTicksForDelays;
constexpr std::uint16_t kSampledTicks = 5;

// 16 KiB, 256 KiB, 2 MiB, 16 MiB, and then twice the last. Each step costs look-ups a cache line for a
// second, so the steps are long while the memory is little.
constexpr std::size_t buckets_in(unsigned table) {
  constexpr std::array<std::uint8_t, 3> kFirstBits{8, 12, 15};
  return std::size_t{1} << (table < kFirstBits.size() ? kFirstBits[table] : table + 15);
}

constexpr std::size_t bytes_in(unsigned table) { return buckets_in(table) * kCacheLineBytes; }

// A full bucket spills into the next. So many are full in a row when a small table is about 40% full, and a
// large one 60%.
constexpr unsigned longest_chain(unsigned table) { return table < 2 ? 4 : 16; }

// The first that would last, at the rate that has filled `table` within these ticks.
unsigned successor_of(unsigned table, unsigned ticks) {
  unsigned next = table + 1;
  while (buckets_in(next) * (ticks + 1) < buckets_in(table) * (kAllTicks + 1)) ++next;
  return next;
}

// The high 40 bits of a print, a TTL and a tick.
using Entry = std::uint64_t;
constexpr Entry entry_of(std::uint64_t print, std::uint8_t ttl, std::uint16_t tick) {
  return print >> 24 << 24 | Entry{ttl} << 16 | tick;
}
constexpr bool is_of(Entry entry, std::uint64_t print) { return (entry ^ print) < 1 << 24; }
constexpr std::uint8_t ttl_in(Entry entry) { return entry >> 16; }
constexpr std::uint16_t tick_in(Entry entry) { return entry; }

struct Place {
  Entry* slot = nullptr;
  Entry seen = 0;
  unsigned step = 0;  // Buckets beyond the print's own.
};

bool is_later_ipv4_fragment(ByteView packet) {
  return may_be_fragment(packet) && is_ipv4(packet) && is_later_fragment(packet);
}

// Stands for the fragments of a datagram that enter with this one's TTL, or that leave with it.
std::uint64_t voucher_for(ByteView fragment, std::uint64_t seed, bool is_leaving) {
  return siblings_print(fragment, seed + 1 + fragment[ttl_offset(fragment)] + (is_leaving ? 256 : 0));
}

}  // namespace

struct RecentDeliveries::Bucket {
  std::array<Entry, kBucketSize> entries;
  Tick spilt;  // When an entry last went past it.
};

RecentDeliveries::RecentDeliveries(std::uint64_t seed) : seed_(seed) {}

RecentDeliveries::RecentDeliveries(std::uint64_t seed, FileDescriptor last_lifes) : seed_(seed) {
  static_assert(sizeof(State) <= bytes_in(0));
  is_inherited_ = inherit(std::move(last_lifes));
  if (is_inherited_) return;
  file_ = make_memory_file("plantain-deliveries", 2 * bytes_in(kTables - 1));
  if (!file_) return;
  shared_state_ = std::make_unique<SharedPages>(file_, 0, sizeof(State));
  state_ = new (shared_state_->data()) State{.seed = seed};
}

bool RecentDeliveries::inherit(FileDescriptor file) {
  if (size_of_file(file) != 2 * bytes_in(kTables - 1)) return false;
  auto pages = std::make_unique<SharedPages>(file, 0, sizeof(State));
  if (load<std::uint64_t>(pages->data()) != kLayout) return false;
  file_ = std::move(file);
  shared_state_ = std::move(pages);
  state_ = reinterpret_cast<State*>(shared_state_->data());
  seed_ = state_->seed;
  for (unsigned table = 0; table < state_->tables_made; ++table) {
    // The last life may have ended between taking one out of use and emptying it.
    if (state_->newest_in[table] == 0) {
      SharedPages(file_, bytes_in(table), bytes_in(table)).give_back();
    } else {
      map(table);
    }
  }
  return true;
}

void RecentDeliveries::map(unsigned table) {
  Table& chosen = tables_[table];
  if (file_) {
    chosen.shared = std::make_unique<SharedPages>(file_, bytes_in(table), bytes_in(table));
  } else {
    chosen.memory = std::make_unique<ScratchBuffer>(bytes_in(table));
    chosen.memory->prefer_huge_pages();
  }
  chosen.mask = buckets_in(table) - 1;
  chosen.buckets = reinterpret_cast<Bucket*>(file_ ? chosen.shared->data() : chosen.memory->data());
}

RecentDeliveries::Bucket& RecentDeliveries::bucket(unsigned table, std::uint64_t index) const {
  static_assert(sizeof(Bucket) == kCacheLineBytes);
  return tables_[table].buckets[index & tables_[table].mask];
}

template <typename Visit>
void RecentDeliveries::for_each_table_in_use(Visit visit) const {
  for (unsigned table = 0, made = state_->tables_made; table < made; ++table) {
    if (state_->newest_in[table] != 0) visit(table);
  }
}

template <typename Visit>
void RecentDeliveries::for_each_entry_of(std::uint64_t print, unsigned table, Visit visit) const {
  for (unsigned step = 0; step < longest_chain(table); ++step) {
    Bucket& here = bucket(table, print + step);
#pragma GCC unroll 7
    for (Entry& slot : here.entries) {
      const Entry entry = std::atomic_ref(slot).load();
      if (is_of(entry, print) && is_recent(tick_in(entry))) [[unlikely]]
        visit(Place{&slot, entry, step});
    }
    if (!is_recent(here.spilt)) return;
  }
}

// Back to back, since each holds the processor up until its page is found, and only so do those walks
// overlap.
void RecentDeliveries::prefetch(std::span<const std::uint64_t> prints) const {
  for_each_table_in_use([&](unsigned table) {
    for (const std::uint64_t print : prints) {
      __builtin_prefetch(&bucket(table, print));
      asm volatile("");  // Or GCC takes the loop for an empty one.
    }
  });
}

PrintedPacket RecentDeliveries::print(ByteView packet) const { return {packet, packet_print(packet, seed_)}; }

// The clock is read after `latest`, so a worker that was held up never sets it back. Nor does it take the
// cache line from the others for nothing. False if `latest` is 0.
bool RecentDeliveries::renew(Tick& latest) const {
  for (std::uint16_t seen = latest; seen != 0;) {
    const std::uint16_t now = present_tick();
    if (seen == now || latest.compare_exchange_weak(seen, now)) return true;
  }
  return false;
}

void RecentDeliveries::note_now_in(Tick& latest) const {
  for (std::uint16_t never = 0; !renew(latest); never = 0)
    latest.compare_exchange_strong(never, present_tick());
}

[[gnu::noinline]] void RecentDeliveries::take_into_use(unsigned table) {
  Table& chosen = tables_[table];
  const std::scoped_lock lock(chosen.mutex);
  if (chosen.buckets == nullptr) map(table);
  if (chosen.shared && state_->newest_in[table] == 0) chosen.shared->prefer_huge_pages();
  for (unsigned made = state_->tables_made; made <= table;)
    state_->tables_made.compare_exchange_weak(made, table + 1);
  note_now_in(state_->newest_in[table]);
}

// A lower TTL gets an entry of its own, so that it does not keep a higher one alive. But no print gets a
// third, or one alone could fill its buckets in every table.
bool RecentDeliveries::put_in(unsigned table, std::uint64_t print, std::uint8_t ttl) {
  const auto fresh_ttl = [this](Entry entry) {
    return is_fresh(tick_in(entry)) ? ttl_in(entry) : std::uint8_t{0};
  };
  for (;;) {
    const Clock now = state_->clock;
    if (!renew(state_->newest_in[table])) take_into_use(table);
    Place place;
    unsigned entries = 0;
    for_each_entry_of(print, table, [&](const Place& own) {
      if (entries++ == 0 || fresh_ttl(own.seen) < fresh_ttl(place.seen)) place = own;
    });
    if (entries == 1 && ttl_in(place.seen) > ttl) place = {};
    const Entry entry = entry_of(print, std::max(ttl, fresh_ttl(place.seen)), now.tick);
    const bool is_new = place.slot == nullptr;
    for (unsigned step = 0; place.slot == nullptr; ++step) {
      if (step == longest_chain(table)) return false;
      std::array<Entry, kBucketSize>& slots = bucket(table, print + step).entries;
      unsigned taken = 0;  // Found without a branch, which could not be predicted.
#pragma GCC unroll 7
      for (Entry& slot : slots) taken += taken + is_recent(tick_in(std::atomic_ref(slot).load()), now);
      if (const std::size_t from_end = std::countr_one(taken); from_end < kBucketSize) {
        Entry& slot = slots[kBucketSize - 1 - from_end];
        place = {&slot, std::atomic_ref(slot).load(), step};
      }
    }
    // Another worker may have come first.
    if (is_new && is_recent(tick_in(place.seen))) continue;
    if (!std::atomic_ref(*place.slot).compare_exchange_strong(place.seen, entry)) continue;
    for (unsigned step = 0; step < place.step; ++step) note_now_in(bucket(table, print + step).spilt);
    return true;
  }
}

[[gnu::noinline]] bool RecentDeliveries::has_room_for(unsigned table) {
  const std::scoped_lock lock(tables_[table].mutex);
  return tables_[table].memory || state_->newest_in[table] != 0 || has_memory_to_spare(bytes_in(table));
}

[[gnu::flatten]] bool RecentDeliveries::put(std::uint64_t print, std::uint8_t ttl) {
  for (unsigned table = state_->filling; !put_in(table, print, ttl) && table + 1 < kTables;) {
    unsigned next = std::min(successor_of(table, state_->ticks_filling), kTables - 1);
    while (next > table && !has_room_for(next)) --next;
    if (next == table) return false;
    state_->ticks_filling = 0;
    if (state_->filling.compare_exchange_strong(table, next)) table = next;
  }
  note_now_in(state_->newest);  // Last, so that age() is called until every table is out of use.
  return true;
}

[[gnu::flatten]] int RecentDeliveries::highest_ttl(std::uint64_t print, Duration delay) const {
  int highest = -1;
  for_each_table_in_use([&](unsigned table) {
    for_each_entry_of(print, table, [&](const Place& own) {
      if (is_fresh(tick_in(own.seen), delay)) highest = std::max<int>(highest, ttl_in(own.seen));
    });
  });
  return highest;
}

bool RecentDeliveries::add(const PrintedPacket& packet, bool may_enter_here) {
  const std::uint8_t ttl = packet.bytes[ttl_offset(packet.bytes)];
  if (!put(packet.print, ttl)) return false;
  if (!may_enter_here) return true;
  note_now_in(state_->newest_admissible);
  const std::optional<std::uint64_t> datagram = datagram_print(packet.bytes, seed_);
  if (!datagram) return true;
  for (std::size_t n = 0; const auto middle = middle_print(packet.bytes, *datagram, n); ++n) {
    if (!put(*middle, ttl)) return false;
  }
  const std::optional<std::uint64_t> tail = tail_print(packet.bytes, *datagram);
  return put(*datagram, ttl) && (!tail || put(*tail, ttl));
}

std::span<const std::uint64_t> RecentDeliveries::print_all(const TcpFrame& frame,
                                                           std::uint64_t* prints) const {
  print_segments(frame, seed_, prints);
  prefetch({prints, frame.segments()});
  return {prints, frame.segments()};
}

bool RecentDeliveries::add_if_fresh(const TcpFrame& frame, bool may_enter_here, Duration delay) {
  const std::uint8_t ttl = frame.bytes()[ttl_offset(frame.bytes())];
  std::array<std::uint64_t, TcpFrame::kMostSegments> room;
  for (const std::uint64_t print : print_all(frame, room.data())) {
    if (highest_ttl(print, delay) > ttl || !put(print, ttl)) return false;
  }
  if (may_enter_here) note_now_in(state_->newest_admissible);
  return true;
}

bool RecentDeliveries::is_any_handed_back(const TcpFrame& frame) const {
  const std::uint8_t ttl = frame.bytes()[ttl_offset(frame.bytes())];
  std::array<std::uint64_t, TcpFrame::kMostSegments> room;
  return may_any_enter_here() && std::ranges::any_of(print_all(frame, room.data()), [&](std::uint64_t print) {
           return highest_ttl(print) >= ttl;
         });
}

// The TTL with which it was delivered. A host may have cut it anew, with a new identification, so a first
// fragment that is known makes its siblings known too.
int RecentDeliveries::recognise(const PrintedPacket& packet, Duration delay) {
  const ByteView bytes = packet.bytes;
  const int ttl = highest_ttl(packet.print, delay);
  if (!may_be_fragment(bytes)) return ttl;
  if (is_later_fragment(bytes)) return std::max(ttl, highest_ttl(siblings_print(bytes, seed_), delay));
  if (ttl >= 0 && transport_of(bytes).is_fragment) put(siblings_print(bytes, seed_), ttl);
  return ttl;
}

// A later IPv4 fragment that was cut anew shares only a few bytes with what was delivered, and so may a fresh
// one. A first or last fragment that is fresh therefore vouches for the others that have its TTL.
bool RecentDeliveries::is_handed_back(const PrintedPacket& packet) {
  const ByteView bytes = packet.bytes;
  const std::uint8_t ttl = bytes[ttl_offset(bytes)];
  const auto datagram = may_be_fragment(bytes) ? datagram_print(bytes, seed_) : std::nullopt;
  if (!datagram) return recognise(packet) >= ttl;
  const std::uint64_t voucher = voucher_for(bytes, seed_, false);
  const bool is_first = !is_later_fragment(bytes);
  const std::optional<std::uint64_t> tail = tail_print(bytes, *datagram);
  const int known = is_first
                        ? recognise(packet)
                        : highest_ttl(tail ? *tail : middle_print(bytes, *datagram, 0).value_or(*datagram));
  if (known < ttl && (is_first || tail)) put(voucher, ttl);
  return known >= ttl && (is_first || highest_ttl(voucher) < 0);
}

unsigned RecentDeliveries::fall_in_ttl(const PrintedPacket& packet, Duration delay) {
  const ByteView bytes = packet.bytes;
  const std::uint8_t ttl = bytes[ttl_offset(bytes)];
  const unsigned fall = std::max(recognise(packet, delay) - ttl, 0);
  if (!may_be_fragment(bytes) || !is_ipv4(bytes)) return fall;
  const std::uint64_t voucher = voucher_for(bytes, seed_, true);
  if (is_later_fragment(bytes)) return fall > 0 && highest_ttl(voucher) < 0 ? fall : 0;
  if (fall == 0) put(voucher, ttl);
  return fall;
}

bool RecentDeliveries::awaits_first_fragment(ByteView packet) const {
  return is_later_ipv4_fragment(packet) && highest_ttl(siblings_print(packet, seed_)) < 0;
}

bool RecentDeliveries::is_vouched_for(ByteView fragment, bool is_leaving) const {
  return highest_ttl(voucher_for(fragment, seed_, is_leaving)) >= 0;
}

// By a sample: the first of which the present rate would fill under a quarter.
unsigned RecentDeliveries::smallest_to_replace(unsigned table) const {
  if (table == 0 || state_->newest_in[table] == 0) return 0;
  const Clock lately{present_tick(), kSampledTicks};
  std::size_t entries = 0;
  for (std::size_t index = 0; index < kSampledBuckets; ++index) {
    for (Entry& slot : bucket(table, index).entries)
      entries += is_recent(tick_in(std::atomic_ref(slot).load()), lately);
  }
  entries *= buckets_in(table) / kSampledBuckets * state_->clock.load().ticks_kept / kSampledTicks;
  unsigned smaller = 0;
  while (smaller < table && 4 * entries > buckets_in(smaller) * kBucketSize) ++smaller;
  return smaller;
}

void RecentDeliveries::erase_old(unsigned table, std::size_t first_bucket, std::size_t step) {
  const auto erase_if_old = [this](auto&& word) {
    auto seen = word.load();
    if (seen != 0 && !this->is_recent(tick_in(seen))) word.compare_exchange_strong(seen, 0);
  };
  for (std::size_t index = first_bucket; index < buckets_in(table); index += step) {
    for (Entry& slot : bucket(table, index).entries) erase_if_old(std::atomic_ref(slot));
    erase_if_old(bucket(table, index).spilt);
  }
}

void RecentDeliveries::tidy(unsigned table) {
  Table& chosen = tables_[table];
  std::uint16_t newest = state_->newest_in[table];
  if (newest == 0) return;
  erase_old(table, present_tick() / 2 % kSweepTicks, kSweepTicks);
  if (is_recent(newest)) return;
  const std::scoped_lock lock(chosen.mutex);
  if (!state_->newest_in[table].compare_exchange_strong(newest, 0)) return;
  if (!(chosen.shared ? chosen.shared->give_back() : chosen.memory->give_back())) erase_old(table, 0, 1);
}

void RecentDeliveries::age(Instant now, Duration lag) {
  Instant due = next_tick_;
  if (now < due || !next_tick_.compare_exchange_strong(due, now + kTick)) return;
  const Clock clock = state_->clock;
  const unsigned wanted = kAllTicks + (std::clamp(lag, Duration{}, kLongestLag) + kTick - 1ns) / kTick;
  // No faster than time passes, so that what has been forgotten stays so.
  state_->clock = {std::uint16_t(clock.tick + 2), std::uint16_t(std::min(wanted, clock.ticks_kept + 1U))};
  for (unsigned table = 0; table < state_->tables_made; ++table) tidy(table);
  // A table that has just taken over does not yet hold a whole sample.
  if (unsigned table = state_->filling; ++state_->ticks_filling > kSampledTicks || empty())
    state_->filling.compare_exchange_strong(table, smallest_to_replace(table));
}

}  // namespace plantain
