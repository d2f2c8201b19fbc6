// The addresses from which each port's strands leave, where those are not the port's own (rule I10). One
// thread sets them, and the workers read them.
#pragma once

#include <endian.h>

#include <array>
#include <atomic>

#include "common/base/bytes.hpp"
#include "runtime/udp/underlay.hpp"

namespace plantain {

class StrandSources {
 public:
  // IPv4 addresses, as numbers. There may be none.
  void set(PortNumber port, std::uint32_t first, std::uint32_t count) {
    runs_[raw(port)].store(std::uint64_t{count} << 32 | first, std::memory_order_relaxed);
  }

  Destination destination_of(const Burst& burst) const {
    const std::uint64_t run = runs_[raw(burst.port)].load(std::memory_order_relaxed);
    Destination to = burst.to;
    if (const std::uint32_t count = run >> 32; count != 0)
      store(to.outlet.address.emplace().bytes.data(),
            htobe32(std::uint32_t(run) + raw(burst.strand) % count));
    return to;
  }

 private:
  std::array<std::atomic<std::uint64_t>, kPortSlots> runs_{};
};

}  // namespace plantain
