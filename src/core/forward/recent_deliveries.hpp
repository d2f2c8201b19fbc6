// What a router has just delivered, so that it is known if it is handed back (rule P3). All of the router's
// forwarders share one, since a packet may come back to any of them.
//
// It keeps no single packets, since a host may cut or join them and they are too many. With each key goes the
// highest TTL delivered, which a packet that comes back cannot exceed. It errs only by holding too much.
#pragma once

#include <atomic>
#include <span>

#include "common/base/bytes.hpp"
#include "common/base/pages.hpp"
#include "common/base/time.hpp"

namespace plantain {

class RecentDeliveries {
 public:
  enum class Key : std::uint8_t {
    kAddresses,
    kFlow,  // For packets that entered here, whose like go on entering, and with other TTLs in other flows.
  };

  static constexpr Duration kTick = 100ms;
  static constexpr std::uint32_t kTicksKept = 10;

  // `seed` keeps strangers from choosing addresses that collide. Only the pages in use take memory.
  explicit RecentDeliveries(std::uint64_t seed, std::size_t buckets = 1 << 18);

  bool empty() const { return !is_recent(newest_.load(std::memory_order_relaxed)); }
  void add(ByteView packet, Key key);
  bool holds(ByteView packet) const;
  // A stall counts as one tick, so what came back during it is still known afterwards.
  void age(Instant now);

 private:
  struct Entry {
    std::uint64_t key : 32;
    std::uint64_t ttl : 8;
    std::uint64_t tick : 24;
  };
  struct Place {
    std::span<std::uint64_t> entries;
    std::uint32_t key;
  };
  static constexpr std::uint32_t kTickMask = (1U << 24) - 1;
  static constexpr std::size_t kBucketSize = 8;
  static constexpr std::size_t kSpillsPerBucket = 4;
  static constexpr std::size_t kLine = kBucketSize * sizeof(Entry);

  bool is_recent(std::uint32_t tick) const {
    return tick != 0 && ((tick_.load(std::memory_order_relaxed) - tick) & kTickMask) <= kTicksKept;
  }
  std::uint64_t hash(ByteView bytes) const;
  Place place_of(ByteView packet, Key key) const;
  Place spill_of(ByteView packet) const;
  bool put(Place place, std::uint8_t ttl, std::uint32_t tick);
  bool has(Place place, std::uint8_t ttl) const;

  std::uint64_t seed_;
  std::size_t buckets_;
  ScratchBuffer memory_;
  // The buckets, a cache line each, and then an entry for each group of destinations, which stands for all
  // that found no room.
  std::uint64_t* words_ = nullptr;
  std::atomic<std::uint32_t> tick_ = 1;  // Never 0, which stands for never.
  std::atomic<std::uint32_t> newest_ = 0;
  std::atomic<std::uint32_t> newest_flow_ = 0;
  std::atomic<std::uint32_t> newest_spill_ = 0;
  std::atomic<Instant> next_tick_{};
};

}  // namespace plantain
