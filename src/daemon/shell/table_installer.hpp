// Keeps the backbone's reachable prefixes in `install_table`. It has a thread of its own, so that a
// withdrawal waits for no reading of a large table.
#pragma once

#include "core/forward/prefix_routes.hpp"
#include "daemon/shell/step_thread.hpp"
#include "runtime/route_writer.hpp"
#include "runtime/tun_device.hpp"

namespace plantain {

class TableInstaller {
 public:
  TableInstaller(std::shared_ptr<const TunDevice> device, bool has_igp)
      : device_(std::move(device)), has_igp_(has_igp) {}

  // For the control thread. With no table, the routes are removed.
  void install(std::optional<std::uint32_t> table, const ForwardingTable& forwarding);
  std::size_t installed() const { return installed_; }
  std::size_t refused() const { return refused_; }

 private:
  struct Order {
    std::optional<std::uint32_t> table;
    ForwardingTable forwarding;
  };

  StepThread::Rest step();
  void take_order();

  const std::shared_ptr<const TunDevice> device_;
  const bool has_igp_;
  Order last_given_;  // The control thread's.
  LatestBox<Order> new_order_;
  std::atomic<std::size_t> installed_ = 0;
  std::atomic<std::size_t> refused_ = 0;

  Order order_;
  int device_index_ = 0;
  PrefixRoutes routes_;
  std::optional<RouteWriter> writer_;
  StepThread thread_{"install", {}, [this] { return step(); }};
};

}  // namespace plantain
