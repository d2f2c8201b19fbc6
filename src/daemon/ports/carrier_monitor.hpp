#pragma once

#include <optional>
#include <string>

#include "runtime/netlink/netlink.hpp"

namespace plantain {

// 0 if there is none. Unlike if_nametoindex(), it never waits for modprobe to look for a driver of that name.
// Null if the process has no descriptor to ask with.
std::optional<unsigned> interface_index(const std::string& name);

// Learns from the kernel when a network interface changes.
class CarrierMonitor {
 public:
  // Readable after any interface has changed.
  int descriptor() const { return notices_.descriptor(); }
  // Notices can be lost when many come at once, so their contents are ignored: ask has_carrier() again.
  void discard_notices() { notices_.discard(); }
  // False too if there is no such interface.
  bool has_carrier(const std::string& interface) const;

 private:
  KernelNotices notices_{KernelNotices::Topics::kInterfaces};
};

}  // namespace plantain
