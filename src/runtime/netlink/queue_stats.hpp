// What the kernel says of a TUN device's queues, in whichever network namespace the device is.
#pragma once

#include <cstdint>
#include <optional>

#include "common/base/file_descriptor.hpp"

namespace plantain {

struct QueueStats {
  std::uint32_t length = 0;  // txqueuelen.
  std::uint64_t dropped_sends = 0;
};

// `index` is the one that it had in this namespace. Null if it has gone, or is in a namespace that the router
// may not look into, which takes CAP_NET_ADMIN.
std::optional<QueueStats> queue_stats(const FileDescriptor& queue, int index);

}  // namespace plantain
