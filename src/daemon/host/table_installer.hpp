// Keeps the backbone's prefixes in the host's table on a thread of its own, so that a withdrawal waits for no
// reading of a large table.
#pragma once

#include "daemon/host/supervisor.hpp"
#include "runtime/fib/border_table.hpp"
#include "runtime/fib/installed_table.hpp"
#include "runtime/tun/tun_device.hpp"

namespace plantain {

// Its methods are for the control thread.
class TableInstaller {
 public:
  TableInstaller(std::shared_ptr<const TunDevice> device, bool has_igp)
      : device_(std::move(device)), has_igp_(has_igp) {}

  void avoid(std::shared_ptr<const DetourTest> is_detour);
  // `dead` is how long its neighbours wait for a router that stands still.
  void guard(RouterId router, Duration dead);
  // Only beside an IGP can it step aside, and then the routes are removed.
  void install(const ForwardingTable& forwarding, bool steps_aside);
  // A border's. It fences the single addresses, and writes nothing more.
  void leave();
  // Some of what it was given has yet to be written.
  bool is_behind() const { return finished_ != last_given_.number; }
  std::size_t installed() const { return installed_; }
  std::size_t refused() const { return refused_; }

 private:
  struct Order {
    bool is_wanted = false;
    ForwardingTable forwarding;
    std::uint64_t number = 0;
  };

  StepThread::Rest step();
  template <typename Table>
  StepThread::Rest keep(Table& table, bool has_news);

  const std::shared_ptr<const TunDevice> device_;
  const bool has_igp_;
  Order last_given_;  // The control thread's.
  LatestBox<Order> new_order_;
  LatestBox<std::shared_ptr<const DetourTest>> new_detours_;
  std::atomic<std::uint64_t> finished_ = 0;
  std::atomic<std::size_t> installed_ = 0;
  std::atomic<std::size_t> refused_ = 0;
  std::atomic<bool> has_lost_routes_ = false;
  std::atomic<bool> is_leaving_ = false;

  Order order_;
  std::shared_ptr<const DetourTest> is_detour_;
  int device_index_ = 0;
  std::optional<InstalledTable> beside_igp_;
  std::optional<BorderTable> beside_bgp_;
  StepThread thread_{"install", {}, [this] { return step(); }};
  Supervisor supervisor_{device_, [this] {
                           has_lost_routes_ = true;
                           thread_.wake();
                         }};
};

}  // namespace plantain
