// Keeps `install_table` on a thread of its own, so that a withdrawal waits for no reading of a large table.
#pragma once

#include "daemon/host/sentinel.hpp"
#include "runtime/fib/installed_table.hpp"
#include "runtime/tun/tun_device.hpp"

namespace plantain {

// Its methods are for the control thread.
class TableInstaller {
 public:
  TableInstaller(std::shared_ptr<const TunDevice> device, bool has_igp)
      : device_(std::move(device)), has_igp_(has_igp) {}

  void set_surroundings(InstalledTable::Surroundings surroundings);
  // `dead` is how long its neighbours wait for a router that stands still.
  void guard(std::optional<std::uint32_t> table, RouterId router, Duration dead);
  // With no table, the routes are removed.
  void install(std::optional<std::uint32_t> table, const ForwardingTable& forwarding);
  // Some of what it was given has yet to be written.
  bool is_behind() const { return finished_ != last_given_.number; }
  std::size_t installed() const { return installed_; }
  std::size_t refused() const { return refused_; }

 private:
  struct Order {
    std::optional<std::uint32_t> table;
    ForwardingTable forwarding;
    std::uint64_t number = 0;
  };

  StepThread::Rest step();
  void take_order();

  const std::shared_ptr<const TunDevice> device_;
  const bool has_igp_;
  Order last_given_;  // The control thread's.
  LatestBox<Order> new_order_;
  LatestBox<InstalledTable::Surroundings> new_surroundings_;
  std::atomic<std::uint64_t> finished_ = 0;
  std::atomic<std::size_t> installed_ = 0;
  std::atomic<std::size_t> refused_ = 0;
  std::atomic<bool> has_lost_routes_ = false;

  Order order_;
  InstalledTable::Surroundings surroundings_;
  int device_index_ = 0;
  std::optional<InstalledTable> table_;
  std::optional<std::uint32_t> table_number_;
  Instant lingers_until_{};  // If the order has no table.
  StepThread thread_{"install", {}, [this] { return step(); }};
  Sentinel sentinel_{device_, [this] {
                       has_lost_routes_ = true;
                       thread_.wake();
                     }};
};

}  // namespace plantain
