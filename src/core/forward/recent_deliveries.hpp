// The packets that a router has just delivered, so that one is known if it comes back (rule P3). All of the
// router's forwarders share one, since a packet may come back to any of them.
//
// With each packet's print goes its TTL. That tells a packet that has come back, whose TTL can only have
// fallen, from its sender's exact repeat. When it is full it refuses too much of what is handed in here, and
// may miss what enters elsewhere.
#pragma once

#include <array>
#include <atomic>
#include <span>

#include "common/base/bytes.hpp"
#include "common/base/pages.hpp"
#include "common/base/time.hpp"

namespace plantain {

class RecentDeliveries {
 public:
  static constexpr Duration kTick = 100ms;
  static constexpr std::uint32_t kTicksKept = 10;
  static constexpr unsigned kMostTables = 7;  // The last has room for four million packets.

  // `seed` keeps strangers from choosing packets that collide. Only the tables in use take memory.
  explicit RecentDeliveries(std::uint64_t seed, unsigned tables = kMostTables);

  bool empty() const { return !is_recent(newest_); }
  // `may_enter_here` if its source would be admitted. Otherwise it can return only by way of another router.
  void add(ByteView packet, bool may_enter_here);
  // For a packet that a customer hands in.
  bool is_handed_back(ByteView packet) const {
    return is_recent(newest_admissible_) && has_left_here(packet);
  }
  // For one that is about to be delivered.
  bool has_gone_round(ByteView packet) const;
  // A stall counts as one tick, so what came back during it is still known afterwards.
  void age(Instant now);

 private:
  struct Entry {
    std::uint64_t key : 40;
    std::uint64_t ttl : 8;
    std::uint64_t tick : 16;
  };
  using Tick = std::atomic<std::uint16_t>;  // Never 0, which stands for never.
  static constexpr std::size_t kBucketSize = 16;

  bool is_recent(std::uint16_t tick) const {
    return tick != 0 && std::uint16_t(tick_.load(std::memory_order_relaxed) - tick) <= kTicksKept;
  }
  bool has_left_here(ByteView packet) const;
  std::span<std::uint64_t, kBucketSize> bucket(unsigned table, std::uint64_t print) const;
  bool put(std::uint64_t print, std::uint8_t ttl);
  std::uint64_t& spill_of(ByteView packet) const;
  void spill(ByteView packet, std::uint8_t ttl);
  bool put_in(unsigned table, std::uint64_t print, Entry entry);
  bool has(std::uint64_t print, unsigned least_ttl) const;

  std::uint64_t seed_;
  // Each table is four times the one before. A full bucket moves all that follows on to the next table.
  unsigned tables_;
  // The tables, and then an entry for each group of destinations, which stands for all that found no room.
  ScratchBuffer memory_;
  std::atomic<unsigned> table_in_use_ = 0;
  std::array<Tick, kMostTables> newest_in_{};
  Tick tick_ = 1;
  Tick newest_ = 0;
  Tick newest_admissible_ = 0;
  Tick newest_spill_ = 0;
  std::atomic<Instant> next_tick_{};
};

}  // namespace plantain
