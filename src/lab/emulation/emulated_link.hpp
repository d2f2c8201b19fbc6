// One direction of a link: its conditions, its queue and its stall. It reads no clock and makes no system
// call. Any threads and processes may share one. All zero bytes are a clean link, so it can lie in a new
// file.
#pragma once

#include <algorithm>
#include <atomic>
#include <optional>
#include <utility>

#include "common/base/bytes.hpp"
#include "core/wire/datagram.hpp"
#include "lab/emulation/link_conditions.hpp"

namespace plantain {

// Ethernet, IPv4 and UDP: what a datagram takes on the wire beyond its own bytes.
inline constexpr std::size_t kUnderlayHeaders = 14 + 20 + 8;

struct Stall {
  Instant until{};
  float loss = 0;      // Of what is sent meanwhile.
  bool holds = false;  // The link itself stalls, not the router that it leads to.
};

// Since the link was made.
struct QueueTotals {
  std::uint64_t bytes = 0;
  Duration busy{};
  std::uint64_t dropped = 0;

  bool operator==(const QueueTotals&) const = default;
};

class EmulatedLink {
 public:
  LinkConditions conditions() const;
  void set(const LinkConditions& conditions);
  // Stalls that overlap last until the later end, with the greater loss.
  void stall(const Stall& stall, Instant now);
  QueueTotals totals(Instant now) const;

  // Takes a datagram of `size` bytes that is sent `now`.
  Fate carry(Channel channel, std::size_t size, Instant now, Random& random);

  // The same for data in segments. Calls send(datagrams, delay) for each run of them that arrives together.
  template <typename Send>
  void carry_burst(ByteView datagrams, std::size_t segment_size, Instant now, Random& random, Send send);

 private:
  static constexpr auto kRelaxed = std::memory_order_relaxed;
  // A run waits for its last datagram, if that is no later than this after its first.
  static constexpr Duration kLongestRun = 200us;

  bool is_stalled(Instant now) const { return now < stalled_until_.load(kRelaxed); }
  Fate carry(const LinkConditions& link, Channel channel, std::size_t size, Instant now, Random& random);
  std::optional<Duration> enqueue(double mbps, Duration limit, std::size_t size, Instant now);
  bool loses(const Impairment& impairment, Random& random);

  // Conditions change field by field, which is no worse than two events in a row.
  alignas(64) std::atomic<Duration> delay_;
  std::atomic<Duration> data_delay_;
  std::atomic<Duration> queue_;
  std::atomic<double> capacity_mbps_;
  std::atomic<float> loss_;
  std::atomic<float> duplicate_;
  std::atomic<float> reorder_;
  std::atomic<float> rate_mbps_;
  std::atomic<std::uint32_t> max_datagram_;
  std::atomic<std::uint32_t> burst_beyond_first_;
  std::atomic<bool> data_only_;
  std::atomic<bool> cut_;
  std::atomic<bool> dark_;

  std::atomic<float> stall_loss_;
  std::atomic<Instant> stalled_until_;
  std::atomic<Instant> held_until_;

  std::atomic<std::uint32_t> losses_to_come_;
  std::atomic<Instant> free_at_;  // When the queue will be empty.
  std::atomic<std::uint64_t> bytes_;
  std::atomic<Duration::rep> accepted_time_;
  std::atomic<std::uint64_t> dropped_;
};
static_assert(std::atomic<Instant>::is_always_lock_free, "processes cannot share a lock");

template <typename Send>
void EmulatedLink::carry_burst(ByteView datagrams, std::size_t segment_size, Instant now, Random& random,
                               Send send) {
  const LinkConditions link = conditions();
  if (link.cut) return;
  if (!link.is_impaired() && link.capacity_mbps == 0 && !is_stalled(now)) return send(datagrams, link.delay);

  ByteView run;
  Duration first{};
  Duration last{};
  const auto end_run = [&] {
    if (!run.empty()) send(std::exchange(run, {}), last);
  };
  for (std::size_t at = 0; at < datagrams.size(); at += segment_size) {
    const ByteView datagram = datagrams.subspan(at, std::min(segment_size, datagrams.size() - at));
    const Fate fate = carry(link, Channel::kData, datagram.size(), now, random);
    if (fate.copies == 0 || fate.delays[0] < last || fate.delays[0] > first + kLongestRun) end_run();
    if (fate.copies == 0) continue;
    last = fate.delays[0];
    if (run.empty()) first = last;
    run = {datagram.data() - run.size(), run.size() + datagram.size()};
    if (fate.copies == 1) continue;
    end_run();
    send(datagram, fate.delays[1]);
  }
  end_run();
}

}  // namespace plantain
