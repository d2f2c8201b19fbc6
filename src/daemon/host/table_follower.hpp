// Follows the main table for the DiscardBypass or a border's SharedRoutes, on a thread of its own below the
// control thread's priority.
#pragma once

#include "daemon/process/step_thread.hpp"
#include "runtime/fib/discard_bypass.hpp"
#include "runtime/fib/shared_routes.hpp"
#include "runtime/tun/tun_device.hpp"

namespace plantain {

class TableFollower {
 public:
  // The destinations that are captured, empty for all. None if nothing is.
  using Captured = std::optional<std::vector<IpPrefix>>;

  TableFollower(RouterId router, std::shared_ptr<const TunDevice> device, bool is_border)
      : router_(router), device_(std::move(device)), is_border_(is_border) {}

  void follow(Captured captured);

 private:
  StepThread::Rest step();

  const RouterId router_;
  const std::shared_ptr<const TunDevice> device_;
  const bool is_border_;
  LatestBox<Captured> new_captured_;
  Captured captured_;
  int device_index_ = 0;
  std::optional<DiscardBypass> bypass_;
  std::optional<SharedRoutes> shared_;
  StepThread thread_{"follow", {.nice = 5, .batch = true}, [this] { return step(); }};
};

}  // namespace plantain
