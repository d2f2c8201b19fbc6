// The sizes of the packets that have lately passed the device, which is all that shows of an encrypting
// tunnel's contents. See TunnelProbes.
#pragma once

#include <algorithm>
#include <atomic>
#include <vector>

#include "core/forward/ip_packet.hpp"

namespace plantain {

class PacketSizes {
 public:
  struct alignas(4) Entry {
    std::uint16_t ends;  // A hash of its addresses.
    std::uint16_t size;
  };

  // For any thread. It does nothing before the first take(), nor once it is full.
  void note(ByteView packet) {
    if (count_.load(std::memory_order_relaxed) >= kMost) return;
    std::uint16_t ends = 0;
    for (const std::uint8_t byte : addresses_of(packet)) ends = ends * 251 + byte;
    if (const std::size_t place = count_++; place < kMost)
      entries_[place] = Entry{ends, static_cast<std::uint16_t>(packet.size())};
  }

  // Those since the last call, in order. For one thread.
  std::vector<Entry> take() {
    if (entries_.empty()) entries_ = std::vector<std::atomic<Entry>>(kMost);
    std::vector<Entry> taken(entries_.begin(), entries_.begin() + std::min(count_.exchange(kMost), kMost));
    count_ = 0;
    return taken;
  }

 private:
  static constexpr std::size_t kMost = 16'384;

  std::atomic<std::size_t> count_ = kMost;
  std::vector<std::atomic<Entry>> entries_;
};

}  // namespace plantain
