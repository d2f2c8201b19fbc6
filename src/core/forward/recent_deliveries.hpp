// The packets that a router has just delivered, so that one is known if it comes back (rule P3). All of the
// router's forwarders share one, since a packet may come back to any of them.
//
// With each packet's print goes its TTL. That tells a packet that has come back, whose TTL can only have
// fallen, from its sender's exact repeat. It grows and shrinks with the rate, and forgets nothing early.
#pragma once

#include <array>
#include <atomic>
#include <memory>
#include <mutex>
#include <optional>
#include <span>

#include "common/base/bytes.hpp"
#include "common/base/pages.hpp"
#include "common/base/time.hpp"

namespace plantain {

class RecentDeliveries {
 public:
  static constexpr Duration kTick = 100ms;
  static constexpr std::uint32_t kTicksKept = 10;

  // `seed` keeps strangers from choosing packets that collide.
  explicit RecentDeliveries(std::uint64_t seed) : seed_(seed) {}

  bool empty() const { return !is_recent(newest_); }
  // `may_enter_here` if its source would be admitted. Otherwise it can return only by way of another router.
  void add(ByteView packet, bool may_enter_here);
  // For a packet that a customer hands in.
  bool is_handed_back(ByteView packet) { return is_recent(newest_admissible_) && has_left_here(packet); }
  // For one that is about to be delivered: by how much its TTL is lower than when it last was, if at all.
  unsigned fall_in_ttl(ByteView packet);
  // A stall counts as one tick, so what came back during it is still known afterwards.
  void age(Instant now);

 private:
  struct Entry {
    std::uint64_t key : 40;
    std::uint64_t ttl : 8;
    std::uint64_t tick : 16;
  };
  using Tick = std::atomic<std::uint16_t>;  // Never 0, which stands for never.
  struct Table {
    std::mutex mutex;  // Held to take it into use, and out of use.
    std::unique_ptr<ScratchBuffer> memory;
    Tick newest = 0;  // 0 while it is out of use.
  };
  static constexpr std::size_t kBucketSize = 16;
  static constexpr unsigned kTables = 12;  // The last has room for four billion, which no router delivers.

  bool is_recent(std::uint16_t tick) const {
    const unsigned now = tick_.load(std::memory_order_relaxed);
    return tick != 0 && (now < tick ? now + UINT16_MAX : now) - tick <= kTicksKept;
  }
  bool has_left_here(ByteView packet);
  std::span<std::uint64_t, kBucketSize> bucket(unsigned table, std::uint64_t print) const;
  bool renew(Tick& latest) const;
  void note_now_in(Tick& latest) const;
  void keep_in_use(unsigned table);
  void put(std::uint64_t print, std::uint8_t ttl);
  bool put_in(unsigned table, std::uint64_t print, Entry entry);
  std::optional<Entry> write_over(std::uint64_t& word, Entry entry) const;
  // These give -1 for what is not known.
  int recognise(ByteView packet);
  int highest_ttl(std::uint64_t print) const;
  bool is_sparse(unsigned table) const;
  void erase_old(unsigned table, std::size_t first_bucket, std::size_t step);
  void tidy(unsigned table);

  std::uint64_t seed_;
  // Each is four times the one before, which takes its overflow. When both are full, the next comes into use.
  std::array<Table, kTables> tables_;
  std::atomic<unsigned> tables_made_ = 0;
  std::atomic<unsigned> table_in_use_ = 0;
  Tick tick_ = 1;
  Tick newest_ = 0;
  Tick newest_admissible_ = 0;
  std::atomic<Instant> next_tick_{};
};

}  // namespace plantain
