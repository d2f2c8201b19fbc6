// What forwarding counts. Every dropped datagram, dropped packet and downgrade has a reason.
#pragma once

#include <array>
#include <atomic>
#include <cstdint>
#include <string_view>

#include "common/base/ids.hpp"

namespace plantain {

// One thread adds to it, at the cost of a plain increment, and any thread may read or copy it.
class Counter {
 public:
  Counter() = default;
  Counter(const Counter& other) : value_(other.value()) {}
  Counter& operator=(const Counter& other) {
    set(other.value());
    return *this;
  }

  std::uint64_t value() const { return value_.load(std::memory_order_relaxed); }
  void set(std::uint64_t value) { value_.store(value, std::memory_order_relaxed); }
  void add(std::uint64_t amount = 1) { set(value() + amount); }

 private:
  std::atomic<std::uint64_t> value_ = 0;
};

// A counter for each enumerator below Reason::kCount.
template <typename Reason>
class CounterSet {
 public:
  Counter& operator[](Reason reason) { return counters_[raw(reason)]; }
  std::uint64_t operator()(Reason reason) const { return counters_[raw(reason)].value(); }

  // Calls visit(name, value) for each reason but kNone.
  template <typename Visit>
  void for_each(Visit visit) const {
    for (std::size_t i = 1; i < counters_.size(); ++i) visit(to_string(Reason(i)), counters_[i].value());
  }

  void add(const CounterSet& other) {
    for (std::size_t i = 0; i < counters_.size(); ++i) counters_[i].add(other.counters_[i].value());
  }

 private:
  std::array<Counter, raw(Reason::kCount)> counters_;
};

// `names` are those of the enumerators between kNone and kCount.
template <typename Reason, typename... Names>
std::string_view name_of(Reason reason, Names... names) {
  static_assert(sizeof...(names) + 1 == raw(Reason::kCount), "each reason needs a name");
  const std::array<std::string_view, raw(Reason::kCount)> all{"none", names...};
  return reason < Reason::kCount ? all[raw(reason)] : "unknown";
}

enum class DatagramDrop : std::uint8_t {
  kNone,
  kMalformed,
  kWrongVersion,
  kUnknownSession,  // Also an unknown port, and a datagram from before a restart.
  kUnknownKey,
  kBadTag,
  kReplayed,     // A duplicate, or too old to tell.
  kWrongWorker,  // Only the worker that holds a lane's replay window may accept from it.
  kCount
};

enum class PacketDrop : std::uint8_t {
  kNone,
  kMalformedRecord,
  kIncomplete,  // It spanned segments, and one of them never came.
  kMalformedIp,
  kTooBig,
  kTtlExpired,
  kForeignSource,
  kNoPrefix,  // No reachable router owns the destination.
  kNoRoute,
  kPortDown,
  kTrail,  // The next router is in the trail.
  kHopLimit,
  kForeignDestination,  // It reached its egress, which no longer owns the destination.
  kCount
};

// The values are those of a record's mark.
enum class Downgrade : std::uint8_t {
  kNone,
  kOffPath,    // The trail's ports are not the ID's.
  kPortDown,   // The ID's next port cannot send.
  kRevisit,    // The ID's next port leads into the trail.
  kWrongHash,  // The ports were right, but the routers were not.
  kMalformedId,
  kCount
};

enum class PacketTotal : std::uint8_t {
  kNone,
  kAdmitted,
  kStamped,
  kDelivered,
  kDeliveredMarked,
  kHeld,
  kCount
};

// In snake case, for tables, JSON and metrics.
std::string_view to_string(DatagramDrop reason);
std::string_view to_string(PacketDrop reason);
std::string_view to_string(Downgrade reason);
std::string_view to_string(PacketTotal total);

// Bytes are those of the customers' packets.
struct PortTraffic {
  Counter packets_in;
  Counter bytes_in;
  Counter packets_out;
  Counter bytes_out;
};

struct ForwardCounters {
  CounterSet<PacketTotal> packets;
  CounterSet<DatagramDrop> datagram_drops;
  CounterSet<PacketDrop> packet_drops;
  CounterSet<Downgrade> downgrades;
  std::array<PortTraffic, kPortSlots> ports;  // By port number; 0 is the customers' side.

  void add(const ForwardCounters& other);
};

}  // namespace plantain
