// The packets that a router has just delivered, so that one is known if it comes back (rule P3). All of the
// router's forwarders share one, since a packet may come back to any of them.
//
// With each packet's print goes its TTL. That tells a packet that has come back, whose TTL can only have
// fallen, from its sender's exact repeat. It grows and shrinks with the rate, and forgets nothing early.
// At a steady rate one table is in use, and a packet touches one cache line of it.
// It may lie in a file in memory, which is sound at every instant, so that it outlasts a crash.
#pragma once

#include <array>
#include <atomic>
#include <memory>
#include <mutex>
#include <span>

#include "common/base/bytes.hpp"
#include "common/base/pages.hpp"
#include "common/base/shared_pages.hpp"
#include "common/base/time.hpp"

namespace plantain {

class TcpFrame;

struct PrintedPacket {
  ByteView bytes;
  std::uint64_t print = 0;
};

class RecentDeliveries {
 public:
  static constexpr Duration kTick = 100ms;
  static constexpr std::uint32_t kTicksKept = 10;
  // More, for a packet that says that it has waited in other routers.
  static constexpr std::uint32_t kTicksForDelays = 20;
  static constexpr Duration kLongestDelay = kTicksForDelays * kTick;
  // The router's inputs drop what has waited longer.
  static constexpr Duration kLongestLag = 1500ms;

  // `seed` keeps strangers from choosing packets that collide.
  explicit RecentDeliveries(std::uint64_t seed);
  // It lies in a file, if the host allows that. It goes on from `last_lifes`, if that is such a file of this
  // layout; the time between the two lives counts as a stall.
  RecentDeliveries(std::uint64_t seed, FileDescriptor last_lifes);

  const FileDescriptor& file() const { return file_; }
  bool is_inherited() const { return is_inherited_; }
  // Only kept, for the next life: the router has read all packets that came before this.
  void note_inputs_read_until(Instant time) { state_->read_until.store(time, std::memory_order_relaxed); }
  Instant inputs_read_until() const { return state_->read_until; }

  bool empty() const { return !is_recent(state_->newest); }
  PrintedPacket print(ByteView packet) const;
  // Also starts to fetch their places from memory, so other work should come before their use.
  template <typename View>
  void print_all(std::span<const View> packets, std::uint64_t* prints) const {
    for (std::size_t i = 0; i < packets.size(); ++i) prints[i] = print(packets[i]).print;
    prefetch({prints, packets.size()});
  }

  // `may_enter_here` if its source may be admitted. Otherwise it can return only by way of another router.
  // False if the process is short of memory, and the packet would not be known again.
  bool add(const PrintedPacket& packet, bool may_enter_here);
  bool add(ByteView packet, bool may_enter_here) { return add(print(packet), may_enter_here); }
  // A host may cut a frame, so each segment is remembered. False if any is known with a higher TTL, or there
  // is no room. They must then be judged one by one, which may add some again.
  bool add_if_fresh(const TcpFrame& frame, bool may_enter_here, Duration delay);
  // For a packet that a customer hands in.
  bool may_any_enter_here() const { return is_fresh(state_->newest_admissible); }
  bool is_handed_back(const PrintedPacket& packet);
  bool is_handed_back(ByteView packet) { return may_any_enter_here() && is_handed_back(print(packet)); }
  bool is_any_handed_back(const TcpFrame& frame) const;
  // For one that is about to be delivered: by how much its TTL is lower than when it last was, if at all.
  unsigned fall_in_ttl(const PrintedPacket& packet, Duration delay = {});
  // For a packet that either of those takes for a copy. A later IPv4 fragment can be the very bytes of
  // another datagram's, so its first fragment may yet show that it is fresh.
  bool awaits_first_fragment(ByteView packet) const;
  bool is_vouched_for(ByteView fragment, bool is_leaving) const;
  // A stall counts as one tick, so what came back during it is still known afterwards. What came back up to
  // `lag` ago may yet be unread, so all is kept that much longer.
  void age(Instant now, Duration lag = {});
  Instant due_to_age() const { return next_tick_; }

 private:
  struct Bucket;
  using Tick = std::atomic<std::uint16_t>;  // Odd, or 0 for never.
  struct alignas(std::uint32_t) Clock {
    std::uint16_t tick;
    std::uint16_t ticks_kept;
  };
  struct Table {
    Bucket* buckets = nullptr;
    std::size_t mask = 0;
    std::mutex mutex;  // Held to take it into use, and out of use.
    // One of these, once it has been used.
    std::unique_ptr<ScratchBuffer> memory;
    std::unique_ptr<SharedPages> shared;
  };
  static constexpr unsigned kTables = 14;  // The last has room for a billion, which no router delivers.
  // Raise the last byte with any change to State, the tables, or how prints are made.
  static constexpr std::uint64_t kLayout = 0x706c'616e'7461'6901;
  // The start of the file. A table lies as far into it as it is long.
  struct State {
    std::uint64_t layout = kLayout;
    std::uint64_t seed = 0;
    std::array<Tick, kTables> newest_in{};  // 0 while the table is out of use.
    std::atomic<unsigned> tables_made = 0;  // None from here on is in use.
    std::atomic<unsigned> filling = 0;
    std::atomic<unsigned> ticks_filling = 0;
    std::atomic<Clock> clock{{1, kTicksKept + kTicksForDelays}};
    Tick newest = 0;
    Tick newest_admissible = 0;
    alignas(64) std::atomic<Instant> read_until{};  // Another thread writes it.
  };

  // The rotation makes "never" seem very old.
  static bool is_recent(std::uint16_t tick, Clock clock) {
    return std::rotr<std::uint16_t>(clock.tick - tick, 1) <= clock.ticks_kept;
  }
  bool is_recent(std::uint16_t tick) const { return is_recent(tick, state_->clock); }
  // Recent enough for a packet that has waited so long.
  bool is_fresh(std::uint16_t tick, Duration delay = {}) const {
    const Clock clock = state_->clock;
    const auto ticks_spare = (kLongestDelay - std::min(delay, kLongestDelay)) / kTick;
    return is_recent(tick, {clock.tick, std::uint16_t(clock.ticks_kept - ticks_spare)});
  }
  std::uint16_t present_tick() const { return state_->clock.load().tick; }
  Bucket& bucket(unsigned table, std::uint64_t index) const;
  template <typename Visit>
  void for_each_table_in_use(Visit visit) const;
  template <typename Visit>
  void for_each_entry_of(std::uint64_t print, unsigned table, Visit visit) const;
  void prefetch(std::span<const std::uint64_t> prints) const;
  std::span<const std::uint64_t> print_all(const TcpFrame& frame, std::uint64_t* prints) const;
  bool renew(Tick& latest) const;
  void note_now_in(Tick& latest) const;
  bool inherit(FileDescriptor file);
  void map(unsigned table);
  void take_into_use(unsigned table);
  bool has_room_for(unsigned table);
  bool put(std::uint64_t print, std::uint8_t ttl);
  bool put_in(unsigned table, std::uint64_t print, std::uint8_t ttl);
  // These give -1 for what is not known.
  int recognise(const PrintedPacket& packet, Duration delay = {});
  int highest_ttl(std::uint64_t print, Duration delay = {}) const;
  unsigned smallest_to_replace(unsigned table) const;
  void erase_old(unsigned table, std::size_t first_bucket, std::size_t step);
  void tidy(unsigned table);

  State own_state_;
  State* state_ = &own_state_;  // Or in the file.
  std::uint64_t seed_;
  FileDescriptor file_;
  std::unique_ptr<SharedPages> shared_state_;
  bool is_inherited_ = false;
  // From small to large. When the one that is being filled overflows, a larger takes over.
  std::array<Table, kTables> tables_;
  std::atomic<Instant> next_tick_{};
};

}  // namespace plantain
