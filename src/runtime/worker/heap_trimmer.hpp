// The links hand back an overload's packets in small blocks, by the million, and glibc keeps their pages.
#pragma once

#include <malloc.h>

#include <utility>

#include "common/base/time.hpp"
#include "core/forward/counters.hpp"

namespace plantain {

class HeapTrimmer {
 public:
  // Trims once the overload is over and the worker has a core. It locks every thread's heap in turn, so a
  // worker that lost its core meanwhile would hold up the control thread.
  void note_round(const ForwardCounters& counters, bool is_short_of_cpu, Instant now) {
    if (is_short_of_cpu) next_look_ = now + 1s;
    if (now < next_look_) return;
    next_look_ = now + 1s;
    const std::uint64_t returned = counters.packets(PacketTotal::kTakenBack) +
                                   counters.packet_drops(PacketDrop::kUnacknowledged) +
                                   counters.packet_drops(PacketDrop::kIncomplete);
    const bool is_overloaded = returned - std::exchange(returned_, returned) >= kMany;
    if (std::exchange(was_overloaded_, is_overloaded) && !is_overloaded) ::malloc_trim(0);
  }

 private:
  static constexpr std::uint64_t kMany = 5000;

  Instant next_look_{};
  std::uint64_t returned_ = 0;
  bool was_overloaded_ = false;
};

}  // namespace plantain
