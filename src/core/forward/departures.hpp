// Customers' packets that have reached their egress. Rule P3 must look each up in a memory far larger than
// the cache, so those of one burst wait here while their places are fetched, all at once.
#pragma once

#include <array>
#include <functional>

#include "common/base/pages.hpp"
#include "core/forward/held_packets.hpp"
#include "core/forward/prefix_trie.hpp"

namespace plantain {

// kNone if it has entered here.
inline RouterId ingress_of(const Record& record) {
  return record.header.hops != 0 ? record.trail[0].router : RouterId::kNone;
}

class Departures {
 public:
  // Packets may wait from now until end(). `burst` lasts as long, so only what lies elsewhere is copied.
  void begin(ByteView burst) { burst_ = burst; }
  void end() { burst_ = {}; }

  // Returns whether all must be taken now.
  bool add(const Record& record, HeldPackets::Arrival arrival) {
    Record& added = records_[count_] = {record.header, record.path_id, record.payload};
    const bool would_last = is_in_burst(record.payload.data());
    const bool may_wait = count_ + 1 < kLookupBatch && !burst_.empty() &&
                          (would_last || copied_ + record.header.size <= copies_.size());
    if (may_wait && !would_last) {
      added.path_id = copy(record.path_id);
      added.payload = copy(record.payload);
    }
    arrivals_[count_] = arrival;
    ingresses_[count_] = ingress_of(record);
    packets_[count_++] = added.payload;
    return !may_wait;
  }

  std::span<const ByteView> packets() const { return {packets_.data(), count_}; }
  const Record& record(std::size_t index) const { return records_[index]; }  // Without its trail.
  HeldPackets::Arrival arrival(std::size_t index) const { return arrivals_[index]; }
  RouterId ingress(std::size_t index) const { return ingresses_[index]; }
  void clear() { count_ = copied_ = 0; }

 private:
  bool is_in_burst(const std::uint8_t* byte) const {
    return std::less_equal()(burst_.data(), byte) && std::less()(byte, burst_.data() + burst_.size());
  }

  ByteView copy(ByteView bytes) {
    std::uint8_t* const to = copies_.data() + std::exchange(copied_, copied_ + bytes.size());
    std::copy(bytes.begin(), bytes.end(), to);
    return {to, bytes.size()};
  }

  ByteView burst_;
  std::size_t count_ = 0;
  std::size_t copied_ = 0;
  std::array<ByteView, kLookupBatch> packets_;
  std::array<Record, kLookupBatch> records_;
  std::array<HeldPackets::Arrival, kLookupBatch> arrivals_;
  std::array<RouterId, kLookupBatch> ingresses_;
  ScratchBuffer copies_{16 << 10};  // Little enough to stay in the nearest cache.
};

}  // namespace plantain
