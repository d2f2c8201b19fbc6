// What one life of a router leaves to the next (rule R17): its memory of deliveries, and its device with the
// packets that wait there. It belongs to the control thread.
#pragma once

#include "daemon/config/router_config.hpp"
#include "daemon/process/keeper.hpp"
#include "runtime/tun/tun_device.hpp"

namespace plantain {

class Succession {
 public:
  // Takes what the last life has left. Without `is_wanted`, nothing is taken or left.
  Succession(const RouterConfig& config, bool is_wanted);

  const std::shared_ptr<RecentDeliveries>& deliveries() const { return deliveries_; }
  TunDevice::Kept take_device() { return std::move(device_); }

  // Call it at every turn. The workers have read all that came before `read_until`. `device` may be null.
  void keep(const TunDevice* device, Instant read_until, Instant now);

 private:
  std::vector<FileDescriptor> queues_to_keep(const TunDevice* device) const;

  std::optional<Keeper> keeper_;
  const bool keeps_device_;
  const bool routes_own_device_;
  std::shared_ptr<RecentDeliveries> deliveries_;
  TunDevice::Kept device_;
  std::optional<int> kept_index_;  // Of the device, as the keeper was last told.
  Instant next_look_{};
  bool has_warned_ = false;
};

}  // namespace plantain
