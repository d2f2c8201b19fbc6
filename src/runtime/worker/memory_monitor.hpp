// Tells a worker when the process nears a limit on its memory, such as `ulimit -d` or strict overcommit. Its
// links' queues must then stop growing, since an allocation that fails would end the router.
#pragma once

#include "common/base/pages.hpp"
#include "core/forward/forwarder.hpp"

namespace plantain {

class MemoryMonitor {
 public:
  explicit MemoryMonitor(unsigned workers) : workers_(workers) {}

  void note_round(std::size_t bytes_read, Forwarder& forwarder) {
    bytes_read_ += bytes_read;
    if (bytes_read_ < kBetweenLooks) return;
    // Each worker may add as much again before it looks, and a link that fails copies all that it holds.
    LinkStats all;
    for (std::size_t port = 1; port < kPortSlots; ++port) forwarder.add_link_stats_to(all, PortNumber(port));
    const std::size_t needed = workers_ * std::exchange(bytes_read_, 0) + all.gauges(LinkGauge::kBufferBytes);
    forwarder.set_short_of_memory(!has_memory_to_spare(2 * needed));
  }

 private:
  static constexpr std::size_t kBetweenLooks = 2 << 20;

  unsigned workers_;
  std::size_t bytes_read_ = 0;
};

}  // namespace plantain
