// When a device goes down or loses its last address, Linux deletes the IPv4 routes by it without notice.
#pragma once

#include "runtime/netlink/netlink.hpp"

namespace plantain {

class DeviceFlushes {
 public:
  explicit DeviceFlushes(int device) : device_(device) {}

  // Readable when take() may have news.
  int descriptor() const { return notices_.descriptor(); }
  // Whether that has happened since the last call, and routes can be written again.
  bool take() {
    bool was_flushed = false;
    notices_.read([&](const KernelNotice& notice) {
      if (const auto* address = std::get_if<AddressNotice>(&notice))
        was_flushed |= address->is_removed && !address->is_secondary && address->interface == device_;
      const auto* change = std::get_if<InterfaceNotice>(&notice);
      if (change == nullptr || change->interface.index != device_) return;
      was_flushed |= std::exchange(was_down_, !change->interface.is_up) && change->interface.is_up;
    });
    if (was_flushed) await_kernel_changes();
    return was_flushed;
  }

 private:
  const int device_;
  KernelNotices notices_{KernelNotices::Topics::kInterfacesAndIpv4Addresses};
  bool was_down_ = false;
};

}  // namespace plantain
